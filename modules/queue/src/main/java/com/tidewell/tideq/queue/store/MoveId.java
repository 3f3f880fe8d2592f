package com.tidewell.tideq.queue.store;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.stream.Inbox;
import com.tidewell.tideq.stream.SendTrace;
import com.tidewell.tideq.stream.Stream;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * Names one move, however often it is sent.
 *
 * @param message the same in all of a message's moves, redrives too. See {@link #identity}.
 * @param count how many moves the message has made, with this one. Of two copies, the one with the
 *     lower count is stale.
 * @param skipped how many of those a stale copy passed over by this move. See {@code MoveGaps}.
 */
public record MoveId(Part source, long number, long message, int count, int skipped)
    implements Encodable {
  private static final long TRAIL_STEP = 0x9E3779B97F4A7C15L;
  private static final long COPY_BITS = 0xFFL << 56;

  public static MoveId after(@Nullable MoveId last, Part source, long number, int skipped) {
    return last == null
        ? new MoveId(source, number, identity(source, number), 1 + skipped, skipped)
        : new MoveId(source, number, last.message, last.count + 1 + skipped, skipped);
  }

  /** A topic's copy comes by its first move, which skips the stay that it never had. */
  public static MoveId ofCopy(Part source, long number, long message) {
    return new MoveId(source, number, message, 1, 1);
  }

  public boolean isCopy() {
    return skipped == count;
  }

  /**
   * That of its row in the inbox. A copy has one only if it came amid a recall, and its own number
   * may be a lost publish's too.
   */
  public long rowNumber() {
    return isCopy() ? 1 + (message & (Long.MAX_VALUE >>> 1)) : number;
  }

  /** A hash of where it was sent. Neighbours stay neighbours, so that their keys share pages. */
  public static long identity(Part first, long serial) {
    return HashCommon.murmurHash3(HashCommon.murmurHash3(first.subject()) + first.shard()) + serial;
  }

  /** It is marked, so that a search for other messages need not read every copy. */
  public static long identityOfCopy(Part way, long serial) {
    return identity(way, serial) | COPY_BITS;
  }

  public static boolean mayBeOfACopy(long message) {
    return (message & COPY_BITS) == COPY_BITS;
  }

  /** Names the stay that this move began, by whichever move the message comes again. */
  public long trail() {
    return message + count * TRAIL_STEP;
  }

  /** The move before this one, if there was any. Its source and number cannot be told. */
  public @Nullable MoveId before() {
    int earlier = count - skipped - 1;
    return earlier <= 0 ? null : new MoveId(Part.NOWHERE, 0, message, earlier, 0);
  }

  /**
   * This move as another attempt at the traced send would have made it, which has that sequence
   * number in the same subject.
   */
  public MoveId ofOtherAttempt(Stream stream, SendTrace send, long sequence) {
    long serial = stream.serial(send.subject(), sequence);
    long other = (message - send.serial() + serial) | (mayBeOfACopy(message) ? COPY_BITS : 0);
    if (count > 1) return new MoveId(source, number, other, count, skipped);
    return new MoveId(source, isCopy() ? sequence : serial, other, count, skipped);
  }

  /** Whether it has its source and number. */
  public boolean isKnown() {
    return number != 0;
  }

  public static MoveId decode(Decoder in) {
    return new MoveId(
        Part.decode(in), in.number(), in.fixed64(), in.smallNumber(), in.smallNumber());
  }

  @Override
  public void encode(Encoder out) {
    out.value(source).number(number).fixed64(message).number(count).number(skipped);
  }

  /** The sequence number that it got in that subject, or 0 if the inbox has no row of it. */
  public long arrivalIn(Stream stream, long subject) {
    var row = stream.inbox().find(channelTo(subject), rowNumber());
    return row == null ? 0 : row.sequence();
  }

  /** Whether its source may yet ask about it, and some replica of the stream lacks its arrival. */
  public boolean isMissingOnAReplica(Stream stream, long subject) {
    var row = isCopy() ? null : stream.inbox().find(channelTo(subject), number);
    return row != null && row.index() > stream.replica().heldByAll();
  }

  /** Whether the stream still has the arrival that gave the message that serial number. */
  public boolean arrivedAs(Stream stream, long subject, long serial) {
    long sequence = arrivalIn(stream, subject);
    return sequence == 0
        ? isKnown() && stream.inbox().isForgotten(channelTo(subject), 0, number)
        : stream.serial(subject, sequence) == serial;
  }

  private Inbox.Channel channelTo(long subject) {
    return new Inbox.Channel(source.shard(), source.subject(), subject);
  }
}

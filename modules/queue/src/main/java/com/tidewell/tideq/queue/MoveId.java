package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.stream.Inbox;
import com.tidewell.tideq.stream.Stream;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * Names one move, however often it is sent.
 *
 * @param trail a hash of the message's first move, and of how many have followed. A queue knows by
 *     it a message that comes again, even if that has to make an earlier move under a new number.
 */
record MoveId(Part source, long number, long trail) implements Encodable {
  private static final long TRAIL_STEP = 0x9E3779B97F4A7C15L;

  /** Neighbours get neighbouring trails, so that keys which are made of them share pages. */
  static MoveId after(@Nullable MoveId last, Part source, long number) {
    return new MoveId(
        source, number, last == null ? firstTrail(source, number) : last.trail + TRAIL_STEP);
  }

  private static long firstTrail(Part source, long number) {
    return HashCommon.murmurHash3(source.subject()) + number;
  }

  /** The move before this one, if there was any. Only its trail can be told. */
  @Nullable MoveId before() {
    return trail == firstTrail(source, number)
        ? null
        : new MoveId(Part.NOWHERE, 0, trail - TRAIL_STEP);
  }

  /** False if it is only a trail. */
  boolean isKnown() {
    return number != 0;
  }

  static MoveId decode(Decoder in) {
    return new MoveId(Part.decode(in), in.number(), in.fixed64());
  }

  @Override
  public void encode(Encoder out) {
    out.value(source).number(number).fixed64(trail);
  }

  /** The sequence number that it got in that subject, or 0 if the inbox has no row of it. */
  long arrivalIn(Stream stream, long subject) {
    var row = stream.inbox().find(channelTo(subject), number);
    return row == null ? 0 : row.sequence();
  }

  /** Whether the stream still has the arrival that gave the message that serial number. */
  boolean arrivedAs(Stream stream, long subject, long serial) {
    long sequence = arrivalIn(stream, subject);
    return sequence == 0
        ? isKnown() && stream.inbox().isForgotten(channelTo(subject), 0, number)
        : stream.serial(subject, sequence) == serial;
  }

  private Inbox.Channel channelTo(long subject) {
    return new Inbox.Channel(source.shard(), source.subject(), subject);
  }
}

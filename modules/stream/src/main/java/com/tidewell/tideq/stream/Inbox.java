package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends numbered messages from other groups, each once, and in whatever order they come. Unlike
 * {@link Stream#appendOnce}, it keeps a row for each number. So a sender that has lost some of its
 * past can learn which were taken, and one whose messages this stream has lost can send them again.
 *
 * <p>Invariant: a number that a channel has taken has a row, or is under that channel's floor.
 */
public interface Inbox {
  /** The most rows that one {@link #forget} removes. */
  int MOST_FORGOTTEN = 1024;

  /** In place of a count of {@link #fences}: no fence refuses the append. */
  long ANY_FENCES = -1;

  /** The way from one of a group's sources to one subject here. They sort in this order. */
  record Channel(int group, long source, long subject) implements Encodable {
    public static final Channel FIRST = new Channel(0, 0, 0);

    static Channel decode(Decoder in) {
      return new Channel(in.fixed32(), in.fixed64(), in.fixed64());
    }

    @Override
    public void encode(Encoder out) {
      out.fixed32(group).fixed64(source).fixed64(subject);
    }
  }

  /**
   * A number that was taken.
   *
   * @param sequence what its message got here
   * @param index that of the log entry which brought it
   * @param memo what its sender would need to know of it after a loss
   */
  record Row(Channel channel, long number, long sequence, long tag, long index, Bytes memo) {}

  /**
   * A message that came by the inbox.
   *
   * @param index that of the log entry which brought it
   * @param number its sender's serial number for it
   */
  record Arrival(long index, Channel channel, boolean inOrder, long number, long sequence) {}

  /**
   * The memo of a message that is {@linkplain #appendInOrder appended in order}, from version 8. A
   * loss at its sender can commit other messages under numbers that were taken, but not in the same
   * epoch.
   *
   * @param base what the sender's epoch adds to a sequence number to make a serial number
   * @param isAgreed whether no replica of the sender can have other messages before that epoch
   * @param rowNumber unless 0, the message leaves a row under that number, which decides no repeat
   * @param key of the call that gave the sender the message, or 0. Its retry may have been stored
   *     in the history that the sender has lost, and taken from there.
   * @param mayBeARetry whether to keep a row under that key, as a replica of the sender may hold
   *     the first attempt
   * @param origin from version 9, the subject that has the message, if the channel's source is
   *     none. Otherwise 0.
   */
  record Span(
      long base, boolean isAgreed, long rowNumber, long key, boolean mayBeARetry, long origin) {
    public Span(long base, boolean isAgreed) {
      this(base, isAgreed, 0, 0, false, 0);
    }

    public Span withRow(long number) {
      return new Span(base, isAgreed, number, key, mayBeARetry, origin);
    }

    public static @Nullable Span of(Bytes memo) {
      if (memo.length() == 0) return null;
      var in = new Decoder(memo);
      return new Span(
          in.number(),
          in.bool(),
          in.number(),
          in.fixed64(),
          in.bool(),
          in.remaining() > 0 ? in.number() : 0);
    }

    public Bytes toMemo() {
      var out =
          new Encoder(40)
              .number(base)
              .bool(isAgreed)
              .number(rowNumber)
              .fixed64(key)
              .bool(mayBeARetry);
      return (origin == 0 ? out : out.number(origin)).toBytes();
    }
  }

  /**
   * Appends each message whose number is new. Any other gives a duplicate, even once the subject is
   * sealed, with its sequence number or, if that is forgotten, 0.
   *
   * @param losses how many the sender has accepted. A floor from before its last one does not
   *     count, so a sender whose numbers have fallen loses nothing.
   * @param fences new numbers are refused as STALE_VERSION unless this is still the count of {@link
   *     #fences}
   */
  void append(
      Channel channel,
      long losses,
      long fences,
      List<Stream.Numbered> messages,
      long deadlineMillis,
      Consumer<List<StreamOutcome>> done);

  /**
   * The same for a sender whose numbers always rise, and that sends each only after all earlier
   * ones. It needs no rows: each message raises the floor, or that of its {@link Span}.
   */
  void appendInOrder(
      Channel channel,
      List<Stream.Numbered> messages,
      long deadlineMillis,
      Consumer<List<StreamOutcome>> done);

  /** Shuts out the appends that name an earlier count of {@link #fences}. It needs version 8. */
  void fence(Consumer<StreamOutcome> done);

  long fences();

  /** Whether arrivals are listed as {@link #unnotedAfter unnoted}: from the first clearing on. */
  boolean listsUnnoted();

  /** The arrivals after that log index, of those that have not been cleared. */
  List<Arrival> unnotedAfter(long index);

  /** The stream's user has its own record of the arrivals up to that index. It needs version 9. */
  void clearUnnoted(long throughIndex, Consumer<StreamOutcome> done);

  @Nullable Row find(Channel channel, long number);

  /**
   * Whether the floor covers that number, for a sender that has accepted so many losses. That of
   * any {@link Span} counts.
   */
  boolean isForgotten(Channel channel, long losses, long number);

  /** The next rows after that number of that channel, in later channels too. */
  List<Row> rowsAfter(Channel channel, long number, int max);

  /**
   * Removes the channel's rows from {@code first} to {@code last}, and raises its floor to the
   * last. The sender must have ended all its messages up to there, for good. The floors of a
   * channel that has had a {@link Span} stay as they are.
   */
  void forget(Channel channel, long losses, long first, long last, Consumer<StreamOutcome> done);
}

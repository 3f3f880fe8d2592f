package com.tidewell.tideq.stream;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.CallLimits;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.raft.Replica;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A replicated stream of immutable messages, numbered densely from 1 within each subject. A subject
 * comes into being when it is first named. It belongs to its group's loop.
 *
 * <p>Writes may be made on any replica. They are decided when applied, and their callbacks run once
 * this replica has applied them. Reads answer from this replica: pass {@code replica().barrier}
 * first to make them current. Deadlines and times are in this group's log time.
 */
public interface Stream {
  /** For how long after its message was stored a dedup ID names that message. */
  long DEDUP_ID_MILLIS = 300_000;

  /** How long a dedup key is kept: five minutes, plus the time that a call can be under way. */
  long DEDUP_WINDOW_MILLIS = DEDUP_ID_MILLIS + CallLimits.UNDER_WAY_MILLIS;

  /**
   * How fast {@linkplain #serial serial numbers} skip: no subject takes a million a millisecond.
   */
  int SERIAL_BITS_PER_MILLI = 20;

  /**
   * A 128-bit hash that is the same for every attempt at one write.
   *
   * @param attempt an {@link AttemptTag}
   */
  record Key(long high, long low, long attempt) implements Encodable {
    static void encode(Encoder out, long high, long low, long attempt) {
      AttemptTag.encode(out.fixed64(high).fixed64(low), attempt);
    }

    static Key decode(Decoder in) {
      return new Key(in.fixed64(), in.fixed64(), AttemptTag.decode(in));
    }

    @Override
    public void encode(Encoder out) {
      encode(out, high, low, attempt);
    }
  }

  /**
   * A message to store. The tag can be scanned without reading the body, and is opaque but to
   * {@link Labels} and {@link Sleep}.
   */
  record Draft(long tag, Bytes body) {}

  /** Encodes itself as {@link #append} takes it. */
  record Keyed(Key key, Draft draft) implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.value(key).signed(draft.tag).fixed32(BodyRef.checksumOf(draft.body));
      out.fixed32(draft.body.length()).raw(draft.body);
    }
  }

  /** When an append's call reached the cluster. It is filled again and again. */
  final class Arrival {
    long earliestMillis = Long.MAX_VALUE;
    long heldMillis;

    /**
     * Bounds the arrival from both sides.
     *
     * @param earliestMillis the least that log time was then, had it never stood still
     * @param heldMillis the least that has passed since
     */
    @CanIgnoreReturnValue
    public Arrival set(long earliestMillis, long heldMillis) {
      this.earliestMillis = earliestMillis;
      this.heldMillis = heldMillis;
      return this;
    }
  }

  /** A mark, with the {@link AttemptTag} of the request that made it. */
  record Marked(long sequence, long attempt, long ageMillis) {}

  /** Only an {@link Inbox.Row} keeps the memo. */
  record Numbered(long number, Draft draft, Bytes memo) {
    public Numbered(long number, Draft draft) {
      this(number, draft, Bytes.EMPTY);
    }
  }

  /** The sequence numbers from {@code first} to {@code last}, both included. */
  record Range(long subject, long first, long last) {}

  /** What is known of a message without reading its body. It is filled again and again. */
  final class Meta {
    long timeMillis;
    long tag;
    int bodyBytes;

    public long timeMillis() {
      return timeMillis;
    }

    public long tag() {
      return tag;
    }

    public int bodyBytes() {
      return bodyBytes;
    }
  }

  /** Gets one call for each message of an append, in order, and none inside that append. */
  interface AppendListener {
    void stored(long sequence, boolean duplicate);

    /** The outcome is a refusal or a failure. */
    void notStored(StreamOutcome why);
  }

  @FunctionalInterface
  interface Visitor {
    /** Returns whether to go on. */
    boolean visit(long sequence, long timeMillis, long tag, int bodyBytes);
  }

  /** Told of changes on every replica, as they are applied. It may read the stream. */
  interface Listener {
    void appended(long subject, long sequence, long timeMillis, long tag, int bodyBytes);

    /**
     * Messages are about to be appended to the first {@code count} of these subjects. See {@link
     * com.tidewell.tideq.raft.StateMachine#prefetch}.
     */
    default long prefetch(long[] subjects, int count) {
      return 0;
    }

    /**
     * A message has been offered to the {@link Inbox}.
     *
     * @param isAwaited whether this replica proposed that, and will tell its caller
     */
    default void arrived(boolean isAwaited) {}

    /** See {@link Sleep}. */
    default void woke(long subject, LongList sequences) {}

    /** A snapshot has replaced everything, or every subject has leapt. */
    void reloaded();
  }

  Replica<?> replica();

  /** Whether this node's disk has only its reserve left. */
  boolean isDiskFull();

  void listen(Listener listener);

  /**
   * Appends in order, with an outcome for each. A key that is in the window gives the original's
   * sequence number and stores nothing. A version below the subject's fence is refused.
   *
   * <p>A {@link AttemptTag#NAMED} key gives the original only if that was surely under {@link
   * #DEDUP_ID_MILLIS} old at the arrival, and is stored only if it was surely older. Otherwise it
   * is {@code OVERTAKEN}.
   *
   * @param messages borrowed. Each is {@code | key | tag, signed | CRC32C of the body, 4 bytes |
   *     length, 4 bytes | body |}.
   */
  void append(
      long subject,
      long version,
      int count,
      Decoder messages,
      Arrival arrival,
      long deadlineMillis,
      AppendListener listener);

  /** The same, for a call that has only just arrived. */
  default void append(
      long subject,
      long version,
      List<Keyed> messages,
      long deadlineMillis,
      Consumer<List<StreamOutcome>> done) {
    append(subject, version, messages, new Arrival(), deadlineMillis, done);
  }

  /** The same, for callers that can afford objects. */
  default void append(
      long subject,
      long version,
      List<Keyed> messages,
      Arrival arrival,
      long deadlineMillis,
      Consumer<List<StreamOutcome>> done) {
    var out = new Encoder(64);
    messages.forEach(out::value);
    var outcomes = new GatheredOutcomes(messages.size(), done);
    append(
        subject,
        version,
        messages.size(),
        new Decoder().borrow(out),
        arrival,
        deadlineMillis,
        outcomes);
  }

  /**
   * Appends each message whose number is above the highest yet taken from this source, which is
   * kept for ever. A number not above it gives a duplicate, even once the subject is sealed.
   */
  void appendOnce(
      long subject,
      long source,
      List<Numbered> messages,
      long deadlineMillis,
      Consumer<List<StreamOutcome>> done);

  /** The highest number that {@link #appendOnce} has taken from the source here, or 0. */
  long lastNumber(long subject, long source);

  /** Only a replica whose {@linkplain Replica#version version} is current may write to it. */
  Inbox inbox();

  Labels labels();

  Sleep sleep();

  /**
   * Gives the subject's last sequence number, and the same one to every retry of the key. A
   * doubtful key is refused during the {@linkplain AttemptTag#lockOutSeconds lock-out} that follows
   * another mark with its hash. After a refusal, the call's other attempts are refused too.
   *
   * @param byName the call's key in any subject. It is kept for 35 minutes, during which the call
   *     makes no other mark. Null if the call has no ID, or the cluster's version is not current.
   * @param mayBegin if not, it is refused unless an earlier attempt has made the mark
   * @param arrivedMillis the earliest that its request can have reached the cluster
   */
  void mark(
      long subject,
      long version,
      Key key,
      @Nullable Key byName,
      boolean mayBegin,
      long arrivedMillis,
      long deadlineMillis,
      Consumer<StreamOutcome> done);

  /** The latest mark in the window that has this key's hash. */
  @Nullable Marked lastMark(long subject, Key key);

  /**
   * Keeps a 128-bit hash for one dedup window. It is a mark, but has only the room that appends
   * have, and fails as busy beyond that.
   */
  void note(
      long subject,
      long version,
      long high,
      long low,
      long deadlineMillis,
      Consumer<StreamOutcome> done);

  /** It makes no object to say no. */
  boolean hasNote(long subject, long high, long low);

  /**
   * Part of a {@code KeyFilter}.
   *
   * @param scope a key of the subject is tested as its high half XOR this
   */
  record KeyPage(long scope, int filterBytes, Bytes bits) {}

  /**
   * From a filter with every key and note that versions below this one can have left. It is null
   * before the fence, while the filter is being made, and if there are too many keys or no room.
   */
  @Nullable KeyPage keyPage(long subject, long version, long mostKeys, int fromByte);

  /** Refuses appends and marks with a lower version from now on. Gives the last sequence number. */
  void fence(long subject, long version, Consumer<StreamOutcome> done);

  /** Refuses appends and marks for ever. Gives the last sequence number. */
  void seal(long subject, Consumer<StreamOutcome> done);

  /**
   * Notes in constant time that the messages up to that one are to be released. Only {@link
   * #closedThrough} changes. It needs the current version.
   */
  void close(long subject, long through, Consumer<StreamOutcome> done);

  long closedThrough(long subject);

  /**
   * Lets these bodies be reclaimed. Idempotent. The work grows with the messages newly released, so
   * callers keep that to some tens of thousands.
   *
   * @param reliesOn an opaque number; see {@link #reliedOn}
   */
  void release(List<Range> ranges, long reliesOn, Consumer<StreamOutcome> done);

  /** The highest {@code reliesOn} that has been applied here. */
  long reliedOn();

  /**
   * The count of accepted losses that has been applied here. It is in the high bits of every later
   * sequence number, and the numbers that are leapt over read as released.
   */
  long losses();

  /** The next subjects that have ever been written to, in rising order. */
  LongList subjectsAfter(long subject, int max);

  /** The last sequence number, or the one before the first. */
  long last(long subject);

  /**
   * What a message is called outside the cluster. Serial numbers rise within a subject, and skip
   * ahead in each epoch, so a stream that is restored from a backup gives none out twice. This
   * replica must have applied the message, which is unreleased or has its key in the window.
   */
  long serial(long subject, long sequence);

  /** Whether every replica is known to have this log as far as the start of the present epoch. */
  boolean isEpochAgreed();

  /** Whether the message came so early in its epoch that it may repeat a send of the one before. */
  boolean mayRepeatAnEarlierEpoch(long subject, long sequence);

  /** Null unless the message is unreleased, and a replica may hold another attempt at its send. */
  @Nullable SendTrace traceOf(long subject, long sequence);

  /**
   * The sequence number, in the trace's subject, that the survivor of a loss gave to another
   * attempt at that send. It is 0 if there was none, or if they may be two sends.
   */
  long otherAttemptAt(SendTrace send);

  /** The sequence number of the message with that serial number, or 0 if there was none. */
  long sequenceOf(long subject, long serial);

  /** The highest sequence number up to which all are released, or 0. */
  long releasedThrough(long subject);

  boolean isReleased(long subject, long sequence);

  boolean isSealed(long subject);

  /** The size of the subject's unreleased bodies. */
  long heldBytes(long subject);

  /** The last sequence number appended before that time; released messages count as older. */
  long lastBefore(long subject, long timeMillis);

  /** False if the message is released, or has not reached this replica. */
  boolean find(long subject, long sequence, Meta into);

  /** Adds a body to the output if a true copy is in memory. If not, {@link #read} can get it. */
  boolean readCached(long subject, long sequence, Encoder out);

  /** Visits the unreleased messages after that sequence number, in order. */
  void scan(long subject, long afterSequence, Visitor visitor);

  /**
   * Reads a body, from a peer if this node's copy is damaged. The callback runs inside this call if
   * the body is cached. Null means "released, or not to be had just now", never "does not exist".
   */
  void read(long subject, long sequence, Consumer<@Nullable Bytes> done);

  /** Whether this replica lacks the body, and every other has said that it does too. */
  boolean isLost(long subject, long sequence);

  /** Whether they all said so at least that long ago, and none has given it since. */
  boolean isLostFor(long subject, long sequence, long millis);
}

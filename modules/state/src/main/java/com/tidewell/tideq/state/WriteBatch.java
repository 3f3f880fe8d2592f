package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.MalformedException;
import com.tidewell.tideq.raft.Replica;
import org.jspecify.annotations.Nullable;

/**
 * The writes that share one log entry. Each keeps its own deadline, so that a late one does not
 * take the others with it.
 *
 * <pre>| relies on | for each write: | deadline + 1, or 0 | kind u8 | space | fields | |</pre>
 *
 * <p>Puts that win or lose together follow {@code | 0 | TOGETHER | their length, 4 bytes |}.
 */
final class WriteBatch implements Encodable {
  /** The outcome of a write that was late. {@link Records} has the others. */
  static final long EXPIRED = 0;

  private static final int CREATE = 1;
  private static final int SWAP = 2;
  private static final int RETIRE = 3;
  private static final int RAISE_FLOOR = 4;
  private static final int RETIRE_CLOSED = 5;
  private static final int ARCHIVE = 6;
  private static final int TOGETHER = 7;
  private static final int REOPEN = 8;

  /** In the place of an outcome: nothing has decided it for the write. */
  private static final long UNDECIDED = 1;

  private static final int NOT_TOGETHER = -1;

  private final Encoder writes = new Encoder(256);

  /** Holds a value until its length is known. */
  private final Encoder encodedValue = new Encoder(64);

  private long reliesOn;

  /** Where the puts that go together begin, while more may be added. */
  private int togetherFrom = NOT_TOGETHER;

  /** Applies an entry, and notes the outcome of each write. It uses {@code value} as it goes. */
  static void apply(
      Decoder in, long timeMillis, Records records, Decoder value, @Nullable Waiters waiters) {
    records.relyOn(in.number());
    int togetherUntil = 0;
    long ofAll = UNDECIDED;
    while (in.remaining() > 0) {
      if (in.position() >= togetherUntil) ofAll = UNDECIDED;
      boolean late = readIsLate(in, timeMillis);
      int kind = in.u8();
      if (kind == TOGETHER) {
        int length = in.fixed32();
        togetherUntil = in.position() + length;
        ofAll = judge(value.borrow(in.array(), in.position(), length), timeMillis, records);
      } else {
        long outcome = applyNext(in, kind, late ? EXPIRED : ofAll, records, value);
        if (waiters != null) waiters.noteOutcome(outcome);
      }
    }
  }

  /**
   * Adds the spaces of an entry's first creates and swaps to the {@code count} that the array has,
   * as far as it has room. Returns the new count.
   */
  static int listSpaces(Decoder in, long[] spaces, int count) {
    if (in.remaining() > 0) in.number();
    while (in.remaining() > 0 && count < spaces.length) {
      in.number();
      int kind = in.u8();
      if (kind == TOGETHER) {
        in.fixed32();
        continue;
      }
      if (kind != CREATE && kind != SWAP) break;
      spaces[count++] = in.number();
      in.number();
      if (kind == SWAP) in.number();
      in.skip(in.smallNumber() + 1);
    }
    return count;
  }

  void put(
      long space, long key, long revision, Encodable value, boolean pinned, long deadlineMillis) {
    encodedValue.clear();
    encodedValue.value(value);
    begin(revision == 0 ? CREATE : SWAP, space, deadlineMillis).number(key);
    if (revision != 0) writes.number(revision);
    writes
        .number(encodedValue.size())
        .raw(encodedValue.array(), 0, encodedValue.size())
        .bool(pinned);
  }

  void beginTogether() {
    Invariant.check(mayEnd(), "puts that go together are nested");
    togetherFrom = writes.number(0).u8(TOGETHER).fixed32(0).size();
  }

  void endTogether() {
    writes.patch32(togetherFrom - Integer.BYTES, writes.size() - togetherFrom);
    togetherFrom = NOT_TOGETHER;
  }

  /** Puts that go together need one entry. */
  boolean mayEnd() {
    return togetherFrom == NOT_TOGETHER;
  }

  void retire(long space, long key, long revision) {
    begin(RETIRE, space, Replica.NO_DEADLINE).number(key).number(revision);
  }

  void raiseFloor(long space, long revision, long floor) {
    begin(RAISE_FLOOR, space, Replica.NO_DEADLINE).number(revision).number(floor);
  }

  void retireClosed(long space, long key) {
    begin(RETIRE_CLOSED, space, Replica.NO_DEADLINE).number(key);
  }

  void reopen(long space) {
    begin(REOPEN, space, Replica.NO_DEADLINE);
  }

  void archive(long space) {
    begin(ARCHIVE, space, Replica.NO_DEADLINE);
  }

  void relyOn(long number) {
    reliesOn = Math.max(reliesOn, number);
  }

  int prefetch() {
    return writes.array().length + encodedValue.array().length;
  }

  int sizeBytes() {
    return writes.size();
  }

  void clear() {
    writes.clear();
    reliesOn = 0;
  }

  @Override
  public void encode(Encoder out) {
    out.number(reliesOn).raw(writes.array(), 0, writes.size());
  }

  private Encoder begin(int kind, long space, long deadlineMillis) {
    long expiresMillis =
        deadlineMillis == Replica.NO_DEADLINE ? 0 : Math.max(0, deadlineMillis) + 1;
    return writes.number(expiresMillis).u8(kind).number(space);
  }

  private static boolean readIsLate(Decoder in, long timeMillis) {
    long expiresMillis = in.number();
    return expiresMillis != 0 && timeMillis >= expiresMillis;
  }

  /** The outcome of all these puts if one of them would not take effect. */
  private static long judge(Decoder puts, long timeMillis, Records records) {
    while (puts.remaining() > 0) {
      if (readIsLate(puts, timeMillis)) return EXPIRED;
      int kind = puts.u8();
      long space = puts.number();
      long key = puts.number();
      if (!records.wouldStore(space, key, kind == SWAP ? puts.number() : 0)) return Records.CHANGED;
      puts.skip(puts.smallNumber() + 1);
    }
    return UNDECIDED;
  }

  private static long applyNext(
      Decoder in, int kind, long decided, Records records, Decoder value) {
    boolean skips = decided != UNDECIDED;
    long space = in.number();
    return switch (kind) {
      case CREATE, SWAP -> {
        long key = in.number();
        long revision = kind == SWAP ? in.number() : 0;
        in.view(in.smallNumber(), value);
        boolean pinned = in.bool();
        if (skips) yield decided;
        yield kind == SWAP
            ? records.swap(space, key, revision, value, pinned)
            : records.create(space, key, value, pinned);
      }
      case RETIRE -> {
        long key = in.number();
        long revision = in.number();
        yield skips ? decided : records.retire(space, key, revision);
      }
      case RAISE_FLOOR -> {
        long revision = in.number();
        long floor = in.number();
        yield skips ? decided : records.raiseFloor(space, revision, floor);
      }
      case RETIRE_CLOSED -> {
        long key = in.number();
        yield skips ? decided : records.retireClosed(space, key);
      }
      case ARCHIVE -> skips ? decided : records.archive(space);
      case REOPEN -> skips ? decided : records.reopen(space);
      default -> throw new MalformedException("unknown write " + kind);
    };
  }
}

package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.MalformedException;
import com.tidewell.tideq.raft.Replica;
import org.jspecify.annotations.Nullable;

/**
 * The writes that share one log entry. Each keeps its own deadline, so that a late one does not
 * take the others with it.
 *
 * <pre>| relies on | for each write: | deadline + 1, or 0 | kind u8 | space | fields | |</pre>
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

  private final Encoder writes = new Encoder(256);

  /** Holds a value until its length is known. */
  private final Encoder encodedValue = new Encoder(64);

  private long reliesOn;

  /** Applies an entry, and notes the outcome of each write. It uses {@code value} as it goes. */
  static void apply(
      Decoder in, long timeMillis, Records records, Decoder value, @Nullable Waiters waiters) {
    records.relyOn(in.number());
    while (in.remaining() > 0) {
      long expiresMillis = in.number();
      boolean late = expiresMillis != 0 && timeMillis >= expiresMillis;
      long outcome = applyNext(in, late, records, value);
      if (waiters != null) waiters.noteOutcome(outcome);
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

  void retire(long space, long key, long revision) {
    begin(RETIRE, space, Replica.NO_DEADLINE).number(key).number(revision);
  }

  void raiseFloor(long space, long revision, long floor) {
    begin(RAISE_FLOOR, space, Replica.NO_DEADLINE).number(revision).number(floor);
  }

  void retireClosed(long space, long key) {
    begin(RETIRE_CLOSED, space, Replica.NO_DEADLINE).number(key);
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

  private static long applyNext(Decoder in, boolean late, Records records, Decoder value) {
    int kind = in.u8();
    long space = in.number();
    return switch (kind) {
      case CREATE, SWAP -> {
        long key = in.number();
        long revision = kind == SWAP ? in.number() : 0;
        in.view(in.smallNumber(), value);
        boolean pinned = in.bool();
        if (late) yield EXPIRED;
        yield kind == SWAP
            ? records.swap(space, key, revision, value, pinned)
            : records.create(space, key, value, pinned);
      }
      case RETIRE -> {
        long key = in.number();
        long revision = in.number();
        yield late ? EXPIRED : records.retire(space, key, revision);
      }
      case RAISE_FLOOR -> {
        long revision = in.number();
        long floor = in.number();
        yield late ? EXPIRED : records.raiseFloor(space, revision, floor);
      }
      case RETIRE_CLOSED -> {
        long key = in.number();
        yield late ? EXPIRED : records.retireClosed(space, key);
      }
      case ARCHIVE -> late ? EXPIRED : records.archive(space);
      default -> throw new MalformedException("unknown write " + kind);
    };
  }
}

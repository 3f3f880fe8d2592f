package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.raft.Replica;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A replicated store of small records that change only by compare-and-swap. A key is a space and a
 * number from 1 up; neighbouring numbers share a page. It belongs to its group's loop.
 *
 * <p>Writes are taken by the leader alone. Reads answer from this replica: pass {@code
 * replica().barrier} first to make them current.
 */
public interface StateStore {
  /** Keys up to {@code key} are closed. A space starts with both numbers 0. */
  record Floor(long key, long revision) {}

  @FunctionalInterface
  interface Visitor {
    /** Returns whether to go on. */
    boolean visit(long key, Revisioned record);
  }

  /** Told of changes on every replica, just after each is applied. It may read the store. */
  interface Listener {
    /** A create, when {@code before} is null, or a swap. Retiring is not reported. */
    void written(long space, long key, @Nullable Revisioned before, Revisioned after);

    void floorRaised(long space, long from, long to);

    /** A snapshot has replaced everything. */
    void reloaded();
  }

  Replica<?> replica();

  void listen(Listener listener);

  /**
   * Proposes a write. Writes are applied in the order of their calls, and those of one turn share a
   * log entry. The callback never runs inside this call.
   *
   * @param reliesOn an opaque number; see {@link #reliedOn}
   * @param deadlineMillis in this group's log time
   */
  void write(Write write, long reliesOn, long deadlineMillis, Consumer<WriteOutcome> done);

  /**
   * Replaces a record that is still at that revision, and is pinned or above the floor. Revision 0
   * creates one, under a key that has none, was never retired and is above the floor. The value is
   * encoded before this returns.
   */
  void put(
      long space,
      long key,
      long revision,
      Encodable value,
      boolean pinned,
      long reliesOn,
      long deadlineMillis,
      WriteListener listener);

  /**
   * Points the decoder at a record's value, which is valid until the next call to this store.
   *
   * @return its revision, or 0 if there is no record
   */
  long read(long space, long key, Decoder value);

  /** The highest {@code reliesOn} that has been applied here. */
  long reliedOn();

  /** The record, even under the floor, until it is retired. */
  @Nullable Revisioned get(long space, long key);

  /** Visits records in the order of their keys, so churn cannot list a key twice. */
  void scan(long space, long afterKey, Visitor visitor);

  Floor floor(long space);

  /** The first retired key after that one and above the floor, or {@link Long#MAX_VALUE}. */
  long retiredAfter(long space, long afterKey);

  /** The next spaces that have ever been written to, from that one up. */
  LongList spacesFrom(long first, int max);

  /** Frees the memory of a space that is not expected to be used again. It changes no answer. */
  void unload(long space);
}

package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.storage.Pages;
import org.jspecify.annotations.Nullable;

/**
 * What a group replicates. The same entries must yield the same results and pages on every replica.
 * It is called on the group's loop only, and applying never waits.
 */
public interface StateMachine<W extends Waiter> {
  int LEAP_BITS = 48;

  /** Drops all state in memory and starts from these pages: at start, and after a snapshot. */
  void load(Pages pages);

  /**
   * Applies a committed command, and tells its waiter the result.
   *
   * @param timeMillis log time, which never falls from one entry to the next
   * @param command borrowed; it stays whole if more is proposed meanwhile
   * @param address of the entry's record, whose body is the command; retain it to keep it
   * @param length of that record
   * @param waiter null unless it was proposed on this replica, and is still awaited
   */
  void apply(
      long index, long timeMillis, Decoder command, long address, int length, @Nullable W waiter);

  /**
   * Reads the memory that the next commands will need, in tight loops, so that the processor's
   * cache misses overlap. It must change nothing. Replay may skip it.
   *
   * @return any sum of what was read, which keeps the compiler from dropping the reads
   */
  default long prefetch(Upcoming commands) {
    return 0;
  }

  /** Whether it may take far longer to apply than its size tells, so that none should pile up. */
  default boolean isHeavy(Decoder command) {
    return false;
  }

  /**
   * Whether clients get the numbers that its commands count off. Each term then begins an epoch, so
   * that entries which replace each other never give the same number. An accepted loss can commit
   * the replaced ones after all.
   */
  default boolean handsOutNumbers() {
    return false;
  }

  /** With so many entries that it has yet to commit and apply, a leader takes no more commands. */
  default int mostUncommitted() {
    return Integer.MAX_VALUE;
  }

  /** Applies the start of an epoch, which comes before any command of its term. */
  default void begin(Epoch epoch) {}

  /**
   * Says how many losses the group has been through, before any command of each term. If that has
   * risen, every counter leaps by 2 to the {@link #LEAP_BITS} for each, past all that the lost
   * entries can have given out.
   */
  default void leap(long losses) {}

  /**
   * Puts all that has been applied into the pages. They are shipped as snapshots and hashed to
   * compare replicas, so they must now depend on the applied entries alone: not on this node, and
   * not on when earlier saves happened.
   */
  void save();

  /** Whether it retains its commands' records, so that they take room until later ones free it. */
  default boolean retainsCommands() {
    return false;
  }

  /** About how much a snapshot would take to send, with all that it refers to, if it can tell. */
  default long snapshotBytes() {
    return Long.MAX_VALUE;
  }

  /**
   * Whether its log time runs leases. That time then stops while nothing can commit, as it does
   * while there is no leader, and is saved often enough that a restart adds little to any lease.
   */
  default boolean runsLeases() {
    return false;
  }

  /**
   * Fetches whatever a received snapshot needs beyond its pages, before it is loaded. Loading has
   * one turn, so what takes long is done here too. The pages must not be changed yet.
   *
   * @return what cancels the work, should the snapshot be abandoned
   */
  default Runnable prepare(Pages snapshot, int donorNode, Runnable done) {
    done.run();
    return () -> {};
  }
}

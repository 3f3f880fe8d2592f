package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Bytes;

/**
 * A change to the state store. Each names the revision that it expects, and is decided at apply.
 */
public sealed interface Write {
  long space();

  /** Stores a record under a key that has none, was never retired and is above the floor. */
  record Create(long space, long key, Bytes value, boolean pinned) implements Write {}

  /** Replaces a record that is unchanged, and is pinned or above the floor. */
  record Swap(long space, long key, long revision, Bytes value, boolean pinned) implements Write {}

  /** Removes a record that is unchanged. Its key can never be created again. */
  record Retire(long space, long key, long revision) implements Write {}

  /**
   * Closes every key up to {@code floor} to creates and swaps, except pinned records. It takes
   * constant time: the records stay until they are retired. It never lowers the floor.
   *
   * @param revision that of the space's {@link StateStore.Floor}
   */
  record RaiseFloor(long space, long revision, long floor) implements Write {}

  /**
   * Retires every unpinned record up to {@code key}, which must not be above the floor. Such
   * records cannot change, so there is no revision to name. The work grows with the pages that it
   * covers.
   */
  record RetireClosed(long space, long key) implements Write {}
}

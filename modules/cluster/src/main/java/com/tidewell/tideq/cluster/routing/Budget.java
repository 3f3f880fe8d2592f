package com.tidewell.tideq.cluster.routing;

import java.util.concurrent.atomic.AtomicLong;

/**
 * One router's access to the memory that a node's held calls may take. Clients gather on any number
 * of loops, so none has a fixed part. Each takes slices, and so seldom writes what they share.
 */
public final class Budget {
  private static final int MAX_SLICE_BYTES = 64 << 10;
  private static final int LEAST_SLICES = 1024;

  private final AtomicLong freeBytes;

  /** How much more of their callers' memory the calls of stalled shards may pin. */
  private final AtomicLong freeForStalledBytes;

  private final long sliceBytes;

  /** Taken from the node's, and not in use. */
  private long spareBytes;

  public Budget(long heldBytes, long stalledBytes) {
    this(
        new AtomicLong(heldBytes),
        new AtomicLong(stalledBytes),
        Math.min(heldBytes / LEAST_SLICES, MAX_SLICE_BYTES));
  }

  private Budget(AtomicLong freeBytes, AtomicLong freeForStalledBytes, long sliceBytes) {
    this.freeBytes = freeBytes;
    this.freeForStalledBytes = freeForStalledBytes;
    this.sliceBytes = sliceBytes;
  }

  /** The same memory, for another router. */
  Budget share() {
    return new Budget(freeBytes, freeForStalledBytes, sliceBytes);
  }

  /**
   * A shard may hold no more than is still free, so those that are down leave room for the rest.
   */
  boolean take(int bytes, long heldByShard) {
    if (heldByShard + bytes > freeBytes.get() + spareBytes) return false;
    spareBytes -= bytes;
    if (spareBytes < 0) keepOneSlice();
    return true;
  }

  void giveBack(int bytes) {
    spareBytes += bytes;
    if (spareBytes > 2 * sliceBytes) keepOneSlice();
  }

  boolean hasRoomForStalled(long pinnedBytes) {
    return pinnedBytes <= freeForStalledBytes.get();
  }

  /** Gives back if negative. */
  void addStalled(long pinnedBytes) {
    freeForStalledBytes.addAndGet(-pinnedBytes);
  }

  private void keepOneSlice() {
    freeBytes.addAndGet(spareBytes - sliceBytes);
    spareBytes = sliceBytes;
  }
}

package com.tidewell.tideq.cluster.routing;

/** The memory that one router's held calls may take. */
final class Budget {
  private long freeBytes;

  /** How much more of their callers' memory the calls of stalled shards may pin. */
  private long freeForStalledBytes;

  Budget(long heldBytes, long stalledBytes) {
    freeBytes = heldBytes;
    freeForStalledBytes = stalledBytes;
  }

  /**
   * A shard may hold no more than is still free, so those that are down leave room for the rest.
   */
  boolean take(int bytes, long heldByShard) {
    if (heldByShard + bytes > freeBytes) return false;
    freeBytes -= bytes;
    return true;
  }

  void giveBack(int bytes) {
    freeBytes += bytes;
  }

  boolean hasRoomForStalled(long pinnedBytes) {
    return pinnedBytes <= freeForStalledBytes;
  }

  /** Gives back if negative. */
  void addStalled(long pinnedBytes) {
    freeForStalledBytes -= pinnedBytes;
  }
}

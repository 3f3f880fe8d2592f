package com.tidewell.tideq.cluster.routing;

/** The memory that one router's held calls may take. */
final class Budget {
  private long freeBytes;

  Budget(long bytes) {
    freeBytes = bytes;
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
}

package com.tidewell.tideq.queue.view;

import java.util.concurrent.Semaphore;

/**
 * Bounds the tables of groups that all a node's {@link DelaySieve}s keep from one turn to the next.
 * No tenant is charged for them: a sieve waits for one. Any loop may use it.
 */
final class SieveTables {
  private static final int TABLES = 2;

  /** Each takes no more than this part of the node's memory for queues, and comes on top of it. */
  private static final int MEMORY_DIVISOR = 4;

  private final Semaphore free = new Semaphore(TABLES);
  private final int mostGroups;

  SieveTables(long queueMemoryBytes) {
    int slots = Math.clamp(queueMemoryBytes / MEMORY_DIVISOR / Long.BYTES, 1 << 10, 1 << 30);
    // A hash set has a power of two of slots, and fills three in four.
    mostGroups = Integer.highestOneBit(slots) / 4 * 3;
  }

  int mostGroups() {
    return mostGroups;
  }

  boolean tryTake() {
    return free.tryAcquire();
  }

  void giveBack() {
    free.release();
  }
}

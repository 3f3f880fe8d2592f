package com.tidewell.tideq.queue;

import com.tidewell.tideq.base.Loop;

/** A bound on steps of work that is renewed only once the loop has seen to its other tasks. */
final class TurnQuota {
  private final Loop loop;
  private final int limit;
  private int taken;

  TurnQuota(Loop loop, int limit) {
    this.loop = loop;
    this.limit = limit;
  }

  boolean tryTake() {
    if (taken == limit) return false;
    if (taken++ == 0) loop.schedule(1, () -> taken = 0);
    return true;
  }
}

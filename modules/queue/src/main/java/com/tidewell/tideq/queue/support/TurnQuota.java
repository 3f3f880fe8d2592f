package com.tidewell.tideq.queue.support;

import com.tidewell.tideq.base.Loop;

/** A bound on steps of work that is renewed only once the loop has seen to its other tasks. */
public final class TurnQuota {
  private final Loop loop;
  private final int limit;
  private int taken;

  public TurnQuota(Loop loop, int limit) {
    this.loop = loop;
    this.limit = limit;
  }

  public boolean tryTake() {
    if (taken == limit) return false;
    if (taken++ == 0) loop.schedule(1, () -> taken = 0);
    return true;
  }
}

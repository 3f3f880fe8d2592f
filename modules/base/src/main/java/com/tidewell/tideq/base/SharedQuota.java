package com.tidewell.tideq.base;

import java.util.concurrent.atomic.AtomicLong;

/**
 * A bound for all shards of a node. Half is divided evenly, so that a stalled shard starves no
 * other, and a shard that has spent its own part borrows from the other half. Only that touches
 * memory that loops share.
 */
public final class SharedQuota {
  private final long ownLimit;
  private final AtomicLong leftToLend;

  public SharedQuota(long limit, int shards) {
    ownLimit = Math.max(1, limit / 2 / shards);
    leftToLend = new AtomicLong(limit / 2);
  }

  public Quota newPart() {
    return new Part();
  }

  /** It belongs to its shard's loop. What it has borrowed shows as less than nothing left. */
  final class Part extends Quota {
    private Part() {
      super(ownLimit);
    }

    @Override
    public boolean isSpent() {
      return super.isSpent() && leftToLend.get() <= 0;
    }

    @Override
    public void take(long amount) {
      giveBack(-amount);
    }

    @Override
    public void giveBack(long amount) {
      long repaid = Math.min(0, left() + amount) - Math.min(0, left());
      super.giveBack(amount);
      if (repaid != 0) leftToLend.addAndGet(repaid);
    }
  }
}

package com.tidewell.tideq.base;

/** A bound on something that is taken and given back. The last taker may overshoot it. */
public sealed class Quota permits SharedQuota.Part {
  private long left;

  public Quota(long limit) {
    left = limit;
  }

  public long left() {
    return left;
  }

  public boolean isSpent() {
    return left <= 0;
  }

  public void take(long amount) {
    left -= amount;
  }

  public void giveBack(long amount) {
    left += amount;
  }
}

package com.tidewell.tideq.queue;

/** A bound on something that is taken and given back. The last taker may overshoot it. */
sealed class Quota permits SharedQuota.Part {
  private long left;

  Quota(long limit) {
    left = limit;
  }

  long left() {
    return left;
  }

  boolean isSpent() {
    return left <= 0;
  }

  void take(long amount) {
    left -= amount;
  }

  void giveBack(long amount) {
    left += amount;
  }
}

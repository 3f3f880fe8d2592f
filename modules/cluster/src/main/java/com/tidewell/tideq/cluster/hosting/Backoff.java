package com.tidewell.tideq.cluster.hosting;

/** Lets something be done at once, and then ever more rarely while it keeps being needed. */
final class Backoff {
  private final long leastMillis;
  private final long mostMillis;
  private final long forgiveMillis;
  private long waitMillis;
  private long dueMillis = Long.MIN_VALUE;

  /** The wait is the least again if the need comes {@code forgiveMillis} later than it might. */
  Backoff(long leastMillis, long mostMillis, long forgiveMillis) {
    this.leastMillis = leastMillis;
    this.mostMillis = mostMillis;
    this.forgiveMillis = forgiveMillis;
  }

  /** Returns whether it may be done now, and if so takes it as done. */
  boolean tryNow(long now) {
    if (now < dueMillis) return false;
    waitMillis =
        now - forgiveMillis > dueMillis ? leastMillis : Math.min(2 * waitMillis, mostMillis);
    dueMillis = now + waitMillis;
    return true;
  }

  void reset() {
    dueMillis = Long.MIN_VALUE;
  }
}

package com.tidewell.tideq.base;

/** A wait that grows while it keeps being needed. */
public final class Backoff {
  private final long leastMillis;
  private final long mostMillis;
  private final int growth;
  private final long forgiveMillis;
  private long waitMillis;
  private long dueMillis = Long.MIN_VALUE;

  /** A wait is the least again if it begins {@code forgiveMillis} after the last one's end. */
  public Backoff(long leastMillis, long mostMillis, int growth, long forgiveMillis) {
    this.leastMillis = leastMillis;
    this.mostMillis = mostMillis;
    this.growth = growth;
    this.forgiveMillis = forgiveMillis;
    waitMillis = leastMillis;
  }

  /** Returns whether the last wait is over, and if so begins the next. */
  public boolean tryNow(long now) {
    if (!isOver(now)) return false;
    begin(now);
    return true;
  }

  public void begin(long now) {
    boolean isForgiven = now - forgiveMillis > dueMillis;
    waitMillis = isForgiven ? leastMillis : Math.min(growth * waitMillis, mostMillis);
    restart(now);
  }

  /** Counts the present wait from now, and does not let it grow. */
  public void restart(long now) {
    dueMillis = now + waitMillis;
  }

  public boolean isOver(long now) {
    return now >= dueMillis;
  }

  public void end(long now) {
    dueMillis = now;
  }
}

package com.tidewell.tideq.api.rate;

import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The <b>share</b> of one of a tenant's quotas that one node may use. Use is counted in the time
 * that it takes at the whole quota, so nodes can add theirs up without knowing the quota. Safe for
 * any thread.
 */
public abstract sealed class Allotment permits RateBucket, Level {
  public static final double WHOLE = 1;

  static final long NANOS_PER_MILLI = 1_000_000;

  final Rates rates;

  private final long key;
  private final AtomicBoolean hasRefused = new AtomicBoolean();
  private final AtomicBoolean isListed = new AtomicBoolean();
  private volatile double share = WHOLE;

  Allotment(long key, Rates rates) {
    this.key = key;
    this.rates = rates;
  }

  /** The same on every node. */
  public final long key() {
    return key;
  }

  public final double share() {
    return share;
  }

  /** For one thread at a time. */
  public void setShare(double next, long nowMillis) {
    share = next;
  }

  /** In the round of that length which has just ended. */
  public abstract long takeSpentNanos(long roundMillis);

  /** Since the last time. */
  public final boolean takeHasRefused() {
    return hasRefused.getAndSet(false);
  }

  /** Says that its use matters, so that it is looked at again if it may go on with no call. */
  public void noteReported() {}

  final void noteRefusal() {
    if (!hasRefused.get()) hasRefused.set(true);
    list();
  }

  final void list() {
    if (!isListed.get() && isListed.compareAndSet(false, true)) rates.list(this);
  }

  final void unlist() {
    isListed.set(false);
  }
}

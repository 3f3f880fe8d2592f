package com.tidewell.tideq.api.rate;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One rate of one tenant on one node. It lets a <b>share</b> of the quota through, and a second's
 * worth of that at once. Use is counted in the time that it takes at the whole quota, so nodes can
 * add theirs up without knowing the quota. Safe for any thread.
 */
public final class RateBucket {
  public static final double WHOLE = 1;

  private static final long NANOS_PER_MILLI = 1_000_000;
  private static final long NANOS_PER_SECOND = 1_000_000_000;
  private static final long MOST_DEBT_NANOS = 3_600 * NANOS_PER_SECOND;
  private static final long FULL = Long.MIN_VALUE / 2;

  private final long key;
  private final Rates rates;

  /** When the use so far would have ended, had it kept to the share. */
  private final AtomicLong paidUntilNanos = new AtomicLong(FULL);

  private final AtomicLong spentNanos = new AtomicLong();
  private final AtomicBoolean hasRefused = new AtomicBoolean();
  private final AtomicBoolean isListed = new AtomicBoolean();
  private volatile double share = WHOLE;
  private volatile long lastQuota;

  RateBucket(long key, Rates rates) {
    this.key = key;
    this.rates = rates;
  }

  /** The same on every node. */
  public long key() {
    return key;
  }

  public double share() {
    return share;
  }

  /** A debt that was run up under another quota is forgotten. */
  public boolean admits(long quota, long nowMillis) {
    if (quota != lastQuota) {
      lastQuota = quota;
      paidUntilNanos.set(FULL);
    }
    if (paidUntilNanos.get() < brimOf(nowMillis)) return true;
    if (!hasRefused.get()) hasRefused.set(true);
    list();
    return false;
  }

  /**
   * Takes the units even if that leaves a debt. Returns how many more it has taken, which the
   * caller's loop may then use without coming here. It takes none ahead into debt.
   */
  public long spend(long units, long quota, long nowMillis) {
    long nowNanos = nowMillis * NANOS_PER_MILLI;
    long slice = rates.sliceOf(quota);
    long ahead;
    long paid;
    long next;
    do {
      paid = paidUntilNanos.get();
      long from = Math.clamp(paid, nowNanos, nowNanos + MOST_DEBT_NANOS);
      ahead = from + nanosOf(units + slice, quota * share) < brimOf(nowMillis) ? slice : 0;
      next = from + nanosOf(units + ahead, quota * share);
    } while (!paidUntilNanos.compareAndSet(paid, next));
    spentNanos.addAndGet(nanosOf(units + ahead, (double) quota));
    list();
    return ahead;
  }

  /** A debt is then repaid at the new pace. For one thread at a time. */
  public void setShare(double next, long nowMillis) {
    double stretch = share / next;
    long brim = brimOf(nowMillis);
    share = next;
    paidUntilNanos.updateAndGet(
        paid -> paid <= brim ? paid : brim + (long) ((paid - brim) * stretch));
  }

  /** Since the last time. */
  public long takeSpentNanos() {
    return spentNanos.getAndSet(0);
  }

  /** Since the last time. */
  public boolean takeHasRefused() {
    return hasRefused.getAndSet(false);
  }

  void unlist() {
    isListed.set(false);
  }

  private void list() {
    if (!isListed.get() && isListed.compareAndSet(false, true)) rates.list(this);
  }

  private static long nanosOf(long units, double unitsPerSecond) {
    return (long) Math.min((double) units * NANOS_PER_SECOND / unitsPerSecond, MOST_DEBT_NANOS);
  }

  private static long brimOf(long nowMillis) {
    return nowMillis * NANOS_PER_MILLI + NANOS_PER_SECOND;
  }
}

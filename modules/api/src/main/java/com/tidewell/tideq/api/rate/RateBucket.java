package com.tidewell.tideq.api.rate;

import java.util.concurrent.atomic.AtomicLong;

/** A quota of units a second. It lets its share through, and a second's worth of that at once. */
public final class RateBucket extends Allotment {
  private static final long NANOS_PER_SECOND = 1_000_000_000;
  private static final long MOST_DEBT_NANOS = 3_600 * NANOS_PER_SECOND;
  private static final long FULL = Long.MIN_VALUE / 2;

  /** When the use so far would have ended, had it kept to the share. */
  private final AtomicLong paidUntilNanos = new AtomicLong(FULL);

  private final AtomicLong spentNanos = new AtomicLong();
  private volatile long lastQuota;

  RateBucket(long key, Rates rates) {
    super(key, rates);
  }

  /** A debt that was run up under another quota is forgotten. */
  public boolean admits(long quota, long nowMillis) {
    if (quota != lastQuota) {
      lastQuota = quota;
      paidUntilNanos.set(FULL);
    }
    if (paidUntilNanos.get() < brimOf(nowMillis)) return true;
    noteRefusal();
    return false;
  }

  /** Whether its debt, if it has any, will be paid within that time. */
  public boolean owesLessThan(long millis, long nowMillis) {
    return paidUntilNanos.get() < brimOf(nowMillis + millis);
  }

  /**
   * Takes the units even if that leaves a debt. Returns how many more it has taken, which the
   * caller's loop may then use without coming here. It takes none ahead into debt.
   */
  public long spend(long units, long quota, long nowMillis) {
    long nowNanos = nowMillis * NANOS_PER_MILLI;
    long slice = rates.sliceOf(quota);
    double perSecond = quota * share();
    long ahead;
    long paid;
    long next;
    do {
      paid = paidUntilNanos.get();
      long from = Math.clamp(paid, nowNanos, nowNanos + MOST_DEBT_NANOS);
      ahead = from + nanosOf(units + slice, perSecond) < brimOf(nowMillis) ? slice : 0;
      next = from + nanosOf(units + ahead, perSecond);
    } while (!paidUntilNanos.compareAndSet(paid, next));
    spentNanos.addAndGet(nanosOf(units + ahead, (double) quota));
    list();
    return ahead;
  }

  /** A debt is then repaid at the new pace. */
  @Override
  public void setShare(double next, long nowMillis) {
    double stretch = share() / next;
    long brim = brimOf(nowMillis);
    super.setShare(next, nowMillis);
    paidUntilNanos.updateAndGet(
        paid -> paid <= brim ? paid : brim + (long) ((paid - brim) * stretch));
  }

  @Override
  public long takeSpentNanos(long roundMillis) {
    return spentNanos.getAndSet(0);
  }

  private static long nanosOf(long units, double unitsPerSecond) {
    return (long) Math.min((double) units * NANOS_PER_SECOND / unitsPerSecond, MOST_DEBT_NANOS);
  }

  private static long brimOf(long nowMillis) {
    return nowMillis * NANOS_PER_MILLI + NANOS_PER_SECOND;
  }
}

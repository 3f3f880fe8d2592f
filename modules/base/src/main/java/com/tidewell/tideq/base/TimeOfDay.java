package com.tidewell.tideq.base;

import java.util.function.LongSupplier;

/**
 * Watches the wall clock for steps. A step forward may be a suspension that the wall clock has
 * counted and the monotonic one has not. Safe for any thread.
 */
final class TimeOfDay {
  /**
   * @param missedMillis the most that the steps say was slept and is not counted yet, or {@link
   *     #UNKNOWN}
   */
  record Sample(long millis, long missedMillis) {
    /** Whether each side has missed no more than its steps say, and that is little. */
    boolean explains(Sample other) {
      return Math.abs(millis - other.millis) <= CallLimits.SLACK_MILLIS
          && Math.max(missedMillis, other.missedMillis) <= CallLimits.PATIENCE_MILLIS;
    }
  }

  /**
   * While a call from before the last step may still run. A clock that was fast and is set right
   * after a suspension steps by less than was slept, or backwards.
   */
  private static final long UNKNOWN = Long.MAX_VALUE;

  /** The longest that a client's kernel waits to repeat what a sleeper never acknowledged. */
  private static final long RESEND_MILLIS = 120_000;

  /** Two clocks are not read at one instant. */
  private static final long JITTER_MILLIS = CallLimits.SLACK_MILLIS / 10;

  private final LongSupplier wallMillis;

  /** Over the monotonic clock. */
  private volatile long leadMillis;

  private volatile long missedMillis;

  /** When the last step was seen, by the monotonic clock. */
  private volatile long steppedMillis = Long.MIN_VALUE;

  TimeOfDay(LongSupplier wallMillis, long leadMillis) {
    this.wallMillis = wallMillis;
    this.leadMillis = leadMillis;
  }

  /** Takes the monotonic clock, as read just now. */
  Sample sample(long ownMillis) {
    long millis = wallMillis.getAsLong();
    if (Math.abs(millis - ownMillis - leadMillis) > JITTER_MILLIS) step(millis, ownMillis);
    boolean isRecent = ownMillis < steppedMillis + RESEND_MILLIS + CallLimits.UNDER_WAY_MILLIS;
    return new Sample(millis, isRecent ? UNKNOWN : missedMillis);
  }

  /** That much of a suspension has been allowed for. */
  synchronized void settle(long millis) {
    missedMillis = Math.max(0, missedMillis - millis);
  }

  /** Nothing from before that moment of the monotonic clock will run. */
  synchronized void settleUpTo(long ownMillis) {
    if (steppedMillis > ownMillis) return;
    missedMillis = 0;
    steppedMillis = Long.MIN_VALUE;
  }

  /** Other threads skip this once they see the lead, so that is published last. */
  private synchronized void step(long millis, long ownMillis) {
    missedMillis += Math.max(0, millis - ownMillis - leadMillis);
    steppedMillis = Math.max(steppedMillis, ownMillis);
    leadMillis = millis - ownMillis;
  }
}

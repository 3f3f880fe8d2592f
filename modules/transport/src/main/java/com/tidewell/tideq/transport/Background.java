package com.tidewell.tideq.transport;

/**
 * How much of a thread's time goes to background tasks. They fill a short turn up to a millisecond,
 * so they get nearly all of an idle thread and delay no call by more. A thread that is busy has
 * longer turns, and then they get a fifth of it.
 */
public final class Background {
  private static final long SHORT_TURN_NANOS = 1_000_000;
  private static final int FOREGROUND_PER_BACKGROUND = 4;

  /** Below zero after a task that ran over, which later turns make up for. */
  private long creditNanos;

  /** Takes the time that a turn has spent on all else. What earlier turns left unused is gone. */
  public void earn(long foregroundNanos) {
    creditNanos =
        Math.min(creditNanos, 0)
            + Math.max(
                SHORT_TURN_NANOS - foregroundNanos, foregroundNanos / FOREGROUND_PER_BACKGROUND);
  }

  /** As {@link #earn}, but no more than one part in that many, however short the turn. */
  public void earnPart(long foregroundNanos, int divisor) {
    creditNanos = Math.min(creditNanos, 0) + foregroundNanos / divisor;
  }

  public boolean hasCredit() {
    return creditNanos > 0;
  }

  public void spend(long nanos) {
    creditNanos -= nanos;
  }
}

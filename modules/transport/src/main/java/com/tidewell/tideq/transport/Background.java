package com.tidewell.tideq.transport;

/**
 * How much of a thread's time goes to background tasks. They fill a short turn up to a millisecond,
 * so they get nearly all of an idle thread and delay no call by more. A thread that is busy has
 * longer turns, and then they get a fifth of it.
 */
final class Background {
  private static final long SHORT_TURN_NANOS = 1_000_000;
  private static final int FOREGROUND_PER_BACKGROUND = 4;

  /** Below zero after a task that ran over, which later turns make up for. */
  private long creditNanos;

  /** Takes the time that a turn has spent on all else. What earlier turns left unused is gone. */
  void earn(long foregroundNanos) {
    creditNanos =
        Math.min(creditNanos, 0)
            + Math.max(
                SHORT_TURN_NANOS - foregroundNanos, foregroundNanos / FOREGROUND_PER_BACKGROUND);
  }

  boolean hasCredit() {
    return creditNanos > 0;
  }

  void spend(long nanos) {
    creditNanos -= nanos;
  }
}

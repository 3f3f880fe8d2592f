package com.tidewell.tideq.gateway.tenancy;

/**
 * One sender's calls on one loop that end before they reach a shard, such as listings and malformed
 * calls. No router sees them, so this is where a flood of them is noticed.
 */
final class UnroutedCalls {
  /** A sender has too many above one in this time, once it has spent its burst. */
  private static final long MILLIS_A_CALL = 5;

  private static final long BURST_MILLIS = 64 * MILLIS_A_CALL;

  /** Longer than any answer is held, or the pause would pass for the end of the flood. */
  private static final long MOST_MILLIS = BURST_MILLIS + 3_000;

  /** Holding a flood takes the load off its node, which is no reason to let it go at once. */
  private static final long REMEMBERED_MILLIS = 10_000;

  private long emptyMillis = Long.MIN_VALUE;
  private long heldUntilMillis = Long.MIN_VALUE;

  /** Counts a call, and returns whether its answer should be held. */
  boolean isOneTooMany(boolean isNodeBusy, long now) {
    emptyMillis = Math.min(Math.max(emptyMillis, now) + MILLIS_A_CALL, now + MOST_MILLIS);
    if (emptyMillis - now <= BURST_MILLIS) return false;
    if (isNodeBusy) heldUntilMillis = now + REMEMBERED_MILLIS;
    return now < heldUntilMillis;
  }
}

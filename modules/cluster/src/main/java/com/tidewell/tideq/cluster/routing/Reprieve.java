package com.tidewell.tideq.cluster.routing;

/**
 * Finds out that paced tenants ask for less than their nodes can serve, and lets them catch up.
 *
 * <p>A client with a backlog makes a call for each answer, whatever its own rate. But calls that
 * come well ahead of the answers show that rate, since they have found free connections. A flood
 * that opens connections slowly looks the same, so a reprieve is short, and one that ends in pacing
 * again is the last for a minute.
 */
final class Reprieve {
  /** With fewer calls for each answer, they may only be following those. */
  private static final double AHEAD = 1.2;

  /** When a pace falls, even a flood's calls are ahead of its answers for a round. */
  private static final int ROUNDS_AHEAD = 3;

  private static final long LONGEST_MILLIS = 5_000;

  /** Pacing that begins this soon after a reprieve shows that it was a mistake. */
  private static final long PROBATION_MILLIS = 5_000;

  private static final long DISTRUST_MILLIS = 60_000;

  private int roundsAhead;
  private long endMillis = LeaderCache.NEVER;
  private long distrustedUntilMillis = LeaderCache.NEVER;

  boolean lasts(long now) {
    return now < endMillis;
  }

  void pacingBegins(long now) {
    roundsAhead = 0;
    if (now < endMillis + PROBATION_MILLIS) distrustedUntilMillis = now + DISTRUST_MILLIS;
  }

  /**
   * Takes a round of pacing, and returns whether it is the last. Rates are in weight a millisecond.
   */
  boolean isEarned(double asked, double served, double saturated, long waitingWeight, long now) {
    roundsAhead = asked > AHEAD * served && asked < saturated ? roundsAhead + 1 : 0;
    if (roundsAhead < ROUNDS_AHEAD || now < distrustedUntilMillis) return false;
    endMillis = now + (long) Math.min(LONGEST_MILLIS, waitingWeight / (saturated - asked));
    return true;
  }
}

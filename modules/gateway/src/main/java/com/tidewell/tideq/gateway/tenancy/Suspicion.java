package com.tidewell.tideq.gateway.tenancy;

import org.jspecify.annotations.Nullable;

/**
 * Raises the {@link Shield} against a tenant whose long line has not shrunk in a second, although
 * it has been served twice as much as all others.
 */
final class Suspicion {
  static final int LONG_LINE = 64;

  private static final long PROOF_MILLIS = 1_000;
  private static final int FLOOD_RATIO = 2;

  /** A tenant whose line shrinks by this part of what it is served is only catching up. */
  private static final double SHRINKING = 0.02;

  /** A line that was not seen for longer may have gone and come again. */
  private static final long GAP_MILLIS = 3 * Limiter.ROUND_MILLIS;

  private final Shield shield;

  private @Nullable Share suspect;
  private long sinceMillis;
  private long seenMillis;
  private int firstWaiting;

  /** The weight begun since then. */
  private long bySuspect;

  private long byOthers;

  Suspicion(Shield shield) {
    this.shield = shield;
  }

  void began(Share share, int weight) {
    if (share.equals(suspect)) {
      bySuspect += weight;
    } else {
      byOthers += weight;
    }
  }

  /** To be called in each round in which calls wait. */
  void watch(Share longest, boolean saturated, long nowMillis) {
    if (longest.waiting() < LONG_LINE) return;
    shield.lowerUnlessAgainst(longest);
    long millis = nowMillis - sinceMillis;
    if (!longest.equals(suspect) || nowMillis - seenMillis > GAP_MILLIS || shield.isAtWork()) {
      restart(longest, nowMillis);
    } else if (millis >= PROOF_MILLIS) {
      if (saturated && isFlooding(longest))
        shield.raise(longest, (double) bySuspect / millis, nowMillis);
      restart(longest, nowMillis);
    }
    seenMillis = nowMillis;
  }

  private boolean isFlooding(Share share) {
    return bySuspect > FLOOD_RATIO * byOthers
        && firstWaiting - share.waiting() < SHRINKING * bySuspect;
  }

  private void restart(Share share, long nowMillis) {
    suspect = share;
    sinceMillis = nowMillis;
    firstWaiting = share.waiting();
    bySuspect = 0;
    byOthers = 0;
  }
}

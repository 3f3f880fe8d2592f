package com.tidewell.tideq.transport;

/**
 * How long the links to one peer pause between dials. Each refused dial costs the node that does a
 * dead peer's work, and has every shard look through its calls. Safe for any thread.
 */
final class RedialPace {
  static final long LEAST_MILLIS = 50;

  /** A peer that returns dials its partners itself. Others learn of it by then. */
  private static final long MOST_MILLIS = 500;

  /** So an outage is prolonged by a quarter at most. */
  private static final int OUTAGE_PER_PAUSE = 4;

  private static final long NOT_REFUSED = Long.MAX_VALUE;

  private volatile long refusedSinceMillis = NOT_REFUSED;

  void refused(long nowMillis) {
    if (refusedSinceMillis == NOT_REFUSED) refusedSinceMillis = nowMillis;
  }

  /** Any link with the peer has opened, whoever dialled. */
  void met() {
    refusedSinceMillis = NOT_REFUSED;
  }

  long pauseMillis(long nowMillis) {
    long outageMillis = nowMillis - Math.min(nowMillis, refusedSinceMillis);
    return Math.clamp(outageMillis / OUTAGE_PER_PAUSE, LEAST_MILLIS, MOST_MILLIS);
  }
}

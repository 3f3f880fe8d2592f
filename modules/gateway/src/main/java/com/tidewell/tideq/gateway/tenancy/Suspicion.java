package com.tidewell.tideq.gateway.tenancy;

import org.jspecify.annotations.Nullable;

/**
 * Raises the {@link Shield} against a tenant whose calls stand in a queue that does not shrink,
 * although it is served twice as much as all others. The queue may be its line at the gate, or be
 * in the cluster: spread over many loops, a flood need not bring any of them to a limit.
 */
final class Suspicion {
  static final int LONG_LINE = 64;

  /** Without a line, it takes this many calls under way, and slow ones. */
  private static final int MANY_CALLS = 128;

  /** Half of it will do once the limiter has found saturation too. */
  private static final long PROOF_MILLIS = 2_000;

  private static final long STALE_MILLIS = 5_000;
  private static final int FLOOD_RATIO = 2;

  /** A tenant whose queue shrinks by this part of what it is served is only catching up. */
  private static final double SHRINKING = 0.02;

  /** A queue that was not seen for longer may have gone and come again. */
  private static final long GAP_MILLIS = 3 * Limiter.ROUND_MILLIS;

  private final Limiter limiter;
  private final Bystanders bystanders;
  private final Shield shield;

  /** The tenant that has been seen with the most calls in this round, if they made a queue. */
  private @Nullable Share pressing;

  private @Nullable Share suspect;
  private long sinceMillis;
  private long seenMillis;
  private int firstPresent;

  /** The weight served since then. */
  private long bySuspect;

  private long byOthers;

  Suspicion(Limiter limiter, Bystanders bystanders, Shield shield) {
    this.limiter = limiter;
    this.bystanders = bystanders;
    this.shield = shield;
  }

  boolean restsOn(Share share, long nowMillis) {
    return share.equals(suspect) && nowMillis - seenMillis <= GAP_MILLIS;
  }

  void served(Share share, int weight) {
    if (share.equals(suspect)) {
      bySuspect += weight;
    } else {
      byOthers += weight;
    }
    boolean queues =
        share.waiting() >= LONG_LINE || (share.busy >= MANY_CALLS && !limiter.areCallsQuick());
    if (queues && (pressing == null || share.present() > pressing.present())) pressing = share;
  }

  /** Follows each of the limiter's rounds. */
  void endRound(long nowMillis) {
    var share = pressing;
    if (share == null) return;
    pressing = null;
    shield.lowerUnlessAgainst(share);
    long millis = nowMillis - sinceMillis;
    // Asked early, so that all loops act at once. A late one has the cluster to itself.
    boolean troublesOthers = bystanders.exist(share, nowMillis);
    if (!restsOn(share, nowMillis) || shield.isAtWork() || millis > STALE_MILLIS) {
      restart(share, nowMillis);
    } else if (troublesOthers && isProof(millis) && isFlooding(share)) {
      shield.raise(share, (double) bySuspect / millis, nowMillis);
    }
    seenMillis = nowMillis;
  }

  private boolean isProof(long millis) {
    return switch (limiter.phase()) {
      case CALM -> millis >= PROOF_MILLIS;
      case SATURATED -> millis >= PROOF_MILLIS / 2;
      case PROBING, OPENING -> false;
    };
  }

  private boolean isFlooding(Share share) {
    return bySuspect > FLOOD_RATIO * byOthers
        && firstPresent - share.present() < SHRINKING * bySuspect;
  }

  private void restart(Share share, long nowMillis) {
    suspect = share;
    sinceMillis = nowMillis;
    firstPresent = share.present();
    bySuspect = 0;
    byOthers = 0;
  }
}

package com.tidewell.tideq.gateway.tenancy;

import com.google.common.math.Quantiles;
import org.jspecify.annotations.Nullable;

/**
 * Watches one loop's calls, round by round, for a tenant that keeps the cluster busy nearly alone.
 */
final class Suspicion {
  /** A flooder is served this many times as much as all the others. */
  private static final int FLOOD_RATIO = 3;

  /** A tenant with fewer calls under way and waiting cannot keep a loop saturated. */
  static final int MANY_CALLS = 64;

  /** Two seconds of long delays prove a flood, or half a second of them under a limit. */
  private static final int PROOF = 20;

  private static final int UNDER_A_LIMIT = 4;
  private static final double USUAL_MEMORY_MILLIS = 10_000;

  /** Boyer and Moore's vote: if a tenant has most of the round's calls, it is this one. */
  private @Nullable Share favourite;

  private int lead;
  private @Nullable Share suspect;
  private int evidence;

  /** The weight begun in this round. */
  private int bySuspect;

  private int byOthers;
  private long roundStartMillis;

  /** The suspect's rate in the last rounds that gave evidence. */
  private final double[] floodPerMillis = new double[PROOF / UNDER_A_LIMIT];

  private int nextRound;
  private double othersPerMillis;
  private double usualPerMillis;

  void began(Share share, int weight) {
    if (lead <= 0) favourite = share;
    lead = Math.max(0, lead + (share.equals(favourite) ? weight : -weight));
    if (share.equals(suspect)) {
      bySuspect += weight;
    } else {
      byOthers += weight;
    }
  }

  /** The tenant that there is some evidence against. */
  @Nullable Share suspect() {
    return evidence > 0 ? suspect : null;
  }

  boolean isProven() {
    return evidence >= PROOF;
  }

  double floodPerMillis() {
    return Quantiles.median().compute(floodPerMillis);
  }

  /** The rate of all tenants but the suspect, in the last round. */
  double othersPerMillis() {
    return othersPerMillis;
  }

  /** The loop's rate in calm times. */
  double usualPerMillis() {
    return usualPerMillis;
  }

  void dismiss() {
    evidence = 0;
  }

  /** While the suspect is paced, its calls say nothing about it. */
  void endRound(Limiter limiter, boolean paced, long nowMillis) {
    double millis = Math.max(1, nowMillis - roundStartMillis);
    othersPerMillis = byOthers / millis;
    if (!paced) weigh(limiter, millis);
    bySuspect = 0;
    byOthers = 0;
    lead = 0;
    roundStartMillis = nowMillis;
  }

  private void weigh(Limiter limiter, double millis) {
    double perMillis = bySuspect / millis;
    boolean presses =
        suspect != null
            && bySuspect >= FLOOD_RATIO * byOthers
            && (limiter.isLong() || suspect.waiting() >= MANY_CALLS)
            && perMillis * limiter.delayMillis() + suspect.waiting() >= MANY_CALLS;
    var phase = limiter.phase();
    if (!presses) {
      evidence = Math.max(0, evidence - UNDER_A_LIMIT);
      if (evidence == 0) suspect = favourite;
      if (evidence == 0 && phase == Limiter.Phase.CALM) {
        usualPerMillis +=
            -Math.expm1(-millis / USUAL_MEMORY_MILLIS)
                * (perMillis + othersPerMillis - usualPerMillis);
      }
    } else if (phase != Limiter.Phase.PROBING && phase != Limiter.Phase.OPENING) {
      evidence = Math.min(PROOF, evidence + (phase == Limiter.Phase.SATURATED ? UNDER_A_LIMIT : 1));
      floodPerMillis[nextRound] = perMillis;
      nextRound = (nextRound + 1) % floodPerMillis.length;
    }
  }
}

package com.tidewell.tideq.cluster.routing;

import java.util.Arrays;

/**
 * The usual rate of one router's heavy tenants: the highest that they have kept up for eight of the
 * last thirty calm seconds. Only that tells a steady tenant's backlog from a flood.
 */
final class BaselineRate {
  private static final int SECOND_MILLIS = 1_000;
  private static final int REMEMBERED_SECONDS = 30;

  /** Longer than a flood takes to build up. */
  private static final int KEPT_UP_SECONDS = 8;

  /** In weight a millisecond, the newest first. */
  private final double[] calmSeconds = new double[REMEMBERED_SECONDS];

  private long startMillis = LeaderCache.NEVER;
  private long weight;
  private boolean isCalm = true;

  /**
   * Takes what has been served since the last call. Time in which it is not called counts as idle.
   */
  void add(long moreWeight, boolean wasCalm, long now) {
    weight += moreWeight;
    isCalm &= wasCalm;
    long millis = now - startMillis;
    if (millis < SECOND_MILLIS) return;
    int seconds = (int) Math.min(millis / SECOND_MILLIS, REMEMBERED_SECONDS);
    if (isCalm || seconds > 1) {
      System.arraycopy(calmSeconds, 0, calmSeconds, seconds, REMEMBERED_SECONDS - seconds);
      Arrays.fill(calmSeconds, 0, seconds, (double) weight / millis);
    }
    startMillis = now;
    weight = 0;
    isCalm = true;
  }

  double weightPerMillis() {
    double highest = 0;
    for (int end = KEPT_UP_SECONDS; end <= REMEMBERED_SECONDS; end++) {
      double keptUp = Arrays.stream(calmSeconds, end - KEPT_UP_SECONDS, end).min().orElse(0);
      highest = Math.max(highest, keptUp);
    }
    return highest;
  }
}

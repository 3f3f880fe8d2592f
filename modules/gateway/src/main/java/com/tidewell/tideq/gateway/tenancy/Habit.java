package com.tidewell.tideq.gateway.tenancy;

import com.google.common.primitives.Doubles;

/**
 * A tenant's usual rate on one loop: the highest that it has kept up for eight calm seconds, fading
 * over ten. Troubled times are left out. A flood must not raise it, and an outage that blocks the
 * tenant's connections must not lower it.
 */
final class Habit {
  private static final long PERIOD_MILLIS = 1_000;
  private static final double MEMORY_MILLIS = 10_000;
  private static final long STUCK_MILLIS = 250;

  /** The rates of the last calm periods, newest first. */
  private final double[] calmPerMillis = new double[8];

  private double weightPerMillis;
  private long periodStartMillis = Long.MIN_VALUE / 2;
  private int periodWeight;
  private boolean troubled;

  double weightPerMillis() {
    return weightPerMillis;
  }

  /** The tenant has had no call under way until now, which is as calm as can be. */
  void wake(long nowMillis) {
    if (nowMillis - periodStartMillis < 2 * PERIOD_MILLIS) return;
    troubled = false;
    endPeriod(nowMillis);
  }

  /** Counts a call that has ended. It was not calm if anything was holding calls back. */
  void count(Pass pass, boolean calm, long nowMillis) {
    periodWeight += pass.weight;
    troubled |= !calm || nowMillis - pass.sinceMillis >= STUCK_MILLIS;
    if (nowMillis - periodStartMillis >= PERIOD_MILLIS) endPeriod(nowMillis);
  }

  private void endPeriod(long nowMillis) {
    double millis = nowMillis - periodStartMillis;
    if (!troubled) {
      Doubles.rotate(calmPerMillis, 1);
      calmPerMillis[0] = periodWeight / millis;
      double keptUp = Doubles.min(calmPerMillis);
      weightPerMillis = Math.max(keptUp, weightPerMillis * Math.exp(-millis / MEMORY_MILLIS));
    }
    periodStartMillis = nowMillis;
    periodWeight = 0;
    troubled = false;
  }
}

package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.base.Loop;

/**
 * Whether heavy and light tenants compete for one node, as a gateway or as a leader. Only then does
 * anyone gain from pacing the heavy ones. Safe for any thread: its fields are written a few times a
 * second, and a race costs at most one round's news.
 */
final class Contention {
  /** A node this busy has work waiting. */
  static final int SATURATED_PERCENT = 90;

  private static final long ROUND_MILLIS = 100;

  /** For so many rounds after its last call, a light tenant is taken to be there still. */
  private static final int REMEMBERED_ROUNDS = 20;

  /** The first heavy tenant of this round, or 0. On another router it may look light. */
  private volatile long heavyAccount;

  private volatile boolean sawLight;
  private volatile int loadPercent;
  private volatile int roundsLeft;
  private boolean isRunning;

  boolean isContended() {
    return roundsLeft > 0;
  }

  /** It is kept up only while there is a heavy tenant. */
  int loadPercent() {
    return loadPercent;
  }

  /** Leave out long polls of light tenants, since idle workers make them. */
  void note(long account, boolean isHeavy, Loop loop) {
    long heavy = heavyAccount;
    if (isHeavy) {
      if (heavy == 0) noteHeavy(account, loop);
    } else if (heavy != 0 && account != heavy && !sawLight) {
      sawLight = true;
    }
  }

  private synchronized void noteHeavy(long account, Loop loop) {
    heavyAccount = account;
    if (!isRunning) loop.schedule(ROUND_MILLIS, () -> endRound(loop));
    isRunning = true;
  }

  private synchronized void endRound(Loop loop) {
    roundsLeft = sawLight ? REMEMBERED_ROUNDS : Math.max(0, roundsLeft - 1);
    isRunning = heavyAccount != 0 || roundsLeft > 0;
    loadPercent = isRunning ? Math.clamp(Math.round(100 * loop.load()), 0, 100) : 0;
    sawLight = false;
    heavyAccount = 0;
    if (isRunning) loop.schedule(ROUND_MILLIS, () -> endRound(loop));
  }
}

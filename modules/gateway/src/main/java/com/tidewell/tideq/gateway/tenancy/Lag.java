package com.tidewell.tideq.gateway.tenancy;

import com.tidewell.tideq.base.Loop;

/**
 * How late a loop runs its timers, which is about half the length of its turns. A slow disk or link
 * leaves that alone, so a delay that it explains is a queue.
 */
final class Lag {
  private static final long GAP_MILLIS = 8;

  /** A call waits for some four turns of a loop, and the estimate is rough. */
  private static final int LAGS_IN_A_CALL = 12;

  private final Loop loop;
  private final Delays lags = new Delays();
  private long untilMillis;
  private boolean ticking;

  Lag(Loop loop) {
    this.loop = loop;
  }

  boolean explains(double delayMillis) {
    return lags.count() > 0 && LAGS_IN_A_CALL * (lags.quantileMillis(0.5) - 1) >= delayMillis;
  }

  /** Starts afresh. It measures only when asked to, so an idle loop sleeps on. */
  void measureUntil(long millis) {
    lags.clear();
    untilMillis = millis;
    if (!ticking) tick();
  }

  private void tick() {
    long dueMillis = loop.nowMillis() + GAP_MILLIS;
    ticking = dueMillis <= untilMillis;
    if (!ticking) return;
    loop.schedule(
        GAP_MILLIS,
        () -> {
          lags.add(loop.nowMillis() - dueMillis);
          tick();
        });
  }
}

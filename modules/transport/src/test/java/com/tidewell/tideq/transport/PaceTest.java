package com.tidewell.tideq.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PaceTest {
  private static final long SHORT_TURN_NANOS = 100_000;

  private long cpuNanos;
  private long nowNanos;
  private final Pace pace = new Pace(() -> cpuNanos, nowNanos);

  private long pauseAfterASecondAt(double share, long turnNanos) {
    long pauseNanos = 0;
    for (int window = 0; window < 10; window++) {
      nowNanos += Pace.WINDOW_NANOS;
      cpuNanos += (long) (share * Pace.WINDOW_NANOS);
      pauseNanos = pace.pauseNanos(nowNanos - turnNanos, nowNanos);
    }
    return pauseNanos;
  }

  @Test
  void aLoopPausesOnlyWhileItIsBusy() {
    assertThat(pauseAfterASecondAt(0.3, SHORT_TURN_NANOS)).isZero();
    assertThat(pauseAfterASecondAt(0.9, SHORT_TURN_NANOS)).isBetween(490_000L, 500_000L);
    assertThat(pauseAfterASecondAt(0.3, SHORT_TURN_NANOS)).isZero();
  }

  @Test
  void aSaturatedLoopWithLongTurnsLosesNoTime() {
    assertThat(pauseAfterASecondAt(1, Pace.LONGEST_TURN_NANOS)).isZero();
  }
}

package com.tidewell.tideq.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LingerTest {
  private static final int TURNS_PER_CALL = 7;

  private final Linger linger = new Linger();

  @Test
  void aNearlyIdleNodeNeverWaits() {
    assertThat(settle(0.15, 1)).isEqualTo(1);
  }

  @Test
  void aBusyNodeSpendsOnlyTheLatencyThatIsLeft() {
    assertThat(settle(2, 1)).isBetween(8.0, 12.0);
    double fullLoad = linger.fullLoad();

    assertThat(settle(2, 7)).isBetween(8.0, 12.0);
    assertThat(settle(2, 20)).isLessThan(22.5);
    assertThat(linger.fullLoad()).isLessThan(fullLoad);
  }

  /** Gives the latency of calls that would take that long with no lingering. */
  private double settle(double cores, double ownMillis) {
    double millis = ownMillis;
    for (int step = 0; step < 200; step++) {
      linger.follow(cores, millis, 50);
      millis = ownMillis + TURNS_PER_CALL * linger.turnMicros() / 1000.0;
    }
    return millis;
  }
}

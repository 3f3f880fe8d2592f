package com.tidewell.tideq.base;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FairShareTest {
  private static final long LIMIT = 1_000_000;

  private long used;

  private long takeAllThatIsAllowed() {
    long held = 0;
    while (FairShare.admits(held + 1, used + held + 1, LIMIT)) held++;
    used += held;
    return held;
  }

  @Test
  void loneHolderGetsMostButNotAll() {
    assertThat(takeAllThatIsAllowed()).isBetween(770_000L, 790_000L);
  }

  @Test
  void tenGreedyHoldersInTurnLeaveRoomForAnother() {
    for (int i = 0; i < 10; i++) assertThat(takeAllThatIsAllowed()).isPositive();

    assertThat(LIMIT - used).isBetween(9_000L, 9_500L);
    assertThat(takeAllThatIsAllowed()).isGreaterThan(500);
  }

  @Test
  void nobodyIsAdmittedBeyondTheLimit() {
    assertThat(FairShare.admits(1, 3 * LIMIT, LIMIT)).isFalse();
  }
}

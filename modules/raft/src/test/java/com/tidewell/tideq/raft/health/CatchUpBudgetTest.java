package com.tidewell.tideq.raft.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CatchUpBudgetTest {
  private final CatchUpBudget budget = new CatchUpBudget(100);
  private long now;
  private boolean isSwamped;

  /** Returns how many entries a sender that takes all it may has sent. */
  private long give(int millis, long lateMillis) {
    long entries = 0;
    for (long end = now + millis; now < end; ) {
      for (; budget.restMillis(now) == 0; entries += 100) budget.spend(100, 0, now);
      if (++now % 100 != 0) continue;
      budget.tick(lateMillis);
      if (isSwamped) budget.seekRelief();
    }
    return entries;
  }

  @Test
  void itStartsSlowlyAndOpensWhileTheLoopIsOnTime() {
    assertThat(give(500, 0)).isLessThan(2_000);
    give(3_000, 0);

    assertThat(give(500, 0)).isGreaterThan(100_000);
  }

  @Test
  void lateLoopSoonGivesOnlyTheLeast() {
    give(4_000, 0);
    give(1_000, 20);

    assertThat(give(1_000, 20)).isBetween(1_800L, 2_200L);
  }

  @Test
  void swampedNodeGivesFarMoreToAReturnButNotToARebuild() {
    isSwamped = true;
    assertThat(give(10_000, 20)).isBetween(190_000L, 210_000L);
    give(21_000, 20);

    assertThat(give(1_000, 20)).isBetween(1_800L, 2_200L);
  }

  @Test
  void nextCatchUpStartsSlowlyAgain() {
    give(4_000, 0);
    for (int tick = 0; tick < 20; tick++) budget.tick(0);
    now += 2_000;

    assertThat(give(500, 0)).isLessThan(2_000);
  }
}

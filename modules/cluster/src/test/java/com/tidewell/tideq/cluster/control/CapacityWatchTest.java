package com.tidewell.tideq.cluster.control;

import static com.tidewell.tideq.cluster.control.CapacityWatch.Standing.EJECTED;
import static com.tidewell.tideq.cluster.control.CapacityWatch.Standing.LAGGING;
import static com.tidewell.tideq.cluster.control.CapacityWatch.Standing.STRAINED;
import static com.tidewell.tideq.cluster.control.CapacityWatch.Standing.WELL;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.cluster.control.CapacityWatch.Standing;
import com.tidewell.tideq.cluster.placement.Capacities;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CapacityWatchTest {
  private final CapacityWatch watch = new CapacityWatch();
  private final Map<Integer, Integer> percents = new HashMap<>();
  private final Capacities capacities = new Capacities(percents);
  private long now;

  /** Returns the capacity after so many seconds of surveys. */
  @CanIgnoreReturnValue
  private int after(int seconds, Standing standing) {
    for (long end = now + 1000L * seconds; now < end; now += 2_000)
      percents.putAll(watch.review(Set.of(1), _ -> standing, capacities, now));
    return capacities.of(1);
  }

  @Test
  void oneSurveyOrOneEjectionCutsNothing() {
    after(2, STRAINED);
    after(2, WELL);
    after(2, STRAINED);
    after(600, EJECTED);
    after(302, WELL);
    assertThat(after(10, EJECTED)).isEqualTo(100);
  }

  @Test
  void lagCutsOnlyIfItLasts() {
    for (int round = 0; round < 10; round++) {
      after(20, LAGGING);
      after(20, WELL);
    }
    assertThat(after(28, LAGGING)).isEqualTo(100);
    assertThat(after(4, LAGGING)).isEqualTo(60);
    assertThat(after(30, LAGGING)).isEqualTo(36);
  }

  @Test
  void cutsInARowAreTakenBackOneByOne() {
    after(20, STRAINED);
    assertThat(after(310, WELL)).isEqualTo(60);
    assertThat(after(300, WELL)).isEqualTo(100);
  }

  @Test
  void aSecondEjectionCutsOnce() {
    after(6, EJECTED);
    after(20, WELL);
    assertThat(after(60, EJECTED)).isEqualTo(60);
  }

  @Test
  void eachCutIsGivenTimeToWorkAndSomeCapacityIsLeft() {
    assertThat(after(10, STRAINED)).isEqualTo(60);
    assertThat(after(10, STRAINED)).isEqualTo(36);
    assertThat(after(100, STRAINED)).isEqualTo(20);
  }

  @Test
  void aCutIsTakenBackLaterAfterEachRelapse() {
    after(4, STRAINED);
    assertThat(after(290, WELL)).isEqualTo(60);
    assertThat(after(20, WELL)).isEqualTo(100);

    after(4, STRAINED);
    assertThat(after(590, WELL)).isEqualTo(60);
    assertThat(after(20, WELL)).isEqualTo(100);
  }

  @Test
  void aNewLeaderOfTheCatalogWaitsBeforeItTakesACutBack() {
    percents.put(1, 60);
    assertThat(after(290, WELL)).isEqualTo(60);
    assertThat(after(20, WELL)).isEqualTo(100);
  }
}

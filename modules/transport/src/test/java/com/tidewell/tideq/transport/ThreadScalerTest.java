package com.tidewell.tideq.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs the scaler against a model in which every thread in use adds a cost of its own. */
class ThreadScalerTest {
  private static final int THREADS = 8;
  private static final long STEP_MILLIS = 50;
  private static final double COST_OF_A_THREAD = 0.1;

  private final ThreadScaler scaler = new ThreadScaler(THREADS);
  private final RandomGenerator random = new SplittableRandom(1);
  private double fullLoad = 0.8;
  private int changes;

  @Test
  void underAnySteadyLoadItSettlesOnFewThreadsThatAreNotFull() {
    for (double cores = 0.05; cores < 5; cores += 0.07) {
      run(cores, 60_000);
      changes = 0;
      run(cores, 60_000);

      assertThat(changes).as("changes at %s cores", cores).isLessThanOrEqualTo(1);
      assertThat(cores / scaler.inUse() + COST_OF_A_THREAD).isLessThan(0.85);
      assertThat(scaler.inUse()).isLessThanOrEqualTo((int) Math.ceil(cores / 0.6));
    }
  }

  @Test
  void aBurstGetsEveryThreadWithinHalfASecondAndGivesThemBack() {
    run(0.05, 10_000);
    assertThat(scaler.inUse()).isEqualTo(1);

    run(20, 500);
    assertThat(scaler.inUse()).isEqualTo(THREADS);

    run(0.05, 30_000);
    assertThat(scaler.inUse()).isEqualTo(1);
  }

  @Test
  void oneLongTurnAddsNoThread() {
    run(0.3, 10_000);

    run(20, STEP_MILLIS);
    run(0.3, 1_000);

    assertThat(scaler.inUse()).isEqualTo(1);
  }

  @Test
  void aPauseOfTheProcessTakesNoThreadAway() {
    run(2, 30_000);
    int before = scaler.inUse();

    scaler.review(new double[THREADS], fullLoad, 20_000);

    assertThat(scaler.inUse()).isEqualTo(before);
  }

  @Test
  void aDipAtTheEndOfACalmLeavesEnoughThreadsForAllOfIt() {
    run(2, 1_200);

    while (changes == 0) run(0.05, STEP_MILLIS);

    assertThat(scaler.inUse()).isEqualTo(4);
  }

  @Test
  void burstsThatKeepComingKeepTheirThreads() {
    for (int burst = 0; burst < 20; burst++) {
      if (burst == 10) changes = 0;
      run(2, 1_000);
      run(0.05, 6_000);
    }

    assertThat(changes).isZero();
  }

  @Test
  void aHotLoopGetsAThreadToItselfAndHelpWithItsSending() {
    run(0.05, 10_000);

    for (int step = 0; step < 200; step++) {
      double[] loads = new double[THREADS];
      loads[5 % scaler.inUse()] = 1;
      scaler.review(loads, fullLoad, STEP_MILLIS);
    }

    assertThat(
            IntStream.range(0, THREADS).filter(loop -> loop % scaler.inUse() == 5 % scaler.inUse()))
        .containsExactly(5);
    assertThat(scaler.overworked()).isEqualTo(5 % scaler.inUse());
  }

  @Test
  void inHasteItKeepsMoreThreadsAndGivesThemBackAfterwards() {
    run(1.75, 60_000);
    assertThat(scaler.inUse()).isEqualTo(3);

    fullLoad = 0.65;
    run(1.75, 60_000);
    assertThat(scaler.inUse()).isEqualTo(4);

    fullLoad = 0.8;
    run(1.7, 60_000);
    assertThat(scaler.inUse()).isEqualTo(3);
  }

  private void run(double cores, long millis) {
    for (long passed = 0; passed < millis; passed += STEP_MILLIS) {
      int before = scaler.inUse();
      double[] loads = new double[THREADS];
      for (int i = 0; i < before; i++) {
        loads[i] = Math.min(1, (cores / before + COST_OF_A_THREAD) * random.nextDouble(0.92, 1.08));
      }
      scaler.review(loads, fullLoad, STEP_MILLIS);
      if (scaler.inUse() != before) changes++;
    }
  }
}

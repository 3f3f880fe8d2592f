package com.tidewell.tideq.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class GaugeTest {
  private final Gauge gauge = new Gauge();
  private int value = 100;

  /** Returns how often the value changed. */
  private int feed(int samples, IntUnaryOperator sample) {
    int changes = 0;
    for (int i = 0; i < samples; i++) {
      int next = gauge.next(value, sample.applyAsInt(i));
      if (next != value) changes++;
      value = next;
    }
    return changes;
  }

  @Test
  void stepIsFollowedInOneChangeThoughItsFirstSampleSpansIt() {
    assertThat(feed(100, i -> i == 0 ? 150 : 300)).isEqualTo(1);
    assertThat(value).isEqualTo(300);
  }

  @Test
  void noiseAndShortBurstsChangeNothing() {
    var random = new SplittableRandom(1);
    assertThat(feed(10_000, _ -> (int) random.nextGaussian(100, 5))).isZero();
    assertThat(feed(1_000, i -> i % 10 < Gauge.LEAST_PATIENCE - 1 ? 900 : 100)).isZero();
  }

  @Test
  void loadThatSwingsEveryMinuteIsSoonIgnored() {
    int samplesAnHour = 900;
    int changes = feed(samplesAnHour, i -> i / 15 % 2 == 0 ? 300 : 100);
    System.out.println(changes + " changes for 60 swings");
    assertThat(changes).isLessThan(10);
  }

  @Test
  void patienceReturnsOnceTheSwingsHaveEnded() {
    assertThat(feed(900, i -> i / 15 % 2 == 0 ? 300 : 100)).isPositive();
    assertThat(feed(2_000, _ -> value)).isZero();
    assertThat(feed(Gauge.LEAST_PATIENCE, _ -> 700)).isEqualTo(1);
  }
}

package com.tidewell.tideq.gateway.actions.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.metrics.Period;
import com.tidewell.tideq.api.metrics.Sample;
import com.tidewell.tideq.wide.History;
import java.util.List;
import org.junit.jupiter.api.Test;

class WindowTest {
  /** Four merged minutes, one that a failover has split, one with no leader, and one more. */
  private static final List<Sample> HISTORY =
      List.of(sample(1, 241, 10), sample(241, 260, 3), sample(262, 301, 4), sample(361, 375, 5));

  @Test
  void aCountIsSpreadOverItsMinutesAndAMinuteWithNoSampleHasNoPoint() {
    assertThat(read(new Window(0, 600), Metric.SENT, 60, "Sum"))
        .containsExactly("0: 2.5", "60: 2.5", "120: 2.5", "180: 2.5", "240: 7.0", "360: 5.0");
  }

  @Test
  void periodsBeginWithTheWindowWhichLeavesOutItsEnd() {
    assertThat(read(new Window(60, 360), Metric.SENT, 120, "Sum"))
        .containsExactly("60: 5.0", "180: 9.5");
  }

  @Test
  void aLevelHoldsInEachOfItsMinutes() {
    var window = new Window(0, 600);

    assertThat(
            List.of("Average", "Minimum", "Maximum", "SampleCount", "p0", "p33", "p34", "p100")
                .stream()
                .flatMap(name -> read(window, Metric.VISIBLE, 600, name).stream()))
        .containsExactly(
            "0: " + 49.0 / 6,
            "0: 4.0",
            "0: 10.0",
            "0: 6.0",
            "0: 4.0",
            "0: 5.0",
            "0: 10.0",
            "0: 10.0");
  }

  @Test
  void aWideQueuesCountIsThatOfItsPartsThoughOneHasJustFailedOver() {
    var steady = new Reply.Samples(List.of(sample(0, 60, 100)));
    var newlyLed = new Reply.Samples(List.of(sample(50, 60, 20)));

    for (var parts : List.of(List.of(steady, newlyLed), List.of(newlyLed, steady))) {
      for (var metric : List.of(Metric.SENT, Metric.VISIBLE))
        assertThat(read(History.of(parts), new Window(0, 600), metric, 60, "Sum"))
            .containsExactly("0: 120.0");
    }
  }

  private static List<String> read(Window window, Metric metric, int period, String statistic) {
    return read(History.of(List.of(new Reply.Samples(HISTORY))), window, metric, period, statistic);
  }

  private static List<String> read(
      History history, Window window, Metric metric, int period, String statistic) {
    return window.points(history, metric, period).stream()
        .map(point -> point.seconds() + ": " + Statistic.named(statistic, "Stat").of(point))
        .toList();
  }

  private static Sample sample(long startSeconds, long endSeconds, long value) {
    return new Sample(
        new Period(1000 * startSeconds, 1000 * endSeconds, 1), value, 0, 0, value, 0, 0, 0);
  }
}

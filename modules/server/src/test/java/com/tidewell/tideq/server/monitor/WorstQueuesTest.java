package com.tidewell.tideq.server.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.metrics.Figures;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorstQueuesTest {
  private final WorstQueues worst = new WorstQueues(0);

  @Test
  void eachMeasureNamesItsOwnWorstAndAQueueWithoutTroubleIsLeftOut() {
    var deep = new Figures(1, 0, 900, 0, 0, 10, 0, 0, 0, 0, 0, 0, 0);
    var old = new Figures(2, 0, 1, 0, 0, 900, 0, 0, 0, 0, 0, 0, 0);
    var middling = new Figures(3, 0, 5, 0, 0, 50, 0, 0, 0, 0, 0, 0, 0);
    var all = List.of(deep, old, middling, lapsing(4, 1), lapsing(5, 0));

    assertThat(worst.among(all, 1)).containsExactlyInAnyOrder(deep, old, lapsing(4, 1));
  }

  @Test
  void leasesThatLapseNowOutrankManyMoreThatLapsedLongAgo() {
    var cured = lapsing(1, 1_000_000);
    worst.observe(List.of(cured), 0);
    var all = List.of(cured, lapsing(2, 3));
    worst.observe(all, WorstQueues.WINDOW.toNanos());

    assertThat(worst.among(all, 1)).containsExactly(lapsing(2, 3));
    assertThat(worst.among(all, 2)).as("while there is room").contains(cured);
  }

  private static Figures lapsing(long subject, long leases) {
    return new Figures(subject, 0, 0, 0, 0, 0, 0, leases, 0, 0, 0, 0, 0);
  }
}

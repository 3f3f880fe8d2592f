package com.tidewell.tideq.cluster.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.cluster.TestCluster;
import org.junit.jupiter.api.Test;

/** The clock of node 3 is a day ahead. */
class DateTest {
  private final TestCluster cluster = new TestCluster(1, 3, 1);

  DateTest() {
    cluster.simulation.runFor(5_000);
    cluster.setWallClockBy(3, 86_400_000);
    cluster.simulation.runFor(5_000);
  }

  @Test
  void aQuickRestartGivesItNoSecondVote() {
    cluster.kill(1);
    cluster.simulation.runFor(5_000);

    for (int i = 0; i < 3; i++) {
      cluster.kill(3);
      cluster.start(3);
      cluster.simulation.runFor(10_000);
    }

    var loop = cluster.node(2).backend(0).loop();
    assertThat(loop.wallMillis()).isEqualTo(loop.machineWallMillis());
  }

  @Test
  void itDatesItsStartByTheOthers() {
    cluster.kill(3);
    cluster.start(3);
    cluster.simulation.runFor(10_000);

    long nowSeconds = cluster.node(1).backend(0).loop().wallMillis() / 1000;
    assertThat(cluster.node(3).backend(0).tenants().unseenRevocationSeconds())
        .isBetween(nowSeconds - 12, nowSeconds - 8);
  }
}

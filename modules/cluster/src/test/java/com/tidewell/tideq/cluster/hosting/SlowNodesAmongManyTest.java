package com.tidewell.tideq.cluster.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.Traffic;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Among many virtual machines one or two are nearly always slow. */
class SlowNodesAmongManyTest {
  private static final int NODES = 15;

  private final TestCluster cluster =
      new TestCluster(
          3,
          4 * NODES,
          NODES,
          IntStream.rangeClosed(1, NODES)
              .mapToObj(id -> TestCluster.founder(id, "zone" + id % 3))
              .toList());

  @Test
  void aSecondSlowNodeGivesUpItsLeadsThoughAPartnerHasAlready() {
    var traffic = new Traffic(cluster);
    cluster.simulation.runFor(10_000);
    delayLinks(1);
    cluster.eventually(5_000, () -> cluster.isSlow(1));

    delayLinks(2);

    cluster.eventually(5_000, () -> cluster.isSlow(2));
    cluster.simulation.runFor(3_000);
    assertThat(cluster.running().stream().filter(cluster::isSlow)).containsExactly(1, 2);
    traffic.stopAndCheck();
    assertThat(traffic.failed()).isZero();
  }

  private void delayLinks(int id) {
    for (int other = 1; other <= NODES; other++) {
      cluster.network.delay(id, other, 40);
      cluster.network.delay(other, id, 40);
    }
  }
}

package com.tidewell.tideq.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.Traffic;
import com.tidewell.tideq.cluster.placement.Capacities;
import com.tidewell.tideq.cluster.placement.Groups;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CapacityTest {
  private static final int SHARDS = 12;

  private final TestCluster cluster = new TestCluster(3, 3, SHARDS);

  @Test
  void aCutIsTakenBackByTheCatalogsNextLeader() {
    var traffic = new Traffic(cluster);

    lagFor(45);
    traffic.stopAndCheck();
    assertThat(capacities().percents()).containsOnlyKeys(1);
    assertThat(shardsOfTheFirst()).isLessThan(4);

    int leader = cluster.leader(Groups.CATALOG_SHARD);
    cluster.kill(leader);
    cluster.simulation.runFor(2_000);
    cluster.start(leader);
    cluster.simulation.runFor(330_000);

    assertThat(capacities()).isEqualTo(Capacities.ALL_FULL);
    assertThat(shardsOfTheFirst()).isEqualTo(4);
  }

  private void lagFor(int seconds) {
    for (int step = 0; step < 10 * seconds; step++) {
      cluster.network.delayBulkFrom(1, step % 5 == 0 ? 0 : 8);
      cluster.simulation.runFor(100);
    }
    cluster.network.delayBulkFrom(1, 0);
  }

  private Capacities capacities() {
    return cluster.node(2).catalog().topology().capacities();
  }

  private long shardsOfTheFirst() {
    return IntStream.range(0, SHARDS).filter(shard -> cluster.leader(shard) == 1).count();
  }
}

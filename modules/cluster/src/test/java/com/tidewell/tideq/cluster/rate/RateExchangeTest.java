package com.tidewell.tideq.cluster.rate;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

class RateExchangeTest {
  private static final int QUOTA = 100;

  @Test
  void aQuotaHoldsForTheClusterThroughTheLossOfTheArbiterAndOfTheCatalog() {
    var cluster = new TestCluster(1, 9, 3);
    var _ = flood(cluster, cluster.running(), 3);
    assertThat(flood(cluster, cluster.running(), 5)).isBetween(0.8, 1.2);

    cluster.kill(1);
    assertThat(flood(cluster, cluster.running(), 5)).isBetween(0.8, 1.2);
    cluster.hosts(Groups.CATALOG_SHARD).stream()
        .filter(cluster.running()::contains)
        .forEach(cluster::kill);
    var _ = flood(cluster, cluster.running(), 3);

    assertThat(flood(cluster, cluster.running(), 5)).isBetween(0.8, 1.2);
    var last = List.of(cluster.running().getLast());
    var _ = flood(cluster, last, 5);
    assertThat(flood(cluster, last, 5)).isBetween(0.8, 1.2);
  }

  @Test
  void eachSideOfAPartitionGetsTheQuotaAndTheyShareItAgainAfterwards() {
    var cluster = new TestCluster(1, 5, 3);
    var _ = flood(cluster, cluster.running(), 3);

    cluster.network.isolate(1);
    var _ = flood(cluster, cluster.running(), 10);
    assertThat(flood(cluster, cluster.running(), 5)).isBetween(1.6, 2.4);

    cluster.network.heal();
    var _ = flood(cluster, cluster.running(), 5);
    assertThat(flood(cluster, cluster.running(), 5)).isBetween(0.8, 1.2);
  }

  @Test
  @KnownBug("One cut link between nodes can double a tenant's quotas")
  void aQuotaHoldsThoughOneNodeCannotReachTheArbiter() {
    var cluster = new TestCluster(1, 5, 3);
    cluster.network.cut(4, 1);
    var _ = flood(cluster, cluster.running(), 10);

    assertThat(flood(cluster, cluster.running(), 5)).isLessThan(1.2);
  }

  /** Asks each node for twice the quota, and gives what all let through, in quotas. */
  private static double flood(TestCluster cluster, List<Integer> nodes, int seconds) {
    int admitted = 0;
    for (int call = 0; call < 2 * QUOTA * seconds; call++) {
      for (int id : nodes) {
        var backend = cluster.node(id).backend(0);
        var bucket = backend.rates().requestsOf(ACCOUNT);
        if (!bucket.admits(QUOTA, backend.loop().nowMillis())) continue;
        var _ = bucket.spend(1, QUOTA, backend.loop().nowMillis());
        admitted++;
      }
      cluster.simulation.runFor(1000 / (2 * QUOTA));
    }
    return (double) admitted / QUOTA / seconds;
  }
}

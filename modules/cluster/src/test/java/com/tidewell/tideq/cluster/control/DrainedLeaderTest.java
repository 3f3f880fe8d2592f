package com.tidewell.tideq.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class DrainedLeaderTest {
  static IntStream lags() {
    return IntStream.range(0, 20).map(i -> 1_000 + 17 * i);
  }

  /** Calls that it held would wait for a stream that no longer tells it anything. */
  @ParameterizedTest
  @MethodSource("lags")
  void passesItsLeadOnBeforeItsVoteIsExchangedThoughItHearsLate(int lagMillis) {
    var cluster = new TestCluster(lagMillis, 4, 1);
    var _ = cluster.queueOnEachShard(1);
    cluster.simulation.runFor(5_000);
    int drained = cluster.leader(0);
    var catalog = cluster.node(drained).replicas().get(Groups.CATALOG);
    cluster.node(drained).backend(0).loop().execute(() -> catalog.transferLeadership(2));
    cluster.simulation.runUntil(() -> catalog.leader() == 2);
    var stream = cluster.node(drained).replicas().get(Groups.stream(0));
    var _ = cluster.begin(2, node -> node.admin().setDraining(drained, true));
    cluster.simulation.runUntil(() -> stream.status().members().size() == 4);

    cluster.starve(drained, Groups.CATALOG);
    cluster.simulation.afterMillis(lagMillis, cluster::feedAll);
    cluster.simulation.runUntil(
        60_000, () -> !stream.isLeader() || stream.status().electorates().size() > 1);

    assertThat(stream.status().electorates()).hasSize(1);
  }
}

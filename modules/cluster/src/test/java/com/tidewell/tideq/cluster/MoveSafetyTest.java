package com.tidewell.tideq.cluster;

import static com.tidewell.tideq.cluster.TestCluster.founder;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A move must leave a shard no weaker at any moment than it was before. */
class MoveSafetyTest {
  @ParameterizedTest
  @CsvSource({"0,0", "0,1", "0,50", "1,0", "1,1", "1,50", "2,0", "2,1", "2,50"})
  void aZoneIsLostJustAsAReplicaMovesWithinIt(int group, long delayMillis) {
    var cluster =
        new TestCluster(51, 1, List.of(founder(1, "a"), founder(2, "b"), founder(3, "c")));
    var queue = cluster.create(1, "orders");
    cluster.send(1, queue, "before");
    cluster.join(1, 4, "c");
    var _ = cluster.begin(1, node -> node.admin().setDraining(3, true));
    cluster.simulation.runUntil(() -> hasVote(cluster, group, 4));
    cluster.simulation.runFor(delayMillis);

    cluster.kill(3, 4);

    cluster.create(1, "later");
    cluster.send(2, queue, "after");
    assertThat(cluster.drain(1, queue)).containsExactly("before", "after");
  }

  private static boolean hasVote(TestCluster cluster, int group, int node) {
    return cluster.leaders(group).stream()
        .flatMap(leader -> cluster.node(leader).replicas().get(group).status().members().stream())
        .anyMatch(member -> member.node() == node && member.voter());
  }
}

package com.tidewell.tideq.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.cluster.placement.Groups;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The catalog is on 1, 2 and 3, and shard 1 is on 1, 4 and 5, of which 4 and 5 are named as gone.
 */
class GoneNodesTest {
  private static final int SHARD = 1;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void theyServeNothingThoughTheSurvivorDiedBeforeItCouldTellAnyone(long seed) {
    var cluster = new TestCluster(seed, 5, 2);
    var old = cluster.queueOnEachShard(1).get(SHARD);
    cluster.send(2, old, "before");
    cluster.simulation.runFor(500);
    cluster.kill(4, 5);
    cluster.simulation.runFor(3_000);
    List<Integer> survivors = cluster.on(2, node -> node.admin().acceptLoss(SHARD, Set.of(4, 5)));
    assertThat(survivors).containsExactly(1);
    var replicas = Groups.of(SHARD).stream().map(cluster.node(1).replicas()::get).toList();
    cluster.simulation.runUntil(() -> replicas.stream().allMatch(replica -> replica.era() > 0));

    cluster.kill(1);
    cluster.start(4, 5);
    cluster.simulation.runFor(10_000);

    assertThat(cluster.leaders(Groups.stream(SHARD))).isEmpty();
    assertThat(cluster.leaders(Groups.state(SHARD))).isEmpty();
    cluster.start(1);
    cluster.awaitReady();
    cluster.eventually(60_000, () -> !cluster.lookUp(2, old.name()).parts().equals(old.parts()));
    assertThat(cluster.drain(4, cluster.lookUp(2, old.name()))).containsExactly("before");
  }
}

package com.tidewell.tideq.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 4 is taking the place of node 1 when nodes 2 and 3 are lost for good. */
class LeavingSurvivorTest {
  private static final int SHARD = 0;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void drainedNodesAreReplacedBeforeTheyCountAsDead(long seed) {
    var cluster = new TestCluster(seed, 3, 1);
    cluster.send(1, cluster.create(1, "orders"), "before");
    cluster.join(1, 4, "");
    cluster.starve(4, Groups.stream(SHARD));
    cluster.starve(4, Groups.state(Admin.CATALOG));
    cluster.on(1, node -> node.admin().setDraining(1, true));
    cluster.eventually(30_000, () -> cluster.status(1).shards().getFirst().joining() == 4);
    cluster.kill(2, 3, 4);
    cluster.feedAll();
    cluster.simulation.runFor(3_000);
    cluster.on(1, node -> node.admin().acceptLoss(Admin.CATALOG, Set.of(2, 3, 4)));
    long deadMillis = cluster.simulation.nowMillis() + TestCluster.REPLACE_AFTER_MILLIS;
    cluster.simulation.runFor(2_000);
    cluster.on(1, node -> node.admin().acceptLoss(SHARD, Set.of(2, 3, 4)));
    cluster.start(4);
    cluster.eventually(10_000, () -> cluster.status(1).shards().getFirst().joining() == 0);
    assertThat(voters(cluster, Groups.stream(SHARD))).containsExactly(1);

    for (int lost : List.of(2, 3)) {
      cluster.join(1, lost + 3, "");
      cluster.on(1, node -> node.admin().setDraining(lost, true));
    }

    var groups = List.of(Groups.state(Admin.CATALOG), Groups.stream(SHARD), Groups.state(SHARD));
    cluster.eventually(
        deadMillis - cluster.simulation.nowMillis(),
        () -> groups.stream().allMatch(group -> voters(cluster, group).equals(List.of(4, 5, 6))));
    cluster.kill(1);
    cluster.simulation.runFor(20_000);
    assertThat(cluster.drain(5, cluster.lookUp(5, "orders"))).containsExactly("before");
  }

  private static List<Integer> voters(TestCluster cluster, int group) {
    return cluster.leaders(group).stream()
        .flatMap(leader -> cluster.node(leader).replicas().get(group).status().members().stream())
        .filter(member -> member.voter())
        .map(member -> member.node())
        .sorted()
        .toList();
  }
}

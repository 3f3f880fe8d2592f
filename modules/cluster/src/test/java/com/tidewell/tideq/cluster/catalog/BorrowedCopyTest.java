package com.tidewell.tideq.cluster.catalog;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class BorrowedCopyTest {
  @Test
  void aNodeThatReachesOnlyAQueuesLeaderGetsTheNewRouteFromIt() {
    var cluster = new TestCluster(1, 6, 2);
    var queues = cluster.queueOnEachShard(1);
    cluster.simulation.runFor(15_000);
    var catalog = cluster.hosts(Admin.CATALOG);
    var queue =
        queues.stream()
            .filter(each -> !catalog.contains(cluster.leader(TestCluster.shardOf(each))))
            .findFirst()
            .orElseThrow();
    var own = cluster.hosts(TestCluster.shardOf(queue));
    int gateway =
        cluster.running().stream().filter(id -> !own.contains(id)).findFirst().orElseThrow();
    int leader = cluster.leader(TestCluster.shardOf(queue));
    for (int id : cluster.running()) {
      if (id == leader) continue;
      cluster.network.cut(gateway, id);
      cluster.network.cut(id, gateway);
    }
    cluster.simulation.runFor(3_000);
    var changed =
        cluster.on(
            leader,
            node -> node.directory().update(ACCOUNT, queue.name(), _ -> TestCluster.settings(77)));

    var refusal = cluster.refusal(cluster.call(gateway, queue, cluster.sendOf("job")));

    assertThat(refusal).isEqualTo(Refusal.STALE_ROUTE);
    assertThat(cluster.lookUp(gateway, queue.name()).version()).isEqualTo(changed.version());
  }

  @Test
  void anOldCopyIsNotTakenThoughWipedNodesHaveBorrowedIt() {
    var cluster = new TestCluster(1, 6, 2);
    cluster.network.isolate(3);
    var queue = cluster.create(1, "jobs");
    cluster.simulation.runFor(1_000);
    cluster.kill(1, 2, 4, 5, 6);
    cluster.wipe(1);
    cluster.wipe(2);
    cluster.simulation.runFor(3_000);
    cluster.network.heal();
    cluster.start(1, 2);
    cluster.simulation.runFor(22_000);

    assertThatThrownBy(
            () -> cluster.on(3, node -> node.admin().acceptLoss(Admin.CATALOG, Set.of())))
        .hasMessageContaining("[4, 5, 6]");

    cluster.start(4, 5);
    cluster.on(3, node -> node.admin().acceptLoss(Admin.CATALOG, Set.of(6)));
    assertThat(cluster.<List<Queue>>on(3, node -> node.directory().list(ACCOUNT, "", "", 10)))
        .containsExactly(queue);
  }
}

package com.tidewell.tideq.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A queue hears that a message had moved on only long after the message has come again. */
class LateRecallTest extends LostShardScenario {
  @Test
  void messageGoesOnThoughTheInboxHasForgottenItsArrival() {
    cluster = new TestCluster(71, 3, 4);
    var names = cluster.queueOnEachShard(1).stream().map(each -> each.name()).toList();
    var jobs = send(names.getFirst(), 20);
    starveNodeOne(
        Groups.stream(0), Groups.stream(1), Groups.state(1), Groups.stream(2), Groups.stream(3));
    for (int i = 1; i < names.size(); i++) {
      startRedrive(names.get(i - 1), names.get(i), 0);
      awaitVisible(names.get(i), 20);
      cluster.simulation.runFor(300);
    }

    cluster.wipe(2);
    cluster.wipe(3);
    cluster.feedAll();
    cluster.start(2, 3);
    cluster.simulation.runFor(15_000);
    for (int shard : new int[] {Groups.CATALOG_SHARD, 0, 1, 2, 3}) {
      cluster.simulation.runFor(480_000);
      cluster.on(1, node -> node.admin().acceptLoss(shard, Set.of()));
    }
    cluster.simulation.runFor(60_000);

    assertThat(cluster.drain(2, queue(names.get(1)))).isEmpty();
    cluster.simulation.runFor(5_000);
    assertThat(cluster.drain(2, queue(names.getLast()))).isEqualTo(jobs);
  }
}

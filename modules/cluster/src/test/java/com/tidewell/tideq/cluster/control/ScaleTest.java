package com.tidewell.tideq.cluster.control;

import static com.tidewell.tideq.cluster.TestCluster.founder;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Run it with {@code -Dnodes=999} for the size that the control plane is meant for. */
class ScaleTest {
  private static final int NODES = Integer.getInteger("nodes", 60);
  private static final int IDLE_SECONDS = 20;

  @Test
  void idleNodesTalkToFewOthersAndEveryShardOutlivesAZone() {
    var cluster =
        new TestCluster(
            61,
            4 * NODES,
            IntStream.rangeClosed(1, NODES).mapToObj(id -> founder(id, "zone" + id % 3)).toList());
    long readyMillis = cluster.simulation.nowMillis();
    cluster.simulation.runFor(3_000);
    cluster.messages.clear();

    cluster.simulation.runFor(1_000L * IDLE_SECONDS);

    var peers = HashMultiset.<Integer>create();
    var sent = HashMultiset.<Integer>create();
    cluster.messages.forEachEntry((link, count) -> {
      peers.add(link.getFirst());
      sent.add(link.getFirst(), count);
    });
    System.out.printf(
        "%d nodes, ready after %d ms. Idle messages a second: %d from the last node, %d from the busiest%n",
        NODES,
        readyMillis,
        sent.count(NODES) / IDLE_SECONDS,
        peers.stream().mapToInt(sent::count).max().orElseThrow() / IDLE_SECONDS);
    // Two fellow replicas, a catalog replica and the catalog's leader.
    assertThat(IntStream.rangeClosed(4, NODES).map(peers::count).max().orElseThrow())
        .isLessThanOrEqualTo(4);

    cluster.kill(IntStream.rangeClosed(1, NODES).filter(id -> id % 3 == 0).toArray());
    cluster.simulation.runFor(1_500);

    assertThat(cluster.status(4).shards())
        .allSatisfy(shard -> {
          assertThat(shard.stream().leader()).isNotZero();
          assertThat(shard.state().leader()).isNotZero();
        });
    var queue = cluster.create(4, "jobs");
    cluster.send(5, cluster.lookUp(5, "jobs"), "job");
    assertThat(cluster.drain(7, queue)).containsExactly("job");
  }
}

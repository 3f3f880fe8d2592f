package com.tidewell.tideq.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.ClusterStatus;
import com.tidewell.tideq.raft.Replica;
import org.junit.jupiter.api.Test;

class SteeringTest {
  private final TestCluster cluster = new TestCluster(21, 3, 6);

  private boolean leadsAreTogetherAndEven() {
    var shards = cluster.status(1).shards();
    return shards.stream().allMatch(shard -> shard.stream().leader() == shard.state().leader())
        && cluster.running().stream()
            .allMatch(
                id -> shards.stream().filter(shard -> shard.state().leader() == id).count() == 2);
  }

  @Test
  void leadersReturnToARestartedNodeAndThenStay() {
    cluster.eventually(10_000, this::leadsAreTogetherAndEven);
    cluster.kill(2);
    cluster.simulation.runFor(3_000);
    cluster.start(2);

    cluster.eventually(15_000, this::leadsAreTogetherAndEven);
    var settled = cluster.status(1).shards();
    cluster.simulation.runFor(30_000);

    assertThat(cluster.status(1).shards()).isEqualTo(settled);
  }

  @Test
  void nodeThatHandsOverLeadsNothingAndIsNotReady() {
    cluster.eventually(10_000, this::leadsAreTogetherAndEven);

    cluster.simulation.<Boolean>await(done -> cluster.node(2).handOver(() -> done.accept(true)));

    assertThat(cluster.node(2).replicas().values()).noneMatch(Replica::isLeader);
    assertThat(cluster.node(2).backend(0).admin().isReady()).isFalse();
  }

  @Test
  void statusShowsWhoIsDown() {
    cluster.process(3).pause();
    cluster.simulation.runFor(3_000);

    var status = cluster.status(1);

    assertThat(status.nodes())
        .extracting(ClusterStatus.NodeStatus::up)
        .containsExactly(true, true, false);
    assertThat(status.catalog().leader()).isIn(1, 2);
    assertThat(status.shards())
        .allSatisfy(shard -> assertThat(shard.state().replicas()).hasSize(3));
  }
}

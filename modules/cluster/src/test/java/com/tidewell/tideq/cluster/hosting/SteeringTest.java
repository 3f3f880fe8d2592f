package com.tidewell.tideq.cluster.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.ClusterStatus;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.raft.Replica;
import java.util.ArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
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
    assertThat(isReady(2)).isFalse();
  }

  @Test
  void nodeIsNotReadyWhileItIsCutOffAndTheOthersStaySo() {
    cluster.eventually(10_000, this::leadsAreTogetherAndEven);

    cluster.network.isolate(2);
    cluster.eventually(
        5_000,
        () -> {
          assertThat(isReady(1) && isReady(3)).isTrue();
          return !isReady(2);
        });
    cluster.network.heal();

    cluster.eventually(2_000, () -> isReady(2));
  }

  @Test
  void nodeWithNoReplicaIsReadyOnlyWhileItReachesAnother() {
    var small = new TestCluster(32, 3, 1);
    small.join(1, 4, "");
    small.awaitReady();
    var admin = small.node(4).backend(0).admin();
    small.kill(1, 2);
    small.simulation.runFor(10_000);
    assertThat(admin.isReady()).isTrue();

    small.network.isolate(4);
    small.eventually(5_000, () -> !admin.isReady());

    small.network.heal();
    small.eventually(3_000, admin::isReady);
  }

  private boolean isReady(int id) {
    return cluster.node(id).backend(0).admin().isReady();
  }

  @Test
  void nodesThatAllStopAtOnceDoNotPassLeadsRoundAndRound() {
    cluster.eventually(10_000, this::leadsAreTogetherAndEven);
    var stopped = new ArrayList<Integer>();

    for (int id : cluster.running()) cluster.node(id).handOver(() -> stopped.add(id));
    cluster.simulation.runFor(500);

    assertThat(stopped).containsExactlyInAnyOrder(1, 2, 3);
  }

  @Test
  void restartedNodeTakesClientsOnceItHasCaughtUp() {
    var queue = cluster.create(1, "jobs");
    cluster.kill(2);
    for (int job = 0; job < 50; job++) cluster.send(1, queue, "job");
    int group = Groups.stream(TestCluster.shardOf(queue));
    long missed = cluster.node(1).replicas().get(group).appliedIndex();
    cluster.start(2);

    awaitFirstRush(2, 2_000);

    assertThat(cluster.node(2).replicas().get(group).appliedIndex()).isGreaterThanOrEqualTo(missed);
  }

  @Test
  void nodeThatFindsNoLeaderTakesClientsSoonThoughItIsNotReady() {
    cluster.kill(1, 2, 3);
    cluster.start(2);

    awaitFirstRush(2, 2_000);

    assertThat(isReady(2)).isFalse();
  }

  private void awaitFirstRush(int id, long limitMillis) {
    var calm = new AtomicBoolean();
    cluster.node(id).afterFirstRush(() -> calm.set(true));
    cluster.simulation.runUntil(limitMillis, calm::get);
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

package com.tidewell.tideq.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class AddedShardLossTest extends UndoneMovesScenario {
  @Test
  void movesToAnAddedShardAreRecalled() {
    cluster.on(1, node -> node.admin().addShards(3));
    var target = queueOn(2, "target", TestCluster.SETTINGS);
    var jobs = send(lost, 50);
    fallBehind(Behind.BOTH);
    move(lost, target, /* isRedrive= */ false, 50);

    loseTheOthersAndRecover();

    assertThat(drain(lost)).isEmpty();
    assertThat(drain(target)).isEqualTo(jobs);
  }

  @Test
  void leaderWhoseCatalogLacksTheShardDeliversNothingThatMovedThere() {
    cluster.on(1, node -> node.admin().addShards(3));
    var target = queueOn(2, "target", TestCluster.SETTINGS);
    var jobs = send(lost, 50);
    fallBehind(Behind.BOTH);
    move(lost, target, /* isRedrive= */ false, 50);
    cluster.kill(4, 5);
    cluster.feedAll();
    hideTheAddedShardFromNodeFour();
    acceptLoss();

    assertNodeFourWaitsForTheAddedShard(target, jobs);
  }

  @Test
  void norIfOnlyTheStateStoreWasLost() {
    cluster.on(1, node -> node.admin().addShards(3));
    var target = queueOn(2, "target", TestCluster.SETTINGS);
    var jobs = send(lost, 50);
    fallBehind(Behind.STATE);
    link(lost, target);
    failAll(lost);
    awaitVisible(target, 50);
    // Before the sweeper has released the bodies. Node 4 gets the stream back, and nothing else.
    cluster.kill(4, 5);
    cluster.wipe(4);
    cluster.starve(4, Groups.state(SHARD));
    hideTheAddedShardFromNodeFour();
    cluster.start(4, 5);
    cluster.simulation.runFor(10_000);
    cluster.wipe(5);
    cluster.feedAll();
    hideTheAddedShardFromNodeFour();
    cluster.start(5);
    cluster.simulation.runFor(5_000);
    cluster.on(2, node -> node.admin().acceptLoss(SHARD, Set.of()));

    assertThat(cluster.node(1).shards().getLast().stream().losses()).isZero();
    assertNodeFourWaitsForTheAddedShard(target, jobs);
  }

  private void hideTheAddedShardFromNodeFour() {
    cluster.starvePort(4, Ports.CATALOG);
    for (int node = 1; node <= 5; node++) cluster.starvePort(node, Ports.shard(2));
  }

  private void assertNodeFourWaitsForTheAddedShard(String target, List<String> jobs) {
    cluster.eventually(120_000, () -> isRebuilt(4));
    awaitLeader(lost);
    cluster.passLead(SHARD, 4);
    cluster.simulation.runFor(40_000);

    assertThat(cluster.leader(SHARD)).isEqualTo(4);
    var early = cluster.call(2, queue(lost), new Call.Receive(10, 600, 0, 77, false));
    List<String> delivered = succeeds(early) ? TestCluster.bodies(early.join()) : List.of();
    assertThat(delivered).isEmpty();
    assertThat(succeeds(cluster.call(2, queue(lost), new Call.Count()))).isFalse();

    cluster.feedAll();
    assertThat(drain(lost)).isEmpty();
    assertThat(drain(target)).isEqualTo(jobs);
  }
}

package com.tidewell.tideq.cluster.recovery;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;

/** Node 1 survives a loss, and has missed moves in one of its stores or in both. */
abstract class UndoneMovesScenario extends LostShardScenario {
  static final int UNTIL_RETIRED_MILLIS = 480_000;

  /** Another queue on the shard that is lost. */
  String neighbour() {
    return neighbour("neighbour");
  }

  String neighbour(String prefix) {
    return queueOn(SHARD, prefix, TestCluster.SETTINGS);
  }

  void deleteQueue(String name) {
    cluster.on(2, node -> node.directory().delete(ACCOUNT, name));
  }

  void fallBehind(Behind behind) {
    starveNodeOne(behind.groups(SHARD));
  }

  /** It has no leader until all nodes are fed again. */
  void stopTheHealthyShard() {
    int leader = cluster.leader(0);
    starveTheHealthyShard();
    cluster.cutPower(leader);
    cluster.start(leader);
  }

  void starveTheHealthyShard() {
    for (int node = 1; node <= 5; node++) cluster.starve(node, Groups.state(0));
  }

  void recoverWithTheSourceDown() {
    cluster.kill(4, 5);
    cluster.feedAll();
    starveTheHealthyShard();
    acceptLoss();
    awaitLeader(lost);
    cluster.eventually(120_000, () -> isRebuilt(4) && isRebuilt(5));
  }

  /** Its shard has recovered, and may still wait for another before it shows any message. */
  void awaitLeader(String name) {
    cluster.eventually(120_000, () -> succeeds(cluster.call(2, queue(name), new Call.Check())));
  }

  /** The source stops between the arrival of its first batch and its note of that. */
  void moveUnheard() {
    long subject = queue(lost).parts().getFirst().subject();
    var shards = cluster.node(cluster.leader(SHARD)).shards();
    var task = new Call.StartTask(1, queue(lost).parts().getFirst(), 0);
    var _ = cluster.call(2, queue(healthy), task);
    cluster.simulation.runUntil(
        () -> shards.stream().anyMatch(each -> each.stream().last(subject) > 0));
    stopTheHealthyShard();
    cluster.simulation.runFor(5_000);
  }
}

package com.tidewell.tideq.cluster;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.WideCalls;
import com.tidewell.tideq.cluster.placement.Groups;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What becomes of a wide queue's move task when the loss of one part's shard is accepted. */
class WideTaskAfterLossTest extends LostShardScenario {
  @Test
  void wideTaskWhosePartWasLostIsNotListedAsCompleted() {
    var wide =
        cluster.<Queue>on(
            1, node -> node.directory().update(ACCOUNT, healthy, old -> old.withWidth(2)));
    assertThat(wide.parts().getLast().shard()).isEqualTo(SHARD);
    for (int i = 0; i < 100; i++)
      cluster.on(2, node -> node.queues().call(wide, wide.parts().getLast(), cluster.sendOf("j")));
    new TestTasks(cluster, 2, wide).start(7, cluster.create(1, "target"), 1);
    cluster.simulation.runFor(2_000);
    loseFirstDisk();

    acceptLoss();
    awaitSalvage();

    cluster.simulation.runFor(2_000);
    var salvaged = queue(healthy);
    assertThat(
            cluster.<Reply.Counts>on(2, node -> WideCalls.count(node.queues(), salvaged)).visible())
        .isPositive();
    assertThat(new TestTasks(cluster, 2, salvaged).list())
        .map(Redrive::status)
        .containsExactly(Redrive.Status.CANCELLED);
  }

  @Test
  void wideTaskWhoseFirstPartWasLostStopsOrIsListed() {
    var salvaged = loseTheFirstPartOfASlowTask();
    List<Redrive> listed = new TestTasks(cluster, 2, salvaged).list();
    long movedBefore = call(healthy, new Call.Count()).visible();

    cluster.simulation.runFor(10_000);

    long moved = call(healthy, new Call.Count()).visible() - movedBefore;
    assertThat(listed.isEmpty() ? moved : 0).as("moved by no listed task").isZero();
  }

  @Test
  void nextTaskDoesNotWaitForOneWhoseFirstPartWasLost() {
    var salvaged = loseTheFirstPartOfASlowTask();
    new TestTasks(cluster, 2, salvaged).start(8, queue(healthy), 500);
    cluster.simulation.runFor(5_000);

    assertThat(new TestTasks(cluster, 2, salvaged).list())
        .map(Redrive::status)
        .containsExactly(Redrive.Status.COMPLETED);
    assertThat(call(healthy, new Call.Count()).visible()).isEqualTo(100);
  }

  private Queue loseTheFirstPartOfASlowTask() {
    var wide =
        cluster.<Queue>on(
            1, node -> node.directory().update(ACCOUNT, lost, old -> old.withWidth(2)));
    for (int i = 0; i < 100; i++)
      cluster.on(2, node -> node.queues().call(wide, wide.parts().getLast(), cluster.sendOf("j")));
    new TestTasks(cluster, 2, wide).start(7, queue(healthy), 1);
    acceptLoss();
    awaitSalvage();
    return queue(lost);
  }

  @Test
  void wideTaskMovesNothingNewFromASalvagedPartWhileItsLeaderStays() {
    assertThat(movedByATaskThatOutlivesALoss(false)).contains("old").doesNotContain("new");
  }

  @Test
  void wideTaskMovesNothingNewFromASalvagedPartAfterAChangeOfLeader() {
    assertThat(movedByATaskThatOutlivesALoss(true)).doesNotContain("new");
  }

  private List<String> movedByATaskThatOutlivesALoss(boolean leaderChanges) {
    var target = startASlowTask();
    loseFirstDisk();
    acceptLoss();
    awaitSalvage();
    var salvaged = queue(healthy);
    cluster.on(
        2, node -> node.queues().call(salvaged, salvaged.parts().getLast(), cluster.sendOf("new")));

    if (leaderChanges) {
      int leader = cluster.leader(TestCluster.shardOf(salvaged));
      cluster.kill(leader);
      cluster.start(leader);
    }
    cluster.simulation.runFor(200_000);

    return cluster.drain(2, target);
  }

  @Test
  void taskEndsThoughItsShardCommittedNothingWhileTheOtherPartWasClosed() {
    var target = startASlowTask();
    long old = queue(healthy).parts().getLast().subject();
    int leader = cluster.leader(0);
    List.of(1, 2, 3).forEach(node -> cluster.starve(node, Groups.state(0)));
    acceptLoss();
    var directory = cluster.node(2).backend(0).directory();
    cluster.eventually(60_000, () -> directory.queueOf(old) == null);
    cluster.simulation.runFor(5_000);

    cluster.kill(leader);
    cluster.feedAll();
    cluster.simulation.runFor(5_000);
    cluster.start(leader);
    cluster.awaitReady();
    var salvaged = queue(healthy);
    for (var part : salvaged.parts())
      cluster.on(2, node -> node.queues().call(salvaged, part, cluster.sendOf("new")));
    cluster.simulation.runFor(60_000);

    assertThat(new TestTasks(cluster, 2, salvaged).latest().status())
        .isEqualTo(Redrive.Status.COMPLETED);
    assertThat(cluster.drain(2, target)).hasSize(100).containsOnly("old");
  }

  /** On a queue whose second part is on the shard that will be lost. Gives the destination. */
  private Queue startASlowTask() {
    var wide =
        cluster.<Queue>on(
            1, node -> node.directory().update(ACCOUNT, healthy, old -> old.withWidth(2)));
    for (int i = 0; i < 100; i++) cluster.send(2, wide, "old");
    var target =
        Stream.iterate(0, i -> i + 1)
            .map(i -> cluster.create(1, "target-" + i))
            .filter(queue -> TestCluster.shardOf(queue) != SHARD)
            .findFirst()
            .orElseThrow();
    new TestTasks(cluster, 2, wide).start(7, target, 2);
    cluster.simulation.runFor(2_000);
    return target;
  }
}

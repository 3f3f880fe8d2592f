package com.tidewell.tideq.cluster.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Backend;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What the calls to a shard that is slow or down cost everyone else. */
class SlowShardTest {
  /** A test node's 64 MB leave 2 MB for stalled shards, whichever loops call them. */
  private static final int FIT = 100;

  private static final int PINNED_BYTES = (2 << 20) / FIT;

  @Test
  void callsToShardsThatAreDownLeaveMemoryForTheOthers() {
    var cluster = new TestCluster(3, 5, 8);
    var queues = cluster.queueOnEachShard(5);
    cluster.kill(1, 2);
    cluster.simulation.runFor(3_000);
    var dead = queues.stream().filter(queue -> !hasMajority(cluster, queue)).toList();
    var healthy = queues.stream().filter(queue -> hasMajority(cluster, queue)).toList();
    assertThat(dead).hasSizeGreaterThan(1);
    var stuck = new ArrayList<CompletableFuture<Reply.Sent>>();

    for (var queue : dead) stuck.addAll(send(cluster, 5, queue, 2 * FIT));
    cluster.simulation.runFor(1_000);
    for (var queue : dead) stuck.addAll(send(cluster, 5, queue, 2 * FIT));
    cluster.simulation.runFor(10);

    assertThat(stuck.stream().filter(call -> !call.isDone()).count())
        .isBetween((long) FIT, (long) FIT + dead.size());
    assertThat(cluster.refusal(stuck.getLast())).isEqualTo(Refusal.NO_ROOM_TO_WAIT);
    // All that the gateway's 4 MB for requests would still let in.
    send(cluster, 5, healthy.getFirst(), FIT - dead.size()).forEach(cluster::finish);
  }

  @Test
  void theFirstCallsToAShardThatIsDownLeaveMemoryForTheOthers() {
    var cluster = new TestCluster(3, 4, 1);
    var queue = cluster.create(4, "jobs");
    cluster.kill(1, 2);

    var stuck = send(cluster, 4, queue, 2 * FIT);
    cluster.simulation.runFor(100);

    assertThat(stuck).filteredOn(call -> !call.isDone()).hasSizeLessThanOrEqualTo(FIT + 1);
  }

  @Test
  void soDoTheyIfItWasBusyAndOnlyItsLeaderIsLeft() {
    assertThat(heldSoonAfter(TestCluster::kill)).isLessThanOrEqualTo(FIT + 1);
  }

  @Test
  void soDoTheyIfItsReplicasAreCutOff() {
    assertThat(heldSoonAfter((cluster, id) -> cluster.network.isolate(id)))
        .isLessThanOrEqualTo(FIT + 1);
  }

  /** Both followers have the fault, just after the shard has answered. */
  private static long heldSoonAfter(ObjIntConsumer<TestCluster> fault) {
    var cluster = new TestCluster(3, 4, 1);
    var queue = cluster.create(4, "jobs");
    send(cluster, 4, queue, 1).forEach(cluster::finish);
    int leader = cluster.leader(0);
    for (int id : cluster.hosts(0)) {
      if (id != leader) fault.accept(cluster, id);
    }

    var stuck = send(cluster, 4, queue, 2 * FIT);
    cluster.simulation.runFor(100);
    return stuck.stream().filter(call -> !call.isDone()).count();
  }

  @Test
  void noCallIsRefusedInTheSlowFailoversOfARollingRestart() {
    var cluster = new TestCluster(3, 4, 1);
    var queue = cluster.create(4, "jobs");
    for (int replica = 1; replica <= 3; replica++) cluster.network.delay(replica, 4, 120);

    for (int replica = 1; replica <= 3; replica++) {
      cluster.kill(replica);
      send(cluster, 4, queue, FIT + FIT / 4).forEach(cluster::finish);
      cluster.start(replica);
      cluster.awaitReady();
    }
  }

  @Test
  void theLoopsOfANodeShareThatMemory() {
    var cluster = new TestCluster(3, 4, 1);
    var queue = cluster.create(4, "jobs");
    cluster.kill(1, 2);
    cluster.simulation.runFor(3_000);
    var stuck = new ArrayList<CompletableFuture<Reply.Sent>>();

    for (int loop : new int[] {0, 1, 0, 1}) {
      stuck.addAll(send(cluster, cluster.node(4).backend(loop), queue, 2 * FIT));
      cluster.simulation.runFor(1_000);
    }

    assertThat(stuck).filteredOn(call -> !call.isDone()).hasSizeBetween(FIT, FIT + 2);
  }

  @Test
  void aShardIsSilentUntilItIsBackThoughCallersKeepAway() {
    var cluster = new TestCluster(3, 4, 1);
    var queue = cluster.create(4, "jobs");
    var calls = cluster.node(4).backend(0).calls();
    BooleanSupplier isSilent =
        () -> cluster.on(4, _ -> completedFuture(calls.isSilent(queue.parts().getFirst())));
    send(cluster, cluster.node(4).backend(0), queue, 1).forEach(cluster::finish);
    cluster.simulation.runFor(30_000);
    assertThat(isSilent.getAsBoolean()).as("a shard that was only left alone").isFalse();
    cluster.kill(1, 2);
    cluster.simulation.runFor(30_000);
    assertThat(isSilent.getAsBoolean()).isTrue();

    cluster.start(1, 2);
    cluster.simulation.runFor(5_000);

    assertThat(isSilent.getAsBoolean()).isFalse();
  }

  @Test
  void aShardIsDownOnlyOnceAFailoverWouldBeOver() {
    var cluster = new TestCluster(3, 4, 1);
    var queue = cluster.create(4, "jobs");
    var backend = cluster.node(4).backend(0);
    BooleanSupplier isDown =
        () -> cluster.on(4, _ -> completedFuture(backend.calls().isDown(queue.parts().getFirst())));
    send(cluster, backend, queue, 1).forEach(cluster::finish);
    cluster.kill(1, 2);
    var _ = send(cluster, backend, queue, 1);

    cluster.simulation.runFor(2_500);
    assertThat(isDown.getAsBoolean()).isFalse();
    cluster.simulation.runFor(3_000);
    assertThat(isDown.getAsBoolean()).isTrue();
    cluster.simulation.runFor(30_000);
    assertThat(isDown.getAsBoolean()).isTrue();

    cluster.start(1, 2);
    cluster.simulation.runFor(5_000);
    assertThat(isDown.getAsBoolean()).isFalse();
  }

  @Test
  void aShardThatIsBackIsNotDownForANodeThatHasNotCalledItSince() {
    var cluster = new TestCluster(3, 4, 1);
    var queue = cluster.create(4, "jobs");
    cluster.send(4, queue, "before");
    cluster.kill(1, 2);
    var _ = cluster.refusal(cluster.call(4, queue, new Call.Count()));
    cluster.start(1, 2);
    cluster.simulation.runFor(5_000);
    cluster.send(3, queue, "after");

    cluster.simulation.runFor(20_000);

    boolean isDown =
        cluster.on(4, node -> completedFuture(node.calls().isDown(queue.parts().getFirst())));
    assertThat(isDown).as("down, 20 s after it served another node").isFalse();
  }

  @Test
  void aShardThatIsBackIsNoLongerLimited() {
    var cluster = new TestCluster(3, 4, 1);
    var queue = cluster.create(4, "jobs");
    cluster.kill(1, 2);
    var held = send(cluster, 4, queue, FIT);
    cluster.simulation.runFor(1_000);

    cluster.start(1, 2);

    held.forEach(cluster::finish);
    // More than a stalled shard may hold, and within a heavy tenant's share.
    send(cluster, 4, queue, FIT + FIT / 4).forEach(cluster::finish);
  }

  @Test
  void aReceiveGetsWhatItClaimedThoughEachCommitTakesSeconds() {
    var cluster = new TestCluster(3, 4, 1);
    var queue = cluster.create(4, "jobs");
    cluster.simulation.runFor(5_000);
    cluster.send(4, queue, "job");
    int dead = cluster.leader(0) % 3 + 1;
    cluster.kill(dead);
    cluster.disk(dead % 3 + 1).setLatency(3_200_000, 3_300_000);

    var received = cluster.finish(cluster.poll(4, queue, 0));

    assertThat(TestCluster.bodies(received)).containsExactly("job");
  }

  @Test
  void stalledShardThatNobodyCallsFailsNoLargeReceiveOfASoundOne() {
    assertThat(largeReceiveBesideAStalledShard(0)).isCompleted();
  }

  @Test
  void receivesOnAStalledShardLeaveRoomForLargeRepliesOfASoundOne() {
    assertThat(largeReceiveBesideAStalledShard(10)).isCompleted();
  }

  private static CompletableFuture<Reply.Messages> largeReceiveBesideAStalledShard(int workers) {
    var cluster = new TestCluster(3, 5, 5);
    var queues = cluster.queueOnEachShard(1);
    cluster.simulation.runFor(15_000);
    int leader = cluster.leader(0);
    int other = besideShardZero(cluster);
    var sound = queues.get(other);
    var busy = queuesOn(cluster, leader, 0, workers);
    String large = "x".repeat(100_000);
    cluster.send(leader, sound, large);
    for (var queue : busy) for (int i = 0; i < 10; i++) cluster.send(leader, queue, large);
    cluster.passLead(other, leader);
    stallFollowersOfShardZero(cluster);
    for (var queue : busy) {
      var _ = cluster.poll(leader, queue, 0);
      cluster.simulation.runFor(50);
    }

    var received = cluster.poll(leader, sound, 0);
    cluster.simulation.runFor(3_000);
    return received;
  }

  private static List<Queue> queuesOn(TestCluster cluster, int via, int shard, int count) {
    return Stream.iterate(0, i -> i + 1)
        .map(i -> cluster.create(via, "busy-" + i))
        .filter(queue -> TestCluster.shardOf(queue) == shard)
        .limit(count)
        .toList();
  }

  /** Of five shards, one on the leader of shard 0 that does not have both its followers. */
  private static int besideShardZero(TestCluster cluster) {
    return IntStream.range(1, 5)
        .filter(shard -> cluster.hosts(shard).contains(cluster.leader(0)))
        .filter(shard -> !cluster.hosts(shard).equals(cluster.hosts(0)))
        .findFirst()
        .orElseThrow();
  }

  private static void stallFollowersOfShardZero(TestCluster cluster) {
    int leader = cluster.leader(0);
    for (int node : cluster.hosts(0)) {
      if (node != leader) cluster.disk(node).setLatency(8_000_000, 8_100_000);
    }
  }

  @Test
  void moveThatAStalledShardCannotFinishHoldsUpNoMoveOfASoundOne() {
    var cluster = new TestCluster(3, 5, 5);
    var queues = cluster.queueOnEachShard(1);
    cluster.simulation.runFor(15_000);
    int other = besideShardZero(cluster);
    var stalled = queues.getFirst();
    var sound = queues.get(other);
    var next = queuesOn(cluster, 1, other, 1).getFirst();
    cluster.send(1, stalled, "x".repeat(1 << 20));
    int leader = cluster.leader(0);
    cluster.passLead(other, leader);
    cluster.hosts(other).forEach(node -> cluster.starve(node, Groups.stream(other)));
    cluster.finish(cluster.call(1, stalled, new Call.StartTask(7, sound.parts().getFirst(), 0)));
    cluster.simulation.runFor(300);
    cluster.feedAll();
    stallFollowersOfShardZero(cluster);
    cluster.simulation.runFor(500);
    cluster.passLead(other, leader);

    cluster.finish(cluster.call(leader, sound, new Call.StartTask(8, next.parts().getFirst(), 0)));
    cluster.simulation.runFor(500);

    var tasks = cluster.finish(cluster.call(leader, sound, new Call.ListRedrives()));
    assertThat(tasks.tasks()).map(Redrive::status).containsExactly(Redrive.Status.COMPLETED);
  }

  @Test
  void callsThatAreOnlyLateAreNotAllSentAgain() {
    var cluster = new TestCluster(3, 4, 1);
    var queue = cluster.create(4, "jobs");
    cluster.simulation.runFor(5_000);
    cluster.send(4, queue, "first");
    var stream = cluster.node(cluster.leader(0)).replicas().get(Groups.stream(0));
    long entriesBefore = stream.appliedIndex();
    for (int replica = 1; replica <= 3; replica++) cluster.network.delay(replica, 4, 1_400);

    send(cluster, 4, queue, FIT).forEach(cluster::finish);
    cluster.simulation.runFor(3_000);

    assertThat(stream.appliedIndex() - entriesBefore).isLessThan(FIT + 5);
  }

  @Test
  void callsThatWereLostAreAllSentAgainSoon() {
    var cluster = new TestCluster(3, 4, 1);
    var queue = cluster.create(4, "jobs");
    cluster.simulation.runFor(5_000);
    cluster.send(4, queue, "first");
    cluster.network.isolate(4);
    var lost = send(cluster, 4, queue, FIT);
    cluster.simulation.runFor(100);
    cluster.network.heal();

    cluster.simulation.runUntil(1_300, () -> lost.stream().allMatch(CompletableFuture::isDone));

    assertThat(lost).noneMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void aCallThatWaitsForACongestedLinkGoesBeforeNewOnesToAnyShard() {
    var cluster = new TestCluster(3, 3, 6);
    var queues = cluster.queueOnEachShard(1);
    cluster.simulation.runFor(15_000);
    var ledBy2 =
        queues.stream().filter(queue -> cluster.leader(TestCluster.shardOf(queue)) == 2).toList();
    assertThat(ledBy2).hasSize(2);
    for (var queue : ledBy2) cluster.send(1, queue, "first");
    cluster.network.congest(1, 2);
    var putOff = cluster.call(1, ledBy2.getFirst(), cluster.sendOf("put off"));
    cluster.simulation.runFor(1_010);
    assertThat(putOff).isNotDone();

    cluster.network.heal();
    var newer = cluster.call(1, ledBy2.getLast(), cluster.sendOf("newer"));
    cluster.network.congest(1, 2);
    cluster.simulation.runFor(1_000);

    assertThat(newer).isCompleted();
    assertThat(putOff).isCompleted();
  }

  @Test
  void callsThatWaitForACongestedLinkGoWhenItClearsOrTheirShardHasAnotherLeader() {
    var cluster = new TestCluster(3, 4, 1);
    var queue = cluster.create(4, "jobs");
    cluster.simulation.runFor(5_000);
    cluster.send(4, queue, "first");
    int leader = cluster.leader(0);
    for (Runnable relief : List.<Runnable>of(cluster.network::heal, () -> cluster.kill(leader))) {
      cluster.network.congest(4, leader);
      var putOff = send(cluster, 4, queue, 10);
      cluster.simulation.runFor(300);
      assertThat(putOff).noneMatch(CompletableFuture::isDone);

      relief.run();
      cluster.simulation.runFor(300);

      assertThat(putOff).allSatisfy(call -> assertThat(call).isCompleted());
    }
  }

  private static boolean hasMajority(TestCluster cluster, Queue queue) {
    return cluster.hosts(TestCluster.shardOf(queue)).size() > 1;
  }

  private static List<CompletableFuture<Reply.Sent>> send(
      TestCluster cluster, int via, Queue queue, int count) {
    return send(cluster, cluster.node(via).backend(1), queue, count);
  }

  private static List<CompletableFuture<Reply.Sent>> send(
      TestCluster cluster, Backend via, Queue queue, int count) {
    var part = queue.parts().getFirst();
    var clock = via.loop().clusterClock();
    var calls =
        Stream.generate(() ->
            via.queues().call(queue, part, cluster.sendOf("job"), clock.nowMillis(), PINNED_BYTES));
    return cluster.simulation.await(
        begun -> via.loop().execute(() -> begun.accept(calls.limit(count).toList())));
  }
}

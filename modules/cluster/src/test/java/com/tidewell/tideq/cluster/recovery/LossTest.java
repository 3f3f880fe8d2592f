package com.tidewell.tideq.cluster.recovery;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static com.tidewell.tideq.cluster.TestCluster.shardOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.control.MembershipTest;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.wide.WideCalls;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Five nodes. The catalog is on 1, 2 and 3, and shard 1 is on 1, 4 and 5. */
class LossTest {
  private static final int SHARD = 1;

  private TestCluster cluster = new TestCluster(51, 5, 2);

  private List<Integer> acceptLoss(int shard, Integer... gone) {
    return cluster.on(
        cluster.running().getLast(), node -> node.admin().acceptLoss(shard, Set.of(gone)));
  }

  private void wipeAndStart(int... ids) {
    for (int id : ids) cluster.wipe(id);
    cluster.start(ids);
    cluster.simulation.runFor(3_000);
  }

  private Queue awaitRecovery(Queue old) {
    cluster.eventually(
        60_000,
        () ->
            cluster.finish(
                cluster.call(2, old, new Call.Count()).handle((_, refusal) -> refusal == null)));
    return old;
  }

  private void deleteTen(Queue queue) {
    var receipts =
        cluster.finish(cluster.poll(2, queue, 0)).messages().stream()
            .map(message -> new Receipt(message.sequence(), message.claim()))
            .toList();
    cluster.finish(cluster.call(2, queue, new Call.Delete(receipts)));
  }

  private static List<String> jobs(int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> "job " + i).toList();
  }

  @Test
  void replicasOfAHealthyShardAreEqual() {
    var queue = cluster.queueOnEachShard(1).get(SHARD);
    jobs(0, 20).forEach(job -> cluster.send(2, queue, job));
    cluster.finish(cluster.poll(2, queue, 0));

    List<Admin.Comparison> shard = cluster.on(2, node -> node.admin().verify(SHARD));
    List<Admin.Comparison> catalog = cluster.on(5, node -> node.admin().verify(Admin.CATALOG));

    assertThat(shard)
        .hasSize(2)
        .allSatisfy(group -> assertThat(group.equal()).containsExactlyInAnyOrder(1, 4, 5));
    assertThat(catalog.getFirst().equal()).containsExactlyInAnyOrder(1, 2, 3);
  }

  @Test
  void lossIsNotAcceptedWhileTheDataMayStillExist() {
    assertThatThrownBy(() -> acceptLoss(SHARD)).hasMessageContaining("no loss to accept");
    assertThatThrownBy(() -> acceptLoss(2)).hasMessageContaining("no shard 2");

    cluster.kill(4, 5);
    cluster.simulation.runFor(3_000);

    assertThatThrownBy(() -> acceptLoss(SHARD, 4)).hasMessageContaining("Nodes [5] do not answer");
  }

  @Test
  void survivorsStayAndDeletedMessagesStayGone() {
    var old = cluster.queueOnEachShard(1).get(SHARD);
    jobs(0, 600).forEach(job -> cluster.send(2, old, job));
    deleteTen(old);
    cluster.simulation.runFor(500);
    cluster.network.isolate(1);
    cluster.send(5, old, "lost");
    wipeAndStart(4, 5);
    cluster.network.heal();
    assertThat(cluster.refusal(cluster.poll(2, old, 0))).isEqualTo(Refusal.UNAVAILABLE);

    assertThat(acceptLoss(SHARD)).containsExactly(1);

    var recovered = awaitRecovery(old);
    cluster.sendFirstAttempt(3, recovered, "job 600");
    assertThat(cluster.drain(2, recovered)).isEqualTo(jobs(10, 601));
  }

  @Test
  void completeReplicaThatIsSuspectIsKeptBeforeATrustedOneThatIsBehind() {
    var old = cluster.queueOnEachShard(1).get(SHARD);
    cluster.kill(5);
    jobs(0, 50).forEach(job -> cluster.send(2, old, job));
    deleteTen(old);
    cluster.simulation.runFor(500);
    cluster.kill(1, 4);
    cluster.disk(1).copyFrom(cluster.disk(1).image());
    cluster.start(1, 5);
    cluster.simulation.runFor(5_000);

    List<Admin.Remnant> preview = cluster.on(2, node -> node.admin().previewLoss(SHARD, Set.of(4)));

    assertThat(preview).hasSize(4).allMatch(replica -> replica.suspect() == (replica.node() == 1));
    assertThat(preview)
        .filteredOn(Admin.Remnant::kept)
        .map(Admin.Remnant::node)
        .containsExactly(1, 1);
    assertThat(acceptLoss(SHARD, 4)).containsExactly(1);
    assertThat(cluster.drain(2, awaitRecovery(old))).isEqualTo(jobs(10, 50));
  }

  @Test
  void shardWhoseNodesAreGoneIsRebuiltElsewhere() {
    var old = cluster.queueOnEachShard(1).get(SHARD);
    cluster.send(2, old, "job");
    cluster.simulation.runFor(500);
    cluster.kill(4, 5);
    cluster.simulation.runFor(3_000);

    acceptLoss(SHARD, 4, 5);
    for (int gone : List.of(4, 5)) cluster.on(1, node -> node.admin().setDraining(gone, true));

    var recovered = awaitRecovery(old);
    cluster.eventually(30_000, () -> cluster.hosts(SHARD).equals(List.of(1, 2, 3)));
    cluster.simulation.runFor(5_000);
    cluster.kill(1);
    assertThat(cluster.drain(2, recovered)).containsExactly("job");
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void recoveryInterruptedByPowerCutsKeepsEachMessageOnce(long seed) {
    cluster = new TestCluster(seed, 5, 2);
    var old = cluster.queueOnEachShard(1).get(SHARD);
    jobs(0, 600).forEach(job -> cluster.send(2, old, job));
    cluster.simulation.runFor(500);
    wipeAndStart(4, 5);
    acceptLoss(SHARD);

    for (int cuts = 0; cuts < 3; cuts++) {
      int leader = cluster.leader(SHARD);
      var state = cluster.node(leader).replicas().get(Groups.state(SHARD));
      long enough = state.appliedIndex() + cluster.simulation.random().nextInt(1, 4);
      long limit = cluster.simulation.nowMillis() + 3_000;
      cluster.simulation.runUntil(
          () -> cluster.simulation.nowMillis() > limit || state.appliedIndex() >= enough);
      cluster.cutPower(leader);
      cluster.start(leader);
    }

    assertThat(cluster.drain(2, awaitRecovery(old))).isEqualTo(jobs(0, 600));
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 6));
  }

  @Test
  void catalogIsRestoredFromTheNewestCopyAndReusesNoSubject() {
    var deleted = cluster.create(1, "deleted");
    cluster.simulation.runFor(500);
    cluster.network.isolate(3);
    cluster.on(4, node -> node.directory().delete(ACCOUNT, "deleted"));
    var recent = cluster.create(4, "recent");
    cluster.kill(1, 2);
    cluster.network.heal();
    cluster.simulation.runFor(3_000);

    assertThat(acceptLoss(Admin.CATALOG, 1, 2)).containsExactly(3);

    assertThat(cluster.<List<Queue>>on(3, node -> node.directory().list(ACCOUNT, "", "", 10)))
        .containsExactly(recent);
    var next = cluster.<Queue>on(5, node -> node.directory().create(ACCOUNT, "next", SETTINGS));
    assertThat(next.parts().getFirst().subject())
        .isGreaterThan(Math.max(recent.version(), deleted.version()));
    assertThat(shardOf(next)).isEqualTo(SHARD);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void writeThatReachesTheSurvivorBeforeItsFirstSyncReusesNoRevision(long seed) {
    cluster = new TestCluster(seed, 5, 2);
    cluster.create(1, "old");
    cluster.simulation.runFor(500);
    cluster.network.isolate(3);
    var recent = cluster.create(4, "recent");
    wipeAndStart(1, 2);
    cluster.network.heal();
    cluster.simulation.runFor(3_000);
    var creates = new ArrayList<CompletableFuture<Queue>>();
    for (var name : jobs(0, 50)) {
      creates.add(cluster.begin(3, node -> node.directory().create(ACCOUNT, name, SETTINGS)));
      cluster.simulation.runFor(10);
    }

    cluster.disk(3).setLatency(100_000, 100_000);
    acceptLoss(Admin.CATALOG);

    var created = creates.stream().map(cluster::finish).toList();
    assertThat(created).allMatch(queue -> queue.parts().getFirst().subject() > recent.version());
    assertThat(cluster.<List<Queue>>on(5, node -> node.directory().list(ACCOUNT, "", "", 200)))
        .containsAll(created)
        .contains(recent);
  }

  @Test
  void wipedNodesThatKnowOnlyDeadFoundersRejoinAfterTheLossIsAccepted() {
    cluster = MembershipTest.withoutFounders(52);
    var old = cluster.create(4, "jobs");
    long serial =
        cluster.finish(cluster.call(4, old, cluster.sendOf("job"))).sequences().getFirst();
    cluster.simulation.runFor(500);
    wipeAndStart(5, 6);
    cluster.simulation.runFor(10_000);

    assertThat(acceptLoss(Admin.CATALOG)).containsExactly(4);
    assertThat(acceptLoss(shardOf(old))).containsExactly(4);
    cluster.simulation.runFor(30_000);

    // They have rejoined, with the job, while the other shards are still closed.
    long subject = old.parts().getFirst().subject();
    for (int node : List.of(5, 6))
      assertThat(cluster.node(node).shards())
          .anyMatch(each -> each.stream().sequenceOf(subject, serial) != 0);
    cluster.finish(cluster.call(5, cluster.lookUp(5, "jobs"), cluster.firstAttemptAt(5, "later")));
    for (int shard = 0; shard < cluster.node(4).shards().size(); shard++) {
      if (shard != shardOf(old)) assertThat(acceptLoss(shard)).containsExactly(4);
    }
    assertThat(cluster.drain(5, cluster.lookUp(5, "jobs"))).containsExactly("job", "later");
  }

  @Test
  void catalogThatHasMovedAndLostEveryReplicaIsRestoredFromACopy() {
    cluster = MembershipTest.withoutFounders(53);
    cluster.join(4, 7, "");
    var queue = cluster.create(7, "jobs");
    wipeAndStart(4, 5, 6);
    cluster.simulation.runFor(10_000);

    acceptLoss(Admin.CATALOG);

    assertThat(cluster.<List<Queue>>on(5, node -> node.directory().list(ACCOUNT, "", "", 10)))
        .containsExactly(queue);
  }

  @Test
  void catalogWhoseReplicasWereAllWipedIsRestoredFromACopy() {
    var queue = cluster.queueOnEachShard(1).get(SHARD);
    cluster.send(4, queue, "job");
    cluster.simulation.runFor(500);
    wipeAndStart(1, 2, 3);

    acceptLoss(Admin.CATALOG);

    assertThat(cluster.drain(2, cluster.lookUp(2, queue.name()))).containsExactly("job");
  }

  @Test
  void nodeThatWasReplacedAndMissedItAcceptsNoLossOfTheCatalog() {
    cluster.kill(3);
    cluster.on(1, node -> node.admin().setDraining(3, true));
    cluster.eventually(60_000, () -> cluster.hosts(Admin.CATALOG).size() == 3);
    cluster.simulation.runFor(5_000);
    cluster.kill(1, 2);
    cluster.start(3);

    assertThatThrownBy(
            () -> cluster.on(3, node -> node.admin().acceptLoss(Admin.CATALOG, Set.of(1, 2))))
        .hasMessageContaining("out of date");
    cluster.simulation.runFor(5_000);
    assertThat(acceptLoss(Admin.CATALOG, 1, 2)).singleElement().isIn(4, 5);
  }

  @Test
  void wideQueueKeepsEveryPartThroughALoss() {
    Queue old =
        cluster.on(1, node -> node.directory().create(ACCOUNT, "wide", SETTINGS.withWidth(4)));
    for (var part : old.parts())
      cluster.on(2, node -> node.queues().call(old, part, cluster.sendOf("job")));
    cluster.simulation.runFor(500);

    wipeAndStart(4, 5);
    acceptLoss(SHARD);
    assertThat(cluster.<Reply.Counts>on(2, node -> WideCalls.count(node.queues(), old)).visible())
        .isEqualTo(4);
  }

  @Test
  void lossIsNotAcceptedWhileTheSurvivorStillOpensItsReplicas() {
    var old = cluster.queueOnEachShard(1).get(SHARD);
    jobs(0, 20).forEach(job -> cluster.send(2, old, job));
    cluster.simulation.runFor(500);
    cluster.kill(1, 4, 5);
    wipeAndStart(1, 5);
    cluster.simulation.runFor(10_000);
    cluster.replayMillis = 20_000;
    cluster.start(4);
    cluster.simulation.runFor(3_000);

    assertThatThrownBy(() -> acceptLoss(SHARD)).hasMessageContaining("Nodes [4] do not answer");

    cluster.simulation.runFor(30_000);
    assertThat(acceptLoss(SHARD)).containsExactly(4);
    assertThat(cluster.drain(2, awaitRecovery(old))).isEqualTo(jobs(0, 20));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nodesNamedAsGoneThatReturnWithoutTheSurvivorLearnOfTheLossFromTheCatalog(long seed) {
    cluster = new TestCluster(seed, 5, 2);
    var old = cluster.queueOnEachShard(1).get(SHARD);
    cluster.send(2, old, "done");
    cluster.send(2, old, "open");
    cluster.simulation.runFor(500);
    cluster.kill(4, 5);
    cluster.simulation.runFor(3_000);
    acceptLoss(SHARD, 4, 5);
    var recovered = awaitRecovery(old);
    var receive = new Call.Receive(1, 600, 0, 1, false);
    var job = cluster.finish(cluster.call(2, recovered, receive)).messages().getFirst();
    var receipt = new Receipt(job.sequence(), job.claim());
    cluster.finish(cluster.call(2, recovered, new Call.Delete(List.of(receipt))));

    cluster.kill(1);
    cluster.start(4, 5);
    cluster.simulation.runFor(10_000);

    assertThat(cluster.leaders(Groups.stream(SHARD))).isEmpty();
    assertThat(cluster.leaders(Groups.state(SHARD))).isEmpty();
    cluster.start(1);
    cluster.awaitReady();
    assertThat(cluster.drain(4, recovered)).containsExactly("open");
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void catalogNodesNamedAsGoneThatReturnWithoutTheSurvivorLearnOfTheLossFromAnyNode(long seed) {
    cluster = new TestCluster(seed, 5, 2);
    cluster.create(1, "old");
    cluster.simulation.runFor(500);
    cluster.kill(1, 2);
    cluster.simulation.runFor(3_000);
    acceptLoss(Admin.CATALOG, 1, 2);
    var recent = cluster.create(4, "recent");
    cluster.simulation.runFor(1_000);

    cluster.kill(3);
    cluster.start(1, 2);
    cluster.simulation.await(done -> cluster.node(1).afterFirstRush(() -> done.accept(true)));

    assertThat(cluster.refusal(1, node -> node.directory().create(ACCOUNT, "next", SETTINGS)))
        .isEqualTo(Refusal.UNAVAILABLE);
    assertThat(cluster.leaders(Groups.CATALOG)).isEmpty();
    cluster.start(3);
    cluster.awaitReady();
    assertThat(cluster.lookUp(1, "recent")).isEqualTo(recent);
  }

  @Test
  void lossIsNotAcceptedOnAnotherReplicaThanThePreviewHasShown() {
    var old = cluster.queueOnEachShard(1).get(SHARD);
    jobs(0, 20).forEach(job -> cluster.send(2, old, job));
    cluster.simulation.runFor(500);
    cluster.kill(1, 4, 5);
    wipeAndStart(1, 5);
    cluster.start(4);
    cluster.simulation.runFor(10_000);
    var keep =
        cluster
            .<List<Admin.Remnant>>on(2, node -> node.admin().previewLoss(SHARD, Set.of(4)))
            .stream()
            .filter(Admin.Remnant::kept)
            .map(Admin.Remnant::mark)
            .collect(Collectors.toSet());
    Runnable accept =
        () ->
            cluster.on(
                2, node -> node.admin().acceptLoss(new Admin.Loss(SHARD, Set.of(4), 0), keep));

    cluster.kill(4);
    assertThatThrownBy(accept::run).hasMessageContaining("changed since the preview");

    cluster.start(4);
    cluster.simulation.runFor(5_000);
    accept.run();
    assertThat(cluster.drain(2, awaitRecovery(old))).isEqualTo(jobs(0, 20));
  }
}

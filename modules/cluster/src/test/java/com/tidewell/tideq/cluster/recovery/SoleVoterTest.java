package com.tidewell.tideq.cluster.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups that have one voter, which leads and has nobody to hand over to. */
class SoleVoterTest {
  private static final int SHARD = 0;
  private static final int SHARDS = 6;
  private static final List<Integer> GROUPS =
      List.of(Groups.CATALOG, Groups.stream(SHARD), Groups.state(SHARD));

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void onlyNodeIsReplaced(long seed) {
    var cluster = new TestCluster(seed, 1, 1);
    cluster.send(1, cluster.create(1, "orders"), "before");

    cluster.join(1, 2, "");
    cluster.on(1, node -> node.admin().setDraining(1, true));

    awaitVoters(cluster, List.of(2));
    cluster.eventually(30_000, () -> cluster.node(1).replicas().isEmpty());
    cluster.kill(1);
    assertThat(cluster.drain(2, cluster.lookUp(2, "orders"))).containsExactly("before");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void survivorThatWasJoiningGetsTwoMoreVoters(long seed) {
    var cluster = new TestCluster(seed, 3, 1);
    cluster.send(1, cluster.create(1, "orders"), "before");
    cluster.join(1, 4, "");
    // The move stays in its first stage.
    cluster.starve(4, Groups.state(SHARD));
    cluster.on(1, node -> node.admin().setDraining(1, true));
    cluster.eventually(30_000, () -> voters(cluster, Groups.CATALOG).contains(4));
    cluster.feedAll();
    cluster.eventually(30_000, 1, () -> isTrusted(cluster, 4));
    cluster.kill(1, 2, 3);
    cluster.simulation.runFor(12_000);
    cluster.on(4, node -> node.admin().acceptLoss(Admin.CATALOG, Set.of(1, 2, 3)));
    cluster.simulation.runFor(2_000);
    assertThat(cluster.status(4).shards().getFirst().joining()).isEqualTo(4);
    cluster.on(4, node -> node.admin().acceptLoss(SHARD, Set.of(1, 2, 3)));

    for (int lost : List.of(2, 3)) {
      cluster.join(4, lost + 3, "");
      cluster.simulation.runFor(3_000);
      cluster.on(4, node -> node.admin().setDraining(lost, true));
    }

    awaitVoters(cluster, List.of(4, 5, 6));
    cluster.simulation.runFor(20_000);
    assertThat(cluster.drain(5, cluster.lookUp(5, "orders"))).containsExactly("before");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void survivorServesItsWorkersButTakesNoSendUntilASecondReplicaVotes(long seed) {
    var cluster = new TestCluster(seed, 3, 1);
    var original = cluster.sendOf("before");
    cluster.finish(cluster.call(1, cluster.create(1, "orders"), original));
    cluster.simulation.runFor(1_000);
    cluster.kill(2, 3);
    cluster.simulation.runFor(12_000);
    cluster.on(1, node -> node.admin().acceptLoss(Admin.CATALOG, Set.of(2, 3)));
    cluster.simulation.runFor(2_000);
    cluster.on(1, node -> node.admin().acceptLoss(SHARD, Set.of(2, 3)));
    cluster.simulation.runFor(30_000);
    var queue = cluster.lookUp(1, "orders");

    var fresh = cluster.call(1, queue, cluster.sendOf("on one disk"));
    var repeated = cluster.call(1, queue, original);
    var job = cluster.finish(cluster.poll(1, queue, 0)).messages().getFirst();
    cluster.finish(
        cluster.call(1, queue, new Call.Delete(List.of(new Receipt(job.sequence(), job.claim())))));

    assertThat(fresh).as("workers do not wait behind it").isNotDone();
    assertThat(cluster.refusal(fresh)).isEqualTo(Refusal.UNAVAILABLE);
    assertThat(cluster.refusal(repeated)).isEqualTo(Refusal.UNAVAILABLE);

    cluster.wipe(2);
    cluster.start(2);
    awaitVoters(cluster, List.of(1, 2));
    cluster.simulation.runFor(3_000);
    cluster.sendFirstAttempt(1, queue, "on two disks");
    assertThat(cluster.drain(1, queue)).containsExactly("on two disks");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void clusterThatGrowsFromOneNodeFailsNoSend(long seed) {
    var cluster = new TestCluster(seed, 1, 1);
    var queue = cluster.create(1, "orders");
    cluster.join(1, 2, "");
    cluster.join(1, 3, "");

    int sent = 0;
    for (; voters(cluster, Groups.stream(SHARD)).size() < 3; sent++) {
      assertThat(sent).isLessThan(1_000);
      cluster.send(1, queue, "order");
      cluster.simulation.runFor(50);
    }

    assertThat(cluster.drain(1, queue)).hasSize(sent).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void secondNodeGetsNoVoteUntilItHasEveryShard(long seed) {
    var cluster = new TestCluster(seed, 1, SHARDS);
    var queues = cluster.queueOnEachShard(1);
    cluster.join(1, 2, "");
    cluster.starve(2, Groups.stream(SHARDS - 1));
    cluster.simulation.runFor(30_000);

    for (int group : GROUPS) assertThat(voters(cluster, group)).containsExactly(1);
    assertThat(hasJoined(cluster, 2)).isFalse();
    cluster.kill(2);
    cluster.simulation.runFor(5_000);
    for (var queue : queues) cluster.send(1, queue, "in a cluster of one");

    cluster.feedAll();
    cluster.start(2);
    cluster.eventually(60_000, 1, () -> hasJoined(cluster, 2));
    cluster.kill(2);
    var alone = queues.stream().map(queue -> cluster.call(1, queue, cluster.sendOf("alone")));
    assertThat(alone.toList()).map(cluster::refusal).containsOnly(Refusal.UNAVAILABLE);

    cluster.start(2);
    awaitVoters(cluster, List.of(1, 2));
    cluster.simulation.runFor(10_000);
    for (var queue : queues) {
      cluster.sendFirstAttempt(1, queue, "on two disks");
      assertThat(cluster.drain(2, queue)).contains("in a cluster of one", "on two disks");
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void clusterOfOneGrowsThoughANewcomerIsGivenUp(long seed) {
    var cluster = new TestCluster(seed, 1, SHARDS);
    for (int node : List.of(2, 3)) {
      cluster.join(1, node, "");
      for (int shard = 0; shard < SHARDS; shard++) cluster.starve(node, Groups.stream(shard));
    }
    cluster.simulation.runFor(10_000);

    cluster.kill(2);
    cluster.feedAll();
    cluster.on(1, node -> node.admin().setDraining(2, true));

    awaitVoters(cluster, List.of(1, 3));
    cluster.eventually(
        10_000, () -> voters(cluster, Groups.stream(SHARDS - 1)).equals(List.of(1, 3)));
  }

  private static boolean hasJoined(TestCluster cluster, int id) {
    return cluster.on(id, node -> completedFuture(node.admin().hasJoined(id)));
  }

  private static boolean isTrusted(TestCluster cluster, int node) {
    return GROUPS.stream()
        .map(cluster.node(node).replicas()::get)
        .allMatch(replica -> replica != null && !replica.status().suspect());
  }

  private static void awaitVoters(TestCluster cluster, List<Integer> expected) {
    cluster.eventually(
        120_000, () -> GROUPS.stream().allMatch(group -> voters(cluster, group).equals(expected)));
  }

  private static List<Integer> voters(TestCluster cluster, int group) {
    return cluster.leaders(group).stream()
        .flatMap(leader -> cluster.node(leader).replicas().get(group).status().members().stream())
        .filter(member -> member.voter())
        .map(member -> member.node())
        .toList();
  }
}

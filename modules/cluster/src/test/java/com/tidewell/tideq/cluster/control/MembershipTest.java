package com.tidewell.tideq.cluster.control;

import static com.tidewell.tideq.cluster.TestCluster.REPLACE_AFTER_MILLIS;
import static com.tidewell.tideq.cluster.TestCluster.founder;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.api.RejectedException;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.Traffic;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.simkit.KnownBug;
import com.tidewell.tideq.simkit.SimNetwork;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

public class MembershipTest {
  private static List<Admin.NodeLoad> loads(TestCluster cluster) {
    return cluster.node(cluster.running().getLast()).backend(0).admin().nodes();
  }

  private static int replicasOn(TestCluster cluster, int node) {
    return loads(cluster).stream()
        .filter(load -> load.member().id() == node)
        .findFirst()
        .orElseThrow()
        .replicas();
  }

  /** No move is under way, every group has three running voters, and no node runs anything else. */
  private static boolean isSettled(TestCluster cluster) {
    var status = cluster.status(cluster.running().getLast());
    int shards = status.shards().size();
    if (loads(cluster).stream().mapToInt(Admin.NodeLoad::replicas).sum() != 3 * (shards + 1))
      return false;
    return IntStream.rangeClosed(0, 2 * shards)
        .allMatch(group -> {
          var hosts = cluster.hosts(Groups.shardOf(group));
          var leaders = cluster.leaders(group);
          return hosts.size() == 3
              && !leaders.isEmpty()
              && cluster.node(leaders.getFirst()).replicas().get(group).status().members().stream()
                  .map(member -> member.voter() ? member.node() : 0)
                  .toList()
                  .equals(hosts);
        });
  }

  private static void assertRejected(
      TestCluster cluster, Function<Admin, CompletableFuture<Member>> call, String reason) {
    assertThatThrownBy(() -> cluster.on(1, node -> call.apply(node.admin())))
        .cause()
        .isInstanceOf(RejectedException.class)
        .hasMessageContaining(reason);
  }

  @Test
  void growingFromThreeNodesToNineEvensOutWithNoFailedCall() {
    var cluster = new TestCluster(31, 3, 18);
    var traffic = new Traffic(cluster);

    for (int id = 4; id <= 9; id++) cluster.join(1, id, "");

    cluster.eventually(
        60_000,
        () ->
            loads(cluster).stream().filter(load -> load.replicas() >= 6).count() == 9
                && isSettled(cluster));
    cluster.simulation.runFor(5_000);
    assertThat(loads(cluster))
        .allSatisfy(load -> {
          assertThat(load.replicas()).isBetween(6, 7);
          assertThat(load.leads()).isEqualTo(2);
        });
    traffic.stopAndCheck();
    assertThat(traffic.failed()).isZero();
  }

  @Test
  void singleNodeGainsReplicasAsNodesJoin() {
    var cluster = new TestCluster(32, 1, 2);
    var traffic = new Traffic(cluster);
    cluster.join(1, 2, "");
    cluster.join(1, 3, "");

    cluster.eventually(60_000, () -> isSettled(cluster));
    cluster.kill(1);

    traffic.stopAndCheck();
  }

  @Test
  void everyFounderIsReplacedAndANodeThatWasAwayFindsTheCatalog() {
    var cluster = new TestCluster(33, 3, 3);
    var traffic = new Traffic(cluster);
    cluster.join(1, 4, "");
    cluster.on(4, node -> node.admin().setDraining(4, true));
    cluster.eventually(30_000, () -> replicasOn(cluster, 4) == 0);
    cluster.kill(4);
    for (int id = 5; id <= 7; id++) cluster.join(1, id, "");

    for (int founder : List.of(1, 2, 3)) {
      cluster.on(7, node -> node.admin().setDraining(founder, true));
      cluster.eventually(
          60_000,
          () -> replicasOn(cluster, founder) == 0 && cluster.node(founder).replicas().isEmpty());
    }
    cluster.on(7, node -> node.admin().removeNode(1));
    cluster.kill(1, 2);
    var queue = cluster.create(5, "late");
    cluster.start(4);

    assertThat(cluster.lookUp(4, "late")).isEqualTo(queue);
    assertThat(loads(cluster))
        .extracting(load -> load.member().id())
        .containsExactly(2, 3, 4, 5, 6, 7);
    traffic.stopAndCheck();
    assertThat(traffic.failed()).isZero();
  }

  @Test
  void newNodeFindsAClusterWhoseFoundersAreAllGone() {
    var cluster = withoutFounders(41);
    var queue = cluster.create(4, "jobs");

    cluster.join(4, 7, "");

    assertThat(cluster.lookUp(7, "jobs")).isEqualTo(queue);
  }

  /** Nodes 4 to 6 hold everything. */
  public static TestCluster withoutFounders(long seed) {
    var cluster = new TestCluster(seed, 3, 2);
    for (int id = 4; id <= 6; id++) cluster.join(1, id, "");
    for (int founder : List.of(1, 2, 3))
      cluster.on(6, node -> node.admin().setDraining(founder, true));
    cluster.eventually(
        60_000, () -> IntStream.of(1, 2, 3).allMatch(founder -> replicasOn(cluster, founder) == 0));
    for (int founder : List.of(1, 2, 3)) cluster.on(6, node -> node.admin().removeNode(founder));
    cluster.kill(1, 2, 3);
    return cluster;
  }

  @Test
  void deadNodeIsReplacedAfterTheGracePeriodAndNotBefore() {
    var cluster = new TestCluster(34, 5, 5);
    var traffic = new Traffic(cluster);
    int held = replicasOn(cluster, 1);
    cluster.kill(1);

    cluster.simulation.runFor(REPLACE_AFTER_MILLIS - 1_000);
    assertThat(replicasOn(cluster, 1)).isEqualTo(held);
    cluster.eventually(30_000, () -> isSettled(cluster));

    assertThat(replicasOn(cluster, 1)).isZero();
    cluster.start(1);
    cluster.eventually(60_000, () -> replicasOn(cluster, 1) >= 3 && isSettled(cluster));
    traffic.stopAndCheck();
  }

  @Test
  void deadNodeOfThreeIsReplacedByANewOne() {
    var cluster = new TestCluster(35, 3, 3);
    var traffic = new Traffic(cluster);
    cluster.kill(2);

    cluster.join(1, 4, "");
    cluster.on(1, node -> node.admin().setDraining(2, true));
    cluster.eventually(20_000, () -> isSettled(cluster));
    cluster.on(1, node -> node.admin().removeNode(2));

    cluster.kill(1);
    traffic.stopAndCheck();
  }

  @Test
  void zoneOutageStartsNoRebuild() {
    var cluster =
        new TestCluster(
            36,
            8,
            IntStream.rangeClosed(1, 8).mapToObj(id -> founder(id, "zone" + id % 4)).toList());
    var traffic = new Traffic(cluster);
    var before = loads(cluster);

    cluster.kill(1, 5);
    cluster.simulation.runFor(2 * REPLACE_AFTER_MILLIS);

    assertThat(loads(cluster)).isEqualTo(before);
    traffic.stopAndCheck();
    assertThat(traffic.failed()).isZero();
  }

  @Test
  void nodeThatOnlyTheCatalogsLeaderCannotReachIsNotReplaced() {
    var cluster = new TestCluster(37, 5, 10);
    int controller = cluster.leader(Groups.CATALOG_SHARD);
    var before = loads(cluster);

    cluster.network.cut(5, controller);
    cluster.simulation.runFor(2 * REPLACE_AFTER_MILLIS);

    assertThat(loads(cluster)).isEqualTo(before);
  }

  @Test
  void moveToANodeThatNeverCatchesUpIsAbandoned() {
    var cluster = new TestCluster(38, 3, 4);
    var traffic = new Traffic(cluster);
    cluster.join(1, 4, "");
    cluster.simulation.runUntil(() -> !cluster.node(4).shards().isEmpty());

    cluster.kill(4);

    cluster.eventually(3 * REPLACE_AFTER_MILLIS, () -> isSettled(cluster));
    traffic.stopAndCheck();
    assertThat(traffic.failed()).isZero();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void movesSurvivePowerCutsAtRandomMoments(long seed) {
    var cluster = new TestCluster(seed, 4, 4);
    var random = cluster.simulation.random();
    var traffic = new Traffic(cluster);
    cluster.join(1, 5, "");
    cluster.on(1, node -> node.admin().setDraining(1, true));

    for (int cuts = 0; cuts < 8; cuts++) {
      cluster.simulation.runFor(random.nextInt(1_200));
      int[] victims = random.ints(1 + random.nextInt(2), 1, 6).distinct().toArray();
      for (int victim : victims) cluster.cutPower(victim);
      cluster.simulation.runFor(random.nextInt(300));
      cluster.start(victims);
    }

    cluster.eventually(60_000, () -> cluster.node(1).replicas().isEmpty() && isSettled(cluster));
    cluster.kill(1);
    traffic.stopAndCheck();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void drainsBegunAndCalledOffAmidPartitionsPausesAndDeathsLoseNothing(long seed) {
    var cluster = new TestCluster(seed, 5, 4);
    var random = cluster.simulation.random();
    var traffic = new Traffic(cluster);
    cluster.network.setWeather(SimNetwork.Weather.FOUL);

    for (int round = 0; round < 8; round++) {
      int drained = random.nextInt(1, 6);
      boolean draining = random.nextBoolean();
      var _ =
          cluster.begin(random.nextInt(1, 6), node -> node.admin().setDraining(drained, draining));
      cluster.simulation.runFor(random.nextInt(3_000));
      int victim = random.nextInt(1, 6);
      switch (random.nextInt(4)) {
        case 0 -> cluster.network.isolate(victim);
        case 1 -> cluster.network.cut(victim, victim % 5 + 1);
        case 2 -> cluster.process(victim).pause();
        default -> cluster.cutPower(victim);
      }
      cluster.simulation.runFor(
          random.nextInt(6) == 0
              ? REPLACE_AFTER_MILLIS + random.nextInt(8_000)
              : random.nextInt(4_000));
      cluster.network.heal();
      cluster.process(victim).resume();
      if (!cluster.process(victim).isAlive()) cluster.start(victim);
    }

    cluster.network.setWeather(SimNetwork.Weather.FAIR);
    cluster.eventually(90_000, () -> isSettled(cluster));
    traffic.stopAndCheck();
  }

  static LongStream seeds() {
    return LongStream.concat(
            LongStream.range(0, Long.getLong("seeds", 20)),
            LongStream.of(21, 25, 32, 56, 57, 69, 97, 100, 115, 130, 133, 160, 161, 182))
        .distinct();
  }

  @Test
  void nodeWhoseFoundersWereEditedRefusesToStartAndKeepsItsData() {
    var cluster = new TestCluster(42, 3, 4);
    var traffic = new Traffic(cluster);
    var founders = cluster.founders;
    cluster.simulation.runFor(500);

    cluster.founders = IntStream.rangeClosed(1, 4).mapToObj(id -> founder(id, "")).toList();
    assertThatThrownBy(
            () -> {
              cluster.start(1);
              cluster.simulation.runFor(100);
            })
        .hasMessageContaining("they never change");

    cluster.founders = founders;
    cluster.start(1);
    cluster.kill(2);
    traffic.stopAndCheck();
  }

  @Test
  void newNodeWithOtherFoundersIsIgnored() {
    var cluster = new TestCluster(43, 3, 4);
    var traffic = new Traffic(cluster);
    cluster.simulation.runFor(500);

    cluster.founders = IntStream.rangeClosed(1, 4).mapToObj(id -> founder(id, "")).toList();
    cluster.start(4);
    cluster.simulation.runFor(15_000);

    assertThat(cluster.node(4).backend(0).admin().isReady()).isFalse();
    cluster.kill(4);
    traffic.stopAndCheck();
  }

  @Test
  void senselessChangesAreRejectedWithAReason() {
    var cluster = new TestCluster(39, 3, 1);

    assertRejected(
        cluster, admin -> admin.addNode(founder(2, "elsewhere").asMember()), "has been used");
    assertRejected(
        cluster, admin -> admin.addNode(founder(70_000, "").asMember()), "must be from 1");
    assertRejected(
        cluster,
        admin -> admin.addNode(new Member(4, "peer1", "", "", "", Member.Role.ACTIVE)),
        "has the address");
    assertRejected(cluster, admin -> admin.setDraining(2, true), "Add a node first");
    assertRejected(cluster, admin -> admin.removeNode(2), "still holds 2 replicas");
    assertRejected(cluster, admin -> admin.removeNode(9), "no node 9");
  }

  @Test
  void nodesThatJoinAtOnceGetAnIdEach() {
    var cluster = new TestCluster(41, 3, 1);

    List<Integer> ids =
        cluster.on(
            1,
            node -> {
              var first = node.admin().addNode(new Member(0, "x", "", "", "", Member.Role.ACTIVE));
              var second = node.admin().addNode(new Member(0, "y", "", "", "", Member.Role.ACTIVE));
              return first.thenCombine(second, (a, b) -> List.of(a.id(), b.id()));
            });

    assertThat(ids).containsExactlyInAnyOrder(4, 5);
  }

  @Test
  void nodeMayStopOnlyWhileItsGroupsCanSpareIt() {
    var cluster = new TestCluster(40, 3, 1);
    Function<Integer, List<String>> obstacles =
        id -> cluster.on(1, node -> node.admin().obstaclesToStop(id));
    assertThat(obstacles.apply(2)).isEmpty();

    cluster.kill(3);
    cluster.simulation.runFor(3_000);

    assertThat(obstacles.apply(2))
        .hasSize(3)
        .contains("The stream of shard 0 would have 1 of its 3 replicas up to date.");
    assertThat(obstacles.apply(3)).isEmpty();
  }

  @Test
  @KnownBug("Removing a running node strands the calls that it has under way")
  void aPollOutlastsTheRemovalOfItsNode() {
    var cluster = new TestCluster(1, 3, 1);
    var queue = cluster.create(1, "jobs");
    cluster.joinWithNoReplica(4);
    cluster.simulation.runFor(10_000);
    var poll = cluster.poll(4, queue, 5_000);

    cluster.on(1, node -> node.admin().removeNode(4));
    cluster.simulation.runFor(8_000);

    assertThat(poll).isCompleted();
  }
}

package com.tidewell.tideq.cluster.control;

import static com.tidewell.tideq.cluster.TestCluster.founder;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.Traffic;
import com.tidewell.tideq.cluster.placement.Groups;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BalancingTest {
  private static final int STEP_MILLIS = 50;

  /** Each queue gets so many sends a step. They are repeats, so nothing piles up. */
  private static void load(
      TestCluster cluster, List<Queue> queues, IntUnaryOperator sendsByShard, int seconds) {
    var messages =
        queues.stream()
            .map(queue ->
                cluster
                    .sendOf("load on " + queue.name() + " at " + cluster.simulation.nowMillis())
                    .messages()
                    .getFirst())
            .toList();
    for (int step = 0; step < seconds * 1000 / STEP_MILLIS; step++) {
      for (var queue : queues) {
        var message = messages.get(TestCluster.shardOf(queue));
        int sends = sendsByShard.applyAsInt(TestCluster.shardOf(queue));
        var _ =
            cluster.call(
                cluster.running().getLast(),
                queue,
                new Call.Send(Collections.nCopies(sends, message)));
      }
      cluster.simulation.runFor(STEP_MILLIS);
    }
  }

  private static List<Admin.NodeLoad> loads(TestCluster cluster) {
    return cluster.node(cluster.running().getLast()).backend(0).admin().nodes();
  }

  /** The busiest node's share of the sends, by where the leaders really are, against the mean. */
  private static double busiest(TestCluster cluster, int shards, IntUnaryOperator sendsByShard) {
    var sends = HashMultiset.<Integer>create();
    for (int shard = 0; shard < shards; shard++)
      sends.add(cluster.leader(shard), sendsByShard.applyAsInt(shard));
    return cluster.running().stream().mapToInt(sends::count).max().orElseThrow()
        * (double) cluster.running().size()
        / sends.size();
  }

  private static List<Long> terms(TestCluster cluster) {
    return cluster.status(1).shards().stream().map(shard -> shard.state().term()).toList();
  }

  @Test
  void leadsFollowTheTrafficOnceAndThenStayThroughAQuietSpellAndANewCatalogLeader() {
    var cluster = new TestCluster(81, 3, 9);
    var queues = cluster.queueOnEachShard(1);
    IntUnaryOperator sends = shard -> shard % 3 == 0 ? 15 : 2;
    assertThat(busiest(cluster, 9, sends)).isGreaterThan(2);

    load(cluster, queues, sends, 30);
    assertThat(busiest(cluster, 9, sends)).isLessThan(1.05);
    var terms = terms(cluster);

    load(cluster, queues, sends, 30);
    int old = cluster.leader(Groups.CATALOG_SHARD);
    cluster
        .node(old)
        .backend(0)
        .loop()
        .execute(
            () -> cluster.node(old).replicas().get(Groups.CATALOG).transferLeadership(old % 3 + 1));
    cluster.simulation.runFor(60_000);
    assertThat(cluster.leader(Groups.CATALOG_SHARD)).isNotEqualTo(old);
    load(cluster, queues, sends, 30);
    assertThat(terms(cluster)).isEqualTo(terms);
  }

  @Test
  void electionsAloneLoadSurvivorsEvenlyWithNoWordFromTheCatalog() {
    var cluster = new TestCluster(89, 3, 12);
    var queues = cluster.queueOnEachShard(1);
    IntUnaryOperator sends = shard -> shard == 0 || shard == 6 ? 15 : shard % 3 == 0 ? 3 : 9;
    load(cluster, queues, sends, 20);
    cluster.running().forEach(id -> cluster.starvePort(id, Ports.raft(Groups.CATALOG)));

    cluster.kill(1);
    cluster.simulation.runFor(100);

    assertThat(busiest(cluster, 12, sends)).isLessThan(1.05);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void anHeirThatIsInALongTurnStillGetsItsLeads(int late) {
    var cluster = new TestCluster(89, 3, 12);
    load(cluster, cluster.queueOnEachShard(1), _ -> 1, 8);

    cluster.process(late).pause();
    cluster.kill(1);
    cluster.simulation.runFor(60);
    cluster.process(late).resume();
    cluster.simulation.runFor(100);

    assertThat(busiest(cluster, 12, _ -> 1)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aNodeGetsItsLeadsBackOneByOneAndTheLightestFirst(long seed) {
    var cluster = new TestCluster(seed, 3, 9);
    var queues = cluster.queueOnEachShard(1);
    IntUnaryOperator sends = shard -> 18 - 6 * (shard / 3);
    load(cluster, queues, sends, 14);
    var own = IntStream.range(0, 9).filter(shard -> cluster.leader(shard) == 1).boxed().toList();
    assertThat(own).hasSize(3);
    cluster.node(1).declineLeads(true);
    cluster.simulation.runFor(3_000);

    cluster.node(1).declineLeads(false);

    for (int count = 1; count <= own.size(); count++) {
      int expected = count;
      Supplier<List<Integer>> led =
          () ->
              own.stream()
                  .filter(shard -> cluster.node(1).replicas().get(Groups.state(shard)).isLeader())
                  .toList();
      cluster.eventually(2_000, () -> led.get().size() >= expected);
      assertThat(led.get()).isEqualTo(own.subList(own.size() - count, own.size()));
    }
  }

  @Test
  void survivorsShareTheTrafficEvenlyAndAllLeadsGoBackAfterwards() {
    var cluster = new TestCluster(89, 3, 9);
    var queues = cluster.queueOnEachShard(1);
    IntUnaryOperator sends = shard -> shard == 0 ? 20 : 5;
    load(cluster, queues, sends, 40);
    Supplier<List<Integer>> leaders =
        () -> IntStream.range(0, 9).mapToObj(cluster::leader).toList();
    var before = leaders.get();
    int victim = cluster.leader(0);

    cluster.kill(victim);
    load(cluster, queues, sends, 3);
    assertThat(busiest(cluster, 9, sends)).isLessThan(1.15);

    cluster.start(victim);
    cluster.awaitReady();
    load(cluster, queues, sends, 15);
    assertThat(leaders.get()).isEqualTo(before);
  }

  @Test
  void nodesWhoseLinksFillTakeFewerLeadsWithoutOverloadingTheRest() {
    for (long seed : new long[] {90, 95, 99}) {
      var cluster = nineNodes(seed);
      var queues = cluster.queueOnEachShard(1);

      int overloadedSeconds = 0;
      for (int second = 0; second < 150; second++) {
        var full = fillWeakLinks(cluster);
        if (second >= 90 && !full.isEmpty()) overloadedSeconds++;
        load(cluster, queues, _ -> 11, 1);
      }

      assertThat(overloadedSeconds).isLessThan(15);
      assertThat(cluster.running()).noneMatch(cluster::isSlow);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {90, 95, 99})
  void nodesWhoseLinksFillKeepTheirLeadsIfThoseWouldOverloadTheRest(long seed) {
    var cluster = nineNodes(seed);
    var queues = cluster.queueOnEachShard(1);

    List<Long> terms = List.of();
    for (int second = 0; second < 150; second++) {
      var full = fillWeakLinks(cluster);
      if (second == 90) terms = terms(cluster);
      if (second >= 90) assertThat(full).allMatch(id -> id % 3 == 0);
      load(cluster, queues, _ -> 11, 1);
    }

    assertThat(terms(cluster)).isEqualTo(terms);
    assertThat(cluster.running()).noneMatch(cluster::isSlow);
  }

  @Test
  void aSurvivorWithFullLinksLeadsLessWhileAZoneIsAway() {
    assertThat(leadsOfASurvivorWithFullLinks()).isLessThan(5);
  }

  @Test
  void aSurvivorWithFullLinksDoesNotLeaveAllItsLeadsToItsOnlyPartner() {
    assertThat(leadsOfASurvivorWithFullLinks()).isGreaterThan(2);
  }

  private long leadsOfASurvivorWithFullLinks() {
    var cluster = nineNodes(91);
    var queues = cluster.queueOnEachShard(1);
    IntStream.of(2, 5, 8).forEach(cluster::kill);
    load(cluster, queues, _ -> 11, 12);
    assertThat(IntStream.range(0, 36).filter(shard -> cluster.leader(shard) == 4)).hasSize(6);

    cluster.network.delayBulkFrom(4, 100);
    load(cluster, queues, _ -> 11, 10);

    return IntStream.range(0, 36).filter(shard -> cluster.leader(shard) == 4).count();
  }

  private static TestCluster nineNodes(long seed) {
    return new TestCluster(
        seed,
        36,
        9,
        IntStream.rangeClosed(1, 9).mapToObj(id -> founder(id, "zone" + id % 3)).toList());
  }

  /** Delays the nodes that lead more than they can carry, and returns them. */
  private static List<Integer> fillWeakLinks(TestCluster cluster) {
    // The six stronger nodes cannot lead all 36 shards.
    IntUnaryOperator capacity = id -> id % 3 == 0 ? 3 : 5;
    var leads = HashMultiset.<Integer>create();
    for (int shard = 0; shard < 36; shard++) leads.add(cluster.leader(shard));
    var full =
        cluster.running().stream().filter(id -> leads.count(id) > capacity.applyAsInt(id)).toList();
    for (int id : cluster.running()) cluster.network.delayBulkFrom(id, full.contains(id) ? 100 : 0);
    return full;
  }

  @Test
  void noReplicaIsTradedWhileANodeWarmsUp() {
    var cluster =
        new TestCluster(
            82,
            12,
            IntStream.rangeClosed(1, 6).mapToObj(id -> founder(id, "zone" + id % 3)).toList());
    var queues = cluster.queueOnEachShard(1);
    IntUnaryOperator sends = shard -> shard % 2 == 0 ? 15 : 1;
    var sets = replicaSets(cluster, 12);

    cluster.node(2).declineLeads(true);
    load(cluster, queues, sends, 30);
    assertThat(replicaSets(cluster, 12)).isEqualTo(sets);

    cluster.node(2).declineLeads(false);
    load(cluster, queues, sends, 10);
    assertThat(replicaSets(cluster, 12)).isNotEqualTo(sets);
  }

  @Test
  void busyReplicaSetTradesShardsWithAQuietOne() {
    var cluster =
        new TestCluster(
            82,
            12,
            IntStream.rangeClosed(1, 6).mapToObj(id -> founder(id, "zone" + id % 3)).toList());
    var traffic = new Traffic(cluster);
    var queues = cluster.queueOnEachShard(1);
    IntUnaryOperator sends = shard -> shard % 2 == 0 ? 15 : 1;
    assertThat(busiest(cluster, 12, sends)).isGreaterThan(1.8);

    load(cluster, queues, sends, 70);
    assertThat(busiest(cluster, 12, sends)).isLessThan(1.15);
    assertThat(loads(cluster))
        .allSatisfy(node -> assertThat(node.replicaTraffic()).isBetween(90, 110));
    assertThat(traffic.failed()).isZero();
    traffic.stopAndCheck();
  }

  @Test
  void growingFromNineNodesToThePlannedTwentySevenEndsExactlyEvenWithNoFailedCall() {
    var cluster =
        new TestCluster(
            85,
            108,
            IntStream.rangeClosed(1, 9).mapToObj(id -> founder(id, "zone" + id % 3)).toList());
    var traffic = new Traffic(cluster);
    for (int id = 10; id <= 27; id++) cluster.join(1, id, "zone" + id % 3);
    long startMillis = cluster.simulation.nowMillis();

    // Three nodes have the catalog too.
    cluster.eventually(
        120_000,
        () ->
            loads(cluster).stream().allMatch(node -> node.leads() == 4 && node.replicas() >= 12)
                && loads(cluster).stream().mapToInt(Admin.NodeLoad::replicas).sum() == 27 * 12 + 3
                && busiest(cluster, 108, _ -> 1) == 1);
    System.out.println("Even after " + (cluster.simulation.nowMillis() - startMillis) + " ms");
    assertThat(traffic.failed()).isZero();
    traffic.stopAndCheck();
  }

  @Test
  void busyCellSwapsWholeShardsWithAQuietOneThroughTheLossOfTheCatalogsLeader() {
    var cluster =
        new TestCluster(
            87,
            12,
            3,
            IntStream.rangeClosed(1, 6).mapToObj(id -> founder(id, "zone" + id % 3)).toList());
    var traffic = new Traffic(cluster);
    var queues = cluster.queueOnEachShard(1);
    IntUnaryOperator sends = shard -> shard % 2 == 0 ? 15 : 1;
    assertThat(busiest(cluster, 12, sends)).isGreaterThan(1.8);

    for (int second = 0; second < 60 && replicaSets(cluster, 12).size() == 2; second++)
      load(cluster, queues, sends, 1);
    assertThat(replicaSets(cluster, 12)).hasSizeGreaterThan(2);
    int leader = cluster.leader(Groups.CATALOG_SHARD);
    cluster.kill(leader);
    cluster.start(leader);
    cluster.awaitReady();

    load(cluster, queues, sends, 60);
    assertThat(replicaSets(cluster, 12)).containsOnly(Set.of(1, 2, 3), Set.of(4, 5, 6));
    assertThat(busiest(cluster, 12, sends)).isLessThan(1.15);
    traffic.stopAndCheck();
  }

  @Test
  void nodesThatJoinOneByOneEndInCells() {
    var cluster =
        new TestCluster(
            88,
            72,
            9,
            IntStream.rangeClosed(1, 9).mapToObj(id -> founder(id, "zone" + id % 3)).toList());
    var traffic = new Traffic(cluster);
    for (int id = 10; id <= 18; id++) {
      cluster.join(1, id, "zone" + id % 3);
      cluster.simulation.runFor(3_000);
    }

    cluster.eventually(
        120_000,
        () -> {
          var sets = replicaSets(cluster, 72);
          return loads(cluster).stream()
              .allMatch(node ->
                  node.leads() == 4
                      && sets.stream()
                              .filter(set -> set.contains(node.member().id()))
                              .flatMap(Set::stream)
                              .distinct()
                              .count()
                          <= 7);
        });
    assertThat(traffic.failed()).isZero();
    traffic.stopAndCheck();
  }

  private static Set<Set<Integer>> replicaSets(TestCluster cluster, int shards) {
    return IntStream.range(0, shards)
        .mapToObj(shard -> Set.copyOf(cluster.hosts(shard)))
        .collect(Collectors.toSet());
  }

  @Test
  void tradesFollowAGrowthWithoutARest() {
    var cluster =
        new TestCluster(
            86,
            108,
            IntStream.rangeClosed(1, 3).mapToObj(id -> founder(id, "zone" + id % 3)).toList());
    var busy =
        cluster.queueOnEachShard(1).stream()
            .filter(queue -> TestCluster.shardOf(queue) < 12)
            .toList();
    load(cluster, busy, _ -> 15, 25);
    for (int id = 4; id <= 6; id++) cluster.join(1, id, "zone" + id % 3);

    cluster.eventually(
        120_000, () -> loads(cluster).stream().allMatch(node -> node.replicas() <= 55));
    assertThat(loads(cluster)).anyMatch(node -> node.replicaTraffic() > 150);
    // Rounds of trades follow, 6 s apart. A rest after the growth would take 90 s.
    long startMillis = cluster.simulation.nowMillis();
    int rounds = Math.ceilDiv(busiest(cluster) - 110, 15);
    for (int busiest = busiest(cluster); busiest > 110; busiest = busiest(cluster)) {
      int before = busiest;
      cluster.eventually(7_000, () -> busiest(cluster) < before);
    }
    assertThat(cluster.simulation.nowMillis() - startMillis).isLessThanOrEqualTo(rounds * 6_400L);
  }

  /** A replica counts once its move has ended. */
  private static int busiest(TestCluster cluster) {
    cluster.eventually(
        7_000, () -> loads(cluster).stream().allMatch(node -> node.replicas() <= 55));
    return loads(cluster).stream().mapToInt(Admin.NodeLoad::replicaTraffic).max().orElseThrow();
  }

  @Test
  void backlogsAreSpreadOverTheDisks() {
    var cluster =
        new TestCluster(
            83,
            8,
            IntStream.rangeClosed(1, 6).mapToObj(id -> founder(id, "zone" + id % 3)).toList());
    var deep =
        cluster.queueOnEachShard(1).stream()
            .filter(queue -> cluster.hosts(TestCluster.shardOf(queue)).contains(1))
            .toList();
    for (var queue : deep) {
      for (int i = 0; i < 30; i++) cluster.send(1, queue, "x".repeat(10_000));
    }

    cluster.eventually(30_000, () -> loads(cluster).getFirst().replicaBytes() > 150);
    cluster.eventually(
        60_000, () -> loads(cluster).stream().allMatch(node -> node.replicaBytes() <= 110));
    for (var queue : deep) assertThat(cluster.drain(2, queue)).hasSize(30);
  }

  @Test
  void aBatchOfNewQueuesIsSpreadEvenlyOverShardsThatDifferALittle() {
    var cluster = new TestCluster(84, 3, 6);
    var queues = cluster.queueOnEachShard(1);
    for (int i = 0; i < 300; i++) cluster.create(2, "old-" + i);
    load(cluster, queues, shard -> shard % 2 == 0 ? 15 : 8, 25);

    var onShard = HashMultiset.<Integer>create();
    for (int i = 0; i < 60; i++) onShard.add(TestCluster.shardOf(cluster.create(2, "new-" + i)));

    assertThat(IntStream.range(0, 6).map(onShard::count)).allMatch(n -> n >= 8 && n <= 12);
  }

  @Test
  void newQueuesAvoidABusyShard() {
    var cluster = new TestCluster(84, 3, 6);
    var queues = cluster.queueOnEachShard(1);
    load(cluster, queues, shard -> shard == 0 ? 50 : 1, 25);

    var onShard = HashMultiset.<Integer>create();
    for (int i = 0; i < 120; i++) onShard.add(TestCluster.shardOf(cluster.create(2, "new-" + i)));
    assertThat(onShard.count(0)).isLessThan(onShard.count(1) / 3);
  }
}

package com.tidewell.tideq.cluster.placement;

import static com.tidewell.tideq.cluster.placement.FirstPlacementTest.members;
import static com.tidewell.tideq.cluster.placement.PlannerTest.ALL_WELL;
import static com.tidewell.tideq.cluster.placement.PlannerTest.counts;
import static com.tidewell.tideq.cluster.placement.PlannerTest.first;
import static com.tidewell.tideq.cluster.placement.PlannerTest.settle;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WeightedPlannerTest {
  private static final int QUEUES = 60_000;
  private static final int SEEDS = Integer.getInteger("seeds", 5);

  /** Zipf traffic on random shards, with the queues that status would name widened or not. */
  static Loads zipf(long seed, int nodes, int shards, boolean widened) {
    var random = new SplittableRandom(seed);
    double all = IntStream.rangeClosed(1, QUEUES).mapToDouble(rank -> 1.0 / rank).sum();
    double[] traffic = new double[shards];
    for (int rank = QUEUES; rank >= 1; rank--) {
      double share = 1.0 / rank / all;
      int home = random.nextInt(shards);
      boolean named = (traffic[home] + share) * nodes > 1.15;
      long width = widened && named ? Math.clamp(Math.round(2 * share * nodes), 2, 64) : 1;
      traffic[home] += share / width;
      if (width == 1) continue;
      IntStream.range(0, shards)
          .filter(shard -> shard != home)
          .boxed()
          .sorted(Comparator.comparingDouble(shard -> traffic[shard]))
          .limit(width - 1)
          .forEach(shard -> traffic[shard] += share / width);
    }
    var weights = new TreeMap<Integer, Weight>();
    for (double each : traffic)
      weights.put(weights.size(), new Weight((int) Math.round(100 * each * shards), 100));
    return new Loads(weights, Map.of(), Map.of(), true);
  }

  /** The busiest node's total, against the average node's. */
  static double busiest(
      int nodes,
      Map<Integer, Placement> placements,
      Function<Placement, List<Integer>> bearers,
      IntUnaryOperator weight) {
    var totals = HashMultiset.<Integer>create();
    placements.forEach((shard, placement) ->
        bearers.apply(placement).forEach(node -> totals.add(node, weight.applyAsInt(shard))));
    return totals.elementSet().stream().mapToInt(totals::count).max().orElseThrow()
        * (double) nodes
        / totals.size();
  }

  static double busiestLeader(int nodes, Map<Integer, Placement> placements, Loads loads) {
    return busiest(
        nodes,
        placements,
        placement -> List.of(placement.preferred()),
        shard -> loads.weight(shard).traffic());
  }

  /** Against the average node, which no placement can beat. */
  static double heaviestShard(int nodes, Loads loads) {
    var traffic = loads.weights().values().stream().mapToInt(Weight::traffic).summaryStatistics();
    return (double) traffic.getMax() * nodes / traffic.getSum();
  }

  @ParameterizedTest
  @CsvSource({"3,32,1.08", "9,36,1.2", "27,108,1.2", "81,324,1.25"})
  void zipfTrafficEndsUpNearlyEven(int nodes, int shards, double most) {
    for (int seed = 0; seed < SEEDS; seed++) {
      var members = members(nodes, 3, nodes);
      var placements = first(members, shards);
      var loads = zipf(seed, nodes, shards, true);
      double before = busiestLeader(nodes, placements, loads);
      long moved = settle(members, placements, ALL_WELL, loads);
      double after = busiestLeader(nodes, placements, loads);
      System.out.printf(
          "%d nodes: busiest leader from %.2f to %.2f of the mean, %d replicas moved, %d replica sets%n",
          nodes,
          before,
          after,
          moved,
          placements.values().stream().map(Placement::replicas).distinct().count());

      // One round of widening can leave a shard that has a second busy queue too heavy.
      assertThat(after).isLessThan(Math.max(most, 1.01 * heaviestShard(nodes, loads)));
      assertThat(counts(placements, Placement::replicas).values())
          .containsOnly(3L * shards / nodes);
      assertThat(placements.values())
          .allMatch(placement ->
              placement.replicas().stream().map(node -> node % 3).distinct().count() == 3);
    }
  }

  @Test
  void growthFromNineNodesToTwentySevenSeldomLeavesOneUnderused() {
    int underused = 0;
    for (int seed = 0; seed < 40; seed++) {
      var placements = first(members(9, 3, 9), 108);
      var loads = zipf(seed, 27, 108, true);
      settle(members(9, 3, 9), placements, ALL_WELL, loads);
      settle(members(27, 3, 27), placements, ALL_WELL, loads);

      int[] led = new int[27];
      placements.forEach(
          (shard, placement) -> led[placement.preferred() - 1] += loads.weight(shard).traffic());
      var traffic = IntStream.of(led).summaryStatistics();
      if (traffic.getMin() < 0.85 * traffic.getAverage()) underused++;
    }
    // With four leads a node, some sets of weights leave no better chain.
    assertThat(underused).isLessThanOrEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(ints = {27, 243})
  void shardThatOutweighsANodeGetsALeaderToItself(int nodes) {
    var members = members(nodes, 3, nodes);
    var placements = first(members, 4 * nodes);
    var loads = zipf(1, nodes, 4 * nodes, false);
    double before = busiestLeader(nodes, placements, loads);
    long moved = settle(members, placements, ALL_WELL, loads);
    double after = busiestLeader(nodes, placements, loads);
    System.out.printf(
        "%d nodes, none widened: from %.2f to %.2f, %d replicas moved%n",
        nodes, before, after, moved);

    assertThat(after).isLessThan(1.01 * heaviestShard(nodes, loads));
  }

  @Test
  void fullShardsAreSpreadOverTheNodes() {
    var members = members(9, 3, 9);
    var placements = first(members, 36);
    var weights = new TreeMap<Integer, Weight>();
    placements.forEach((shard, placement) ->
        weights.put(shard, new Weight(100, placement.replicas().contains(1) ? 200 : 50)));
    var loads = new Loads(weights, Map.of(), Map.of(), true);

    settle(members, placements, ALL_WELL, loads);
    assertThat(busiest(9, placements, Placement::replicas, shard -> loads.weight(shard).bytes()))
        .isLessThanOrEqualTo(1.1);
  }

  @Test
  void nodeWithoutRoomGetsOnlyTheShardsThatFit() {
    var members = members(4, 0, 4);
    var placements = first(members.subList(0, 3), 4);
    var held = Map.of(0, 600L, 1, 600L, 2, 400L, 3, 600L);

    settle(members, placements, ALL_WELL, new Loads(Map.of(), held, Map.of(4, 1_000L), true));
    assertThat(placements.keySet())
        .filteredOn(shard -> placements.get(shard).replicas().contains(4))
        .containsExactly(2);
  }

  @Test
  void leadsStayWhileNoNodeIsClearlyOffTheAverage() {
    var members = members(3, 3, 3);
    var placements = first(members, 60);
    var weights = new TreeMap<Integer, Weight>();
    placements.forEach(
        (shard, placement) -> weights.put(shard, new Weight(88 + 6 * placement.preferred(), 100)));
    var loads = new Loads(weights, Map.of(), Map.of(), true);

    assertThat(Planner.plan(members, placements, ALL_WELL, loads, Cells.UNDIVIDED)).isEmpty();
  }

  @Test
  void smallDifferencesMoveNothing() {
    var members = members(3, 3, 3);
    var placements = first(members, 33);
    var weights = new TreeMap<Integer, Weight>();
    placements.forEach(
        (shard, placement) -> weights.put(shard, new Weight(94 + 3 * placement.preferred(), 100)));

    assertThat(
            Planner.plan(
                members,
                placements,
                ALL_WELL,
                new Loads(weights, Map.of(), Map.of(), true),
                Cells.UNDIVIDED))
        .isEmpty();
  }
}

package com.tidewell.tideq.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The busy parts of one queue get different leaders, unless a node is too weak for its own. */
class SiblingsTest {
  private static final Set<Integer> NODES = new TreeSet<>(List.of(1, 2, 3));
  private static final Siblings PARTS = new Siblings(new TreeMap<>(Map.of(0, 7L, 1, 7L, 2, 7L)));

  private final Map<Integer, Placement> placements = new TreeMap<>();
  private final Map<Integer, Weight> weights = new TreeMap<>();
  private Capacities capacities = Capacities.ALL_FULL;

  private void shard(int traffic, int leader) {
    weights.put(placements.size(), new Weight(traffic, 100));
    placements.put(placements.size(), Placement.settled(List.copyOf(NODES), leader));
  }

  private Multiset<Integer> traffic() {
    var traffic = HashMultiset.<Integer>create();
    placements.forEach(
        (shard, each) -> traffic.add(each.preferred(), weights.get(shard).traffic()));
    return traffic;
  }

  private void settle() {
    for (int round = 0; round < 10; round++) {
      var before = Map.copyOf(placements);
      var traffic = traffic();
      capacities.handicap(traffic, NODES, traffic.size());
      var loads = new Loads(weights, capacities, Map.of(), Map.of(), false);
      new LeadBalancer(placements, traffic, loads, PARTS, _ -> true).balance(NODES, 107);
      if (placements.equals(before)) return;
    }
    throw new AssertionError("leads are still moving");
  }

  private List<Integer> leadersOfParts() {
    return IntStream.range(0, 3).mapToObj(shard -> placements.get(shard).preferred()).toList();
  }

  @Test
  void twoPartsUnderOneLeaderArePartedThoughTheTrafficIsEven() {
    for (int leader : List.of(1, 1, 2, 2, 3, 3)) shard(100, leader);

    settle();

    assertThat(leadersOfParts()).doesNotHaveDuplicates();
    assertThat(NODES).allMatch(node -> traffic().count(node) == 200);
  }

  @Test
  void balancingPassesOtherLeadsAndLeavesThePartsApart() {
    for (int leader : List.of(1, 2, 3)) shard(200, leader);
    for (int leader : List.of(1, 1, 1, 1, 1, 3)) shard(100, leader);

    settle();

    assertThat(leadersOfParts()).doesNotHaveDuplicates();
    assertThat(NODES).allMatch(node -> traffic().count(node) == 400);
  }

  @Test
  void aWeakNodeStillLosesItsPart() {
    for (int leader : List.of(1, 2, 3)) shard(100, leader);
    for (int leader : List.of(1, 2, 3, 1, 2, 3)) shard(20, leader);
    capacities = new Capacities(Map.of(1, 20));

    settle();

    assertThat(leadersOfParts()).doesNotContain(1);
  }

  @Test
  void aNodeWithAHotShardOfItsOwnTakesNoPart() {
    for (int leader : List.of(1, 1, 2)) shard(100, leader);
    shard(1_000, 3);

    settle();

    assertThat(leadersOfParts()).doesNotContain(3);
  }

  @Test
  void balancingEndsWhateverTheWeightsAndCapacities() {
    var random = new Random(1);
    for (int trial = 0; trial < 2_000; trial++) {
      placements.clear();
      for (int shard = 3 + random.nextInt(8); shard > 0; shard--)
        shard(1 + random.nextInt(400), 1 + random.nextInt(3));
      capacities = new Capacities(Map.of(1, random.nextBoolean() ? 100 : 36));

      settle();
    }
  }
}

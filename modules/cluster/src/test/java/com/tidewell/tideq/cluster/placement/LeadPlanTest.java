package com.tidewell.tideq.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeadPlanTest {
  private final List<Member> members = new ArrayList<>();
  private final SortedMap<Integer, Placement> placements = new TreeMap<>();
  private final Map<Integer, Weight> weights = new HashMap<>();
  private final Map<Integer, Integer> capacities = new HashMap<>();

  private void found(int nodes, int shards) {
    IntStream.rangeClosed(1, nodes)
        .forEach(
            id -> members.add(new Member(id, "", "", "zone" + id % 3, "", Member.Role.ACTIVE)));
    FirstPlacement.of(members, shards, 9).forEach(each -> placements.put(placements.size(), each));
  }

  /** Each shard goes by the plan of one of its own nodes. */
  private int leader(int shard, IntPredicate isAway) {
    var placement = placements.get(shard);
    return LeadPlan.around(
            placement.preferred(), members, placements, weights, new Capacities(capacities))
        .ranking(shard, placement, isAway)
        .getFirst();
  }

  /** Of the mean. */
  private double busiest(IntPredicate isAway) {
    var traffic = new HashMap<Integer, Integer>();
    for (int shard : placements.keySet()) {
      int weight = weights.getOrDefault(shard, Weight.AVERAGE).traffic();
      traffic.merge(leader(shard, isAway), weight, Integer::sum);
    }
    assertThat(traffic.keySet()).noneMatch(isAway::test);
    var all = traffic.values().stream().mapToInt(each -> each).summaryStatistics();
    return all.getMax() / all.getAverage();
  }

  @Test
  void preferredNodesLeadWhileNobodyIsAway() {
    found(9, 36);
    weights.put(0, new Weight(900, 100));

    placements.forEach((shard, placement) ->
        assertThat(leader(shard, _ -> false)).isEqualTo(placement.preferred()));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 9, 27})
  void survivorsOfAZoneAreLoadedEvenly(int nodes) {
    found(nodes, 4 * nodes);

    for (int zone : List.of(0, 1, 2)) assertThat(busiest(id -> id % 3 == zone)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void soTheyAreByWeight(long seed) {
    found(3, 12);
    var random = new SplittableRandom(seed);
    placements
        .keySet()
        .forEach(shard -> weights.put(shard, new Weight(random.nextInt(20, 200), 1)));

    for (int node : List.of(1, 2, 3)) assertThat(busiest(id -> id == node)).isLessThan(1.06);
  }

  @Test
  void heirOfAVeryBusyShardGivesUpSomeOfItsOwn() {
    found(3, 12);
    weights.put(0, new Weight(700, 100));

    assertThat(busiest(id -> id == placements.get(0).preferred())).isEqualTo(1);
  }

  @Test
  void drainingNodeIsNobodysHeirUnlessItIsTheLast() {
    found(3, 12);
    members.set(1, members.get(1).withRole(Member.Role.DRAINING));

    for (int shard : placements.keySet()) {
      assertThat(leader(shard, id -> id == 1)).isEqualTo(3);
      assertThat(leader(shard, id -> id != 2)).isEqualTo(2);
    }
  }

  @Test
  void survivorsShareByTheirCapacities() {
    found(3, 12);
    capacities.put(2, 50);

    assertThat(placements.keySet().stream().filter(shard -> leader(shard, node -> node == 1) == 2))
        .hasSize(4);
  }

  @Test
  void allReplicasOfAShardAgreeOnItsHeir() {
    found(27, 108);
    var random = new SplittableRandom(1);
    placements.keySet().forEach(shard -> weights.put(shard, new Weight(random.nextInt(1, 400), 1)));

    placements.forEach((shard, placement) -> {
      IntPredicate isAway = node -> node == placement.preferred();
      for (int node : placement.replicas()) {
        var plan = LeadPlan.around(node, members, placements, weights, new Capacities(capacities));
        assertThat(plan.ranking(shard, placement, isAway).getFirst())
            .isEqualTo(leader(shard, isAway));
      }
    });
  }
}

package com.tidewell.tideq.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.tidewell.tideq.api.Member;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskReliefTest {
  private static final int SHARDS = 108;

  private final List<Member> members =
      IntStream.rangeClosed(1, 27)
          .mapToObj(id -> new Member(id, "", "", "z" + id % 3, "", Member.Role.ACTIVE))
          .toList();

  private final Set<Integer> nodes = Set.copyOf(members.stream().map(Member::id).toList());
  private final NavigableMap<Integer, Placement> placements = new TreeMap<>();
  private final Map<Integer, Long> held = new TreeMap<>();
  private final Map<Integer, Weight> weights = new TreeMap<>();
  private IntToLongFunction capacity = _ -> 18_000;

  DiskReliefTest() {
    FirstPlacement.of(members, SHARDS, Cells.UNBOUNDED)
        .forEach(each -> placements.put(placements.size(), each));
  }

  /** A node holds about 12,000. Traffic pulls the other way. */
  private void drawSizes(long seed) {
    var random = new SplittableRandom(seed);
    for (int shard = 0; shard < SHARDS; shard++) {
      held.put(shard, (long) (300 - 700 * Math.log(1 - random.nextDouble())));
      weights.put(shard, new Weight(random.nextInt(20, 180), 100));
    }
  }

  private long heldBy(int node) {
    return Maps.filterValues(placements, each -> each.replicas().contains(node)).keySet().stream()
        .mapToLong(held::get)
        .sum();
  }

  private double fullest() {
    return nodes.stream()
        .mapToDouble(node -> (double) heldBy(node) / capacity.applyAsLong(node))
        .max()
        .orElseThrow();
  }

  /** Carries out plans until there is none, and gives the replicas that moved. */
  private long settle(int timesAhead, boolean mayExchange) {
    var capacities = Maps.toMap(nodes, capacity::applyAsLong);
    var outlook = new Outlook(Maps.transformValues(held, bytes -> timesAhead * bytes), capacities);
    var loads = new Loads(weights, Capacities.ALL_FULL, held, Map.of(), outlook, mayExchange);
    var health = new Health(nodes, Set.of(), Set.of());
    long moved = 0;
    for (int round = 0; round < 100; round++) {
      var changes = Planner.plan(members, placements, health, loads, Cells.UNDIVIDED);
      if (changes.isEmpty()) return moved;
      moved += changes.values().stream().filter(Placement::isMoving).count();
      changes.forEach((shard, next) -> placements.put(shard, next.advanced().advanced()));
    }
    throw new AssertionError("the moves never end");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void fullDisksAreRelievedAndTradesForTrafficDoNotFillThemAgain(long seed) {
    drawSizes(seed);
    assertThat(fullest()).isGreaterThan(0.78);

    settle(1, false);
    assertThat(fullest()).isLessThan(0.76);

    assertThat(settle(1, true)).isPositive();
    assertThat(fullest()).isLessThan(0.76);
  }

  @Test
  void aSmallerDiskGetsSmallerShards() {
    drawSizes(1);
    capacity = node -> node == 5 ? 10_000 : 40_000;
    assertThat(fullest()).isGreaterThan(0.9);

    settle(1, false);

    assertThat(fullest()).isLessThan(0.76);
  }

  @Test
  void unevenDisksAreLeftAloneUntilTheyAreHeadingForFull() {
    drawSizes(1);
    capacity = _ -> 45_000;

    assertThat(settle(1, false)).isZero();
    assertThat(settle(3, false)).isPositive();
  }

  @Test
  void nearlyEmptyDisksAreLeftAloneHoweverFastTheyFill() {
    drawSizes(1);
    capacity = _ -> 180_000;

    assertThat(settle(10, false)).isZero();
  }
}

package com.tidewell.tideq.cluster.placement;

import static com.tidewell.tideq.cluster.placement.FirstPlacementTest.members;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.Member;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlannerTest {
  static final Health ALL_WELL = withDead(Set.of(), Set.of());

  static final Loads UNWEIGHED = new Loads(Map.of(), Map.of(), Map.of(), true);

  static Health withDead(Set<Integer> dead, Set<Integer> leaderless) {
    var up =
        IntStream.rangeClosed(1, 1000)
            .filter(node -> !dead.contains(node))
            .boxed()
            .collect(Collectors.toSet());
    return new Health(up, dead, leaderless);
  }

  static NavigableMap<Integer, Placement> first(List<Member> founders, int shards) {
    return first(founders, shards, Cells.UNBOUNDED);
  }

  static NavigableMap<Integer, Placement> first(List<Member> founders, int shards, int cellSize) {
    var placements = new TreeMap<Integer, Placement>();
    FirstPlacement.of(founders, shards, cellSize)
        .forEach(placement -> placements.put(placements.size(), placement));
    return placements;
  }

  /**
   * Plans, and lets each move take a step, until there is nothing to do. Returns the replicas
   * moved.
   */
  @CanIgnoreReturnValue
  private static long settle(
      List<Member> members, NavigableMap<Integer, Placement> placements, Health health) {
    return settle(members, placements, health, UNWEIGHED);
  }

  @CanIgnoreReturnValue
  static long settle(
      List<Member> members,
      NavigableMap<Integer, Placement> placements,
      Health health,
      Loads loads) {
    return settle(members, placements, health, loads, Cells.UNDIVIDED);
  }

  @CanIgnoreReturnValue
  static long settle(
      List<Member> members,
      NavigableMap<Integer, Placement> placements,
      Health health,
      Loads loads,
      Cells cells) {
    long moved = 0;
    for (int round = 0; round < 500; round++) {
      var changes = Planner.plan(members, placements, health, loads, cells);
      placements.putAll(changes);
      if (changes.isEmpty() && placements.values().stream().noneMatch(Placement::isMoving))
        return moved;
      moved += changes.values().stream().filter(Placement::isMoving).count();
      assertThat(
              counts(
                      placements,
                      placement ->
                          placement.joining() == 0 ? List.of() : List.of(placement.joining()))
                  .values())
          .allMatch(arriving -> arriving <= Planner.MOVES_PER_NODE);
      placements.replaceAll((_, placement) -> placement.advanced());
    }
    throw new AssertionError("still moving");
  }

  static Map<Integer, Long> counts(
      Map<Integer, Placement> placements, Function<Placement, List<Integer>> nodes) {
    return placements.values().stream()
        .flatMap(placement -> nodes.apply(placement).stream())
        .collect(Collectors.groupingBy(node -> node, Collectors.counting()));
  }

  @ParameterizedTest
  @CsvSource({"3,0,32", "5,0,32", "27,3,108", "100,5,400", "999,3,3996", "1000,0,4000"})
  void newClusterMovesNoReplica(int nodes, int zones, int shards) {
    var members = members(nodes, zones, nodes);

    assertThat(settle(members, first(members, shards), ALL_WELL)).isZero();
  }

  @Test
  void aNodeThatRestartsChangesNoPreferredNode() {
    var members = members(9, 3, 9);
    for (int seed = 0; seed < 10; seed++) {
      var placements = first(members, 36);
      var weights = WeightedPlannerTest.zipf(seed, 9, 36, true).weights();
      var loads = new Loads(weights, Map.of(), Map.of(), false);
      settle(members, placements, ALL_WELL, loads);

      for (var restarting : members) {
        var up = new HashSet<>(ALL_WELL.up());
        up.remove(restarting.id());
        var health = new Health(up, Set.of(), Set.of());
        assertThat(Planner.plan(members, placements, health, loads, Cells.UNDIVIDED)).isEmpty();
      }
    }
  }

  @Test
  void growingFromNineToTwentySevenEvensOutWithinZonesAndKeepsReplicaSetsFew() {
    var members = members(27, 3, 27);
    var placements = first(members.subList(0, 9), 108);

    long moved = settle(members, placements, ALL_WELL);

    assertThat(counts(placements, Placement::replicas).values()).hasSize(27).containsOnly(12L);
    assertThat(counts(placements, placement -> List.of(placement.preferred())).values())
        .hasSize(27)
        .containsOnly(4L);
    assertThat(placements.values())
        .allMatch(placement ->
            placement.replicas().stream().map(node -> node % 3).distinct().count() == 3);
    assertThat(moved).isLessThanOrEqualTo(18 * 12 + 10);
    assertThat(placements.values().stream().map(Placement::replicas).distinct().count())
        .isLessThanOrEqualTo(54);
  }

  @Test
  void zonesOfUnequalSizeAreEvenedOutByAFewMoves() {
    var members = members(1000, 3, 1000);
    var placements = first(members, 4000);

    assertThat(settle(members, placements, ALL_WELL)).isLessThan(20);

    assertThat(counts(placements, Placement::replicas).values())
        .allMatch(replicas -> replicas >= 11 && replicas <= 13);
  }

  @Test
  void deadNodeIsReplacedWithinItsZone() {
    var members = members(27, 3, 27);
    var placements = first(members, 108);

    assertThat(settle(members, placements, withDead(Set.of(4), Set.of()))).isEqualTo(12);

    assertThat(counts(placements, Placement::replicas)).doesNotContainKey(4);
    assertThat(placements.values())
        .allMatch(placement ->
            placement.replicas().stream().map(node -> node % 3).distinct().count() == 3);
  }

  @Test
  void replicasStayOnDistinctMachinesWhenOneMachineGainsManyNodes() {
    var members = new ArrayList<>(members(6, 0, 3));
    var placements = first(members, 36);
    for (int id = 7; id <= 12; id++)
      members.add(new Member(id, "", "", "", "m3", Member.Role.ACTIVE));

    settle(members, placements, ALL_WELL);

    assertThat(counts(placements, Placement::replicas)).hasSize(12);
    for (var placement : placements.values()) {
      assertThat(placement.replicas().stream().map(node -> members.get(node - 1).machine()))
          .hasSize(3)
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void manyDeadNodesAreNotReplaced() {
    var members = members(27, 3, 27);
    var dead = Set.of(1, 5, 9);

    assertThat(settle(members, first(members, 108), withDead(dead, Set.of()))).isZero();
  }

  @Test
  void shardWithoutALeaderIsLeftAlone() {
    var members = members(6, 0, 6);

    assertThat(
            Planner.plan(
                members,
                first(members, 4),
                withDead(Set.of(1), Set.of(0)),
                UNWEIGHED,
                Cells.UNDIVIDED))
        .containsOnlyKeys(2);
  }

  @ParameterizedTest
  @CsvSource({"5,12", "4,12", "27,108"})
  void replicasThatShareAZoneAreMovedApartOnceThereIsAThird(int nodes, int shards) {
    var members = members(nodes, 3, nodes);
    var placements =
        first(members.stream().filter(member -> member.id() % 3 != 0).toList(), shards);
    placements.put(Groups.CATALOG_SHARD, placements.get(0));

    settle(members, placements, ALL_WELL);

    assertThat(placements.values())
        .allMatch(placement ->
            placement.replicas().stream().map(node -> node % 3).distinct().count() == 3);
  }

  @Test
  void moveBetweenTwoDeadNodesGoesOnToAThirdButWaitsWithoutOne() {
    var placements = new TreeMap<>(Map.of(0, new Placement(List.of(1, 2, 4), 1, 0, 3)));
    var health = withDead(Set.of(3, 4), Set.of());

    assertThat(Planner.plan(members(4, 0, 4), placements, health, UNWEIGHED, Cells.UNDIVIDED))
        .isEmpty();
    assertThat(Planner.plan(members(5, 0, 5), placements, health, UNWEIGHED, Cells.UNDIVIDED))
        .containsExactly(Map.entry(0, new Placement(List.of(1, 2, 4), 1, 5, 4)));
  }

  @Test
  void divergedNewcomerThatIsSentAwayDoesNotTakeADeadReplicasPlace() {
    var members = members(5, 0, 5);
    var abandoned = Placement.settled(List.of(1, 2, 3), 1).moving(3, 4).abandoned();
    var placements = new TreeMap<>(Map.of(0, abandoned));
    var health =
        new Health(
            Set.of(1, 3, 4, 5),
            Set.of(2),
            Set.of(),
            Map.of(),
            ImmutableSetMultimap.of(0, 4),
            false);

    assertThat(Planner.plan(members, placements, health, UNWEIGHED, Cells.UNDIVIDED)).isEmpty();
    settle(members, placements, health);

    assertThat(placements).containsValue(Placement.settled(List.of(1, 3, 5), 1));
  }
}

package com.tidewell.tideq.cluster.placement;

import static com.tidewell.tideq.cluster.placement.FirstPlacementTest.members;
import static com.tidewell.tideq.cluster.placement.PlannerTest.ALL_WELL;
import static com.tidewell.tideq.cluster.placement.PlannerTest.UNWEIGHED;
import static com.tidewell.tideq.cluster.placement.PlannerTest.counts;
import static com.tidewell.tideq.cluster.placement.PlannerTest.first;
import static com.tidewell.tideq.cluster.placement.PlannerTest.withDead;
import static com.tidewell.tideq.cluster.placement.WeightedPlannerTest.busiestLeader;
import static com.tidewell.tideq.cluster.placement.WeightedPlannerTest.heaviestShard;
import static com.tidewell.tideq.cluster.placement.WeightedPlannerTest.zipf;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.Member;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CellsTest {
  private static final int SEEDS = Integer.getInteger("seeds", 5);

  private Cells cells = Cells.UNDIVIDED;

  @CanIgnoreReturnValue
  private long settle(
      List<Member> members,
      NavigableMap<Integer, Placement> placements,
      Health health,
      Loads loads,
      int size) {
    cells = CellDivider.divide(size, cells, members, placements, health);
    return PlannerTest.settle(members, placements, health, loads, cells);
  }

  /** With how many others each node shares a shard. */
  private static IntSummaryStatistics partners(Map<Integer, Placement> placements) {
    var partners = HashMultimap.<Integer, Integer>create();
    for (var placement : placements.values())
      placement.replicas().forEach(node -> partners.putAll(node, placement.replicas()));
    return partners.asMap().values().stream().mapToInt(all -> all.size() - 1).summaryStatistics();
  }

  private static long sets(Map<Integer, Placement> placements) {
    return placements.values().stream().map(Placement::replicas).distinct().count();
  }

  /**
   * The busiest heir of a node against the mean, if followers win equally often, over all nodes.
   */
  private static double heir(int nodes, Map<Integer, Placement> placements, Loads loads) {
    double sum = 0;
    for (int dead = 1; dead <= nodes; dead++) {
      var led = HashMultiset.<Integer>create();
      var heirs = new ArrayList<Integer>();
      for (var shard : placements.entrySet()) {
        var placement = shard.getValue();
        int leader = placement.preferred();
        if (leader == dead) {
          var followers = new ArrayList<>(placement.replicas());
          followers.remove(Integer.valueOf(dead));
          leader = followers.get(new SplittableRandom(shard.getKey()).nextInt(2));
          heirs.add(leader);
        }
        led.add(leader, loads.weight(shard.getKey()).traffic());
      }
      sum += heirs.stream().mapToInt(led::count).max().orElse(0) * (double) nodes / led.size();
    }
    return sum / nodes;
  }

  private static void assertApart(List<Member> members, Map<Integer, Placement> placements) {
    var domains = Domains.among(members);
    for (var placement : placements.values()) {
      assertThat(placement.replicas().stream().map(id -> domains.of(members.get(id - 1))))
          .hasSize(3)
          .doesNotHaveDuplicates();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "3,0,9", "5,0,9", "9,3,9", "12,3,9", "27,3,3", "27,3,9", "27,0,9", "45,5,9", "999,3,9"
  })
  void newClusterIsEvenAndInCellsWithNoMove(int nodes, int zones, int size) {
    var members = members(nodes, zones, nodes);
    var placements = first(members, 4 * nodes, size);

    assertThat(settle(members, placements, ALL_WELL, UNWEIGHED, size)).isZero();
    assertApart(members, placements);
    assertThat(partners(placements).getMax()).isLessThan(size);
    assertThat(counts(placements, Placement::replicas).values()).hasSize(nodes).containsOnly(12L);
    assertThat(counts(placements, placement -> List.of(placement.preferred())).values())
        .containsOnly(4L);
  }

  @Test
  void firstPlacementIsPartOfTheStoredFormat() {
    var placements = FirstPlacement.of(members(13, 3, 13).reversed(), 10, 9);

    assertThat(placements)
        .extracting(placement -> placement.replicas() + " " + placement.preferred())
        .containsExactly(
            "[1, 2, 3] 3",
            "[4, 5, 6] 6",
            "[7, 8, 9] 9",
            "[10, 11, 12] 12",
            "[3, 4, 8] 4",
            "[2, 6, 7] 7",
            "[1, 5, 9] 1",
            "[10, 11, 12] 10",
            "[3, 5, 7] 5",
            "[1, 6, 8] 8");
  }

  @ParameterizedTest
  @CsvSource({
    "9,3,1.2",
    "9,9,1.2",
    "27,0,1.2",
    "27,3,1.25",
    "27,9,1.2",
    "81,0,1.25",
    "81,3,1.25",
    "81,9,1.25"
  })
  void zipfTrafficIsEvenedOutAndCellsStay(int nodes, int size, double most) {
    double[] sums = new double[5];
    int mostPartners = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      var members = members(nodes, 3, nodes);
      var placements = first(members, 4 * nodes, size);
      var loads = zipf(seed, nodes, 4 * nodes, true);
      cells = Cells.UNDIVIDED;
      sums[0] += settle(members, placements, ALL_WELL, loads, size);
      sums[1] += busiestLeader(nodes, placements, loads);
      sums[2] += heir(nodes, placements, loads);
      sums[3] += partners(placements).getAverage();
      sums[4] += sets(placements);
      mostPartners = Math.max(mostPartners, partners(placements).getMax());

      assertApart(members, placements);
      assertThat(counts(placements, Placement::replicas).values()).containsOnly(12L);
      assertThat(busiestLeader(nodes, placements, loads))
          .isLessThan(Math.max(most, 1.01 * heaviestShard(nodes, loads)));
    }
    System.out.printf(
        "%d nodes, cells of %d: %.0f replicas moved, busiest leader %.2f, busiest heir %.2f, %.1f partners (%d at most), %.0f replica sets%n",
        nodes,
        size,
        sums[0] / SEEDS,
        sums[1] / SEEDS,
        sums[2] / SEEDS,
        sums[3] / SEEDS,
        mostPartners,
        sums[4] / SEEDS);
    if (size != Cells.UNBOUNDED) assertThat(mostPartners).isLessThanOrEqualTo(2 * size / 3);
  }

  @ParameterizedTest
  @CsvSource({"3,27,3", "3,27,9", "9,27,0", "9,27,3", "9,27,9", "9,12,9", "27,36,9", "27,81,9"})
  void growthEndsEvenAndInCells(int from, int to, int size) {
    var members = members(to, 3, to);
    var placements = first(members.subList(0, from), 4 * to, size);

    long moved = settle(members, placements, ALL_WELL, UNWEIGHED, size);

    System.out.printf(
        "From %d to %d nodes, cells of %d: %d replicas moved of at least %d, %d partners at most%n",
        from, to, size, moved, 12 * (to - from), partners(placements).getMax());
    assertApart(members, placements);
    assertThat(counts(placements, Placement::replicas).values()).hasSize(to).containsOnly(12L);
    assertThat(moved).isLessThan(18L * (to - from));
    if (size != Cells.UNBOUNDED)
      assertThat(partners(placements).getMax()).isLessThanOrEqualTo(2 * size / 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 9})
  void replacementTakesADrainedNodesReplicasAndNoOthersMove(int size) {
    var members = new ArrayList<>(members(28, 3, 28));
    var placements = first(members.subList(0, 27), 108, size);
    members.set(12, members.get(12).withRole(Member.Role.DRAINING));

    assertThat(settle(members, placements, ALL_WELL, UNWEIGHED, size)).isEqualTo(12);
    assertThat(counts(placements, Placement::replicas)).containsEntry(28, 12L);
    assertThat(partners(placements).getMax()).isEqualTo(2 * size / 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 9})
  void deadNodeIsRebuiltAcrossItsZoneAndItsCellClosesAgainWithAReplacement(int size) {
    var members = members(27, 3, 27);
    var placements = first(members, 108, size);
    var health = withDead(Set.of(13), Set.of());

    assertThat(settle(members, placements, health, UNWEIGHED, size)).isEqualTo(12);
    assertThat(counts(placements, Placement::replicas).values()).allMatch(held -> held <= 14);

    assertThat(settle(members(28, 3, 28), placements, health, UNWEIGHED, size))
        .isLessThanOrEqualTo(14);
    assertThat(partners(placements).getMax()).isEqualTo(2 * size / 3);
  }

  /** Uneven zones and nodes that are left over keep some shards split, which must not stir. */
  @Test
  void anyShapeComesToRestAfterEachChange() {
    for (int seed = 0; seed < 12 * SEEDS; seed++) {
      var random = new SplittableRandom(seed);
      cells = Cells.UNDIVIDED;
      int size = 3 * random.nextInt(1, 5);
      int zones = List.of(0, 3, 3, 4, 5).get(random.nextInt(5));
      int nodes = random.nextInt(5, 40);
      int shards = random.nextInt(2, 6) * nodes;
      var members = new ArrayList<>(members(nodes, zones, nodes));
      var placements = first(members, shards, size);
      for (int change = 0; change < 5; change++) {
        var loads = zipf(random.nextLong(), members.size(), shards, true);
        settle(members, placements, ALL_WELL, loads, size);
        assertThat(settle(members, placements, ALL_WELL, loads, size)).isZero();
        assertApart(members, placements);
        int drained = random.nextInt(members.size());
        if (members.size() > 15 && random.nextBoolean())
          members.set(drained, members.get(drained).withRole(Member.Role.DRAINING));
        int grown = members.size() + random.nextInt(6);
        members.addAll(
            members(grown, zones, grown).subList(members.size(), grown).stream()
                .map(member ->
                    new Member(member.id(), "", "", member.zone(), "", Member.Role.ACTIVE))
                .toList());
      }
    }
  }
}

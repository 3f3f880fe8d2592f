package com.tidewell.tideq.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Member;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FirstPlacementTest {
  static List<Member> members(int count, int zones, int machines) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(id ->
            new Member(
                id,
                "",
                "",
                zones == 0 ? "" : "z" + id % zones,
                "m" + (id - 1) * machines / count,
                Member.Role.ACTIVE))
        .toList();
  }

  @ParameterizedTest
  @CsvSource({
    "1,0,1,32",
    "2,0,1,32",
    "3,0,1,32",
    "5,0,1,32",
    "27,3,27,108",
    "27,0,9,108",
    "81,3,81,324",
    "100,5,50,400",
    "1000,0,50,4000",
    "999,3,999,3996"
  })
  void spreadsReplicasAndLeadsEvenlyOverDistinctDomains(
      int nodes, int zones, int machines, int shards) {
    var members = members(nodes, zones, machines);
    var domains = Domains.among(members);

    var placements = FirstPlacement.of(members, shards, Cells.UNBOUNDED);

    var replicas = new int[nodes];
    var leads = new int[nodes];
    for (var placement : placements) {
      assertThat(
              placement.replicas().stream().map(id -> domains.of(members.get(id - 1))).distinct())
          .hasSize(Math.min(3, nodes));
      assertThat(placement.replicas()).contains(placement.preferred());
      placement.replicas().forEach(id -> replicas[id - 1]++);
      leads[placement.preferred() - 1]++;
    }
    assertThat(spread(replicas)).isLessThanOrEqualTo(1);
    assertThat(spread(leads)).isLessThanOrEqualTo(2);
    assertThat(placements.stream().map(Placement::replicas).distinct())
        .hasSizeLessThanOrEqualTo(nodes % 3 == 0 ? nodes / 3 : nodes);
  }

  @Test
  void isPartOfTheStoredFormat() {
    var placements = FirstPlacement.of(members(5, 0, 1).reversed(), 6, Cells.UNBOUNDED);

    assertThat(placements)
        .extracting(Placement::replicas)
        .containsExactly(
            List.of(1, 2, 3),
            List.of(1, 4, 5),
            List.of(2, 3, 4),
            List.of(1, 2, 5),
            List.of(3, 4, 5),
            List.of(1, 2, 3));
  }

  private static int spread(int[] counts) {
    var summary = Arrays.stream(counts).summaryStatistics();
    return summary.getMax() - summary.getMin();
  }
}

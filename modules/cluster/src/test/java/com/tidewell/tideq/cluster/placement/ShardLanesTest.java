package com.tidewell.tideq.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardLanesTest {
  @ParameterizedTest
  @CsvSource({"3,32,3", "3,32,7", "9,36,3", "12,48,4", "27,108,2", "27,108,3", "81,324,3"})
  void eachNodesLeadsAndReplicasAreSpreadOverItsLoops(int nodes, int shards, int loops) {
    var first =
        FirstPlacement.of(FirstPlacementTest.members(nodes, 3, nodes), shards, Cells.UNBOUNDED);

    for (int id = 1; id <= nodes; id++) {
      int node = id;
      assertThat(spread(first, loops, shard -> shard.preferred() == node)).isLessThanOrEqualTo(1);
      assertThat(spread(first, loops, shard -> shard.replicas().contains(node)))
          .isLessThanOrEqualTo(2);
    }
  }

  /** How many more of those shards the fullest loop has than the emptiest. */
  private static int spread(List<Placement> first, int loops, Predicate<Placement> counted) {
    var lanes = new ShardLanes(first, loops);
    var counts = new int[loops];
    for (int shard = 0; shard < first.size(); shard++) {
      if (counted.test(first.get(shard))) counts[lanes.of(shard)]++;
    }
    var range = Arrays.stream(counts).summaryStatistics();
    return range.getMax() - range.getMin();
  }
}

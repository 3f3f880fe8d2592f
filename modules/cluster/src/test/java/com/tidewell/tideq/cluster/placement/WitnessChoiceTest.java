package com.tidewell.tideq.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.tidewell.tideq.api.Member;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WitnessChoiceTest {
  @ParameterizedTest
  @CsvSource({"9, 3", "10, 3", "27, 3", "999, 3", "40, 4", "100, 100"})
  void fiveOfEightOutlastAnyZoneAndNoNodeWatchesMany(int nodes, int zones) {
    var members =
        IntStream.rangeClosed(1, nodes)
            .mapToObj(id -> new Member(id, "", "", "zone" + id % zones, "", Member.Role.ACTIVE))
            .toList();
    var watched = HashMultiset.<Integer>create();

    for (int node = 1; node <= nodes; node++) {
      var chosen = WitnessChoice.of(node, members);
      assertThat(chosen).hasSize(8).doesNotHaveDuplicates().doesNotContain(node);
      var byZone = HashMultiset.create(chosen.stream().map(id -> id % zones).toList());
      assertThat(byZone.entrySet()).allMatch(zone -> zone.getCount() <= 3);
      watched.addAll(chosen);
    }

    assertThat(watched.entrySet()).allMatch(node -> node.getCount() <= 10);
  }
}

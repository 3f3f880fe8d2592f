package com.tidewell.tideq.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.raft.ReplicaStatus;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Node 1 leads term 5, and node 4, which once held the shard, is in term 9. */
class DivergedTermTest {
  private static final int GROUP = Groups.state(0);

  @Test
  void termOfADivergedReplicaHidesNoLeaderButIsStillOutrankedByALoss() {
    var survey = surveyWith(Map.of(Report.diverged(0), 1L));

    assertThat(survey.leader(GROUP)).isNotNull().extracting(Report.Seen::node).isEqualTo(1);
    assertThat(survey.term(GROUP)).isEqualTo(9);
  }

  @Test
  void termOfAnyOtherShowsThatTheLeaderIsDeposed() {
    assertThat(surveyWith(Map.of()).leader(GROUP)).isNull();
  }

  private static Survey surveyWith(Map<String, Long> vitalsOf4) {
    return new Survey(List.of(report(1, 1, 5, Map.of()), report(4, 0, 9, vitalsOf4)));
  }

  private static Report report(int node, int leader, long term, Map<String, Long> vitals) {
    var status = new ReplicaStatus(leader, term, 1, 1, term, 1, false, List.of(), List.of());
    var seen = List.of(new Report.Seen(node, GROUP, status));
    return new Report(
        node, new Moment(1, 1), 0, 0, false, 0, 0, seen, List.of(), new TreeMap<>(vitals));
  }
}

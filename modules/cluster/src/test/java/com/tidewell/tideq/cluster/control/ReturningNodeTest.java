package com.tidewell.tideq.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.raft.ReplicaStatus;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ReturningNodeTest {
  @Test
  void nodeThatAnswersTheSurveyBeforeItsLeadersHasYetToCatchUp() {
    assertThat(new Survey(List.of(leader(false), report(2))).isCatchingUp()).isTrue();

    assertThat(new Survey(List.of(leader(true), report(2))).isCatchingUp()).isFalse();
    assertThat(new Survey(List.of(leader(false))).isCatchingUp()).isFalse();
  }

  private static Report leader(boolean hearsFollower) {
    var members =
        List.of(
            new ReplicaStatus.Member(1, true, 0, true, false, false),
            new ReplicaStatus.Member(2, true, 0, hearsFollower, false, false));
    var status = new ReplicaStatus(1, 1, 1, 1, 1, 1, false, members, List.of(List.of(1, 2)));
    return report(1, new Report.Seen(1, 1, status));
  }

  private static Report report(int node, Report.Seen... groups) {
    return new Report(
        node, new Moment(0, 0), 0, 0, false, 0, 0, List.of(groups), List.of(), new TreeMap<>());
  }
}

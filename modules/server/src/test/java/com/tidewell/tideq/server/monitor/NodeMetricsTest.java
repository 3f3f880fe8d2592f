package com.tidewell.tideq.server.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.raft.ReplicaStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeMetricsTest {
  @Test
  void theOnlyVoterAfterALossLacksTwoReplicasUntilTheyVote() {
    assertThat(missing(3, voter(3, true))).isEqualTo(2);
    assertThat(
            missing(3, voter(3, true), new ReplicaStatus.Member(1, false, 9, true, false, false)))
        .isEqualTo(2);
  }

  @Test
  void aWholeGroupLacksOnlyItsSilentVoters() {
    assertThat(missing(1, voter(1, true))).isZero();
    assertThat(missing(3, voter(1, true), voter(2, false), voter(3, true))).isOne();
  }

  private static ReplicaStatus.Member voter(int node, boolean active) {
    return new ReplicaStatus.Member(node, true, 0, active, false, false);
  }

  private static long missing(int wanted, ReplicaStatus.Member... members) {
    return NodeMetrics.missingReplicas(
        new ReplicaStatus(3, 1, 1, 1, 1, 1, false, List.of(members), List.of()), wanted);
  }
}

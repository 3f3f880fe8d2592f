package com.tidewell.tideq.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.cluster.control.Moment;
import com.tidewell.tideq.cluster.control.Report;
import com.tidewell.tideq.cluster.control.Survey;
import com.tidewell.tideq.raft.ReplicaStatus;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node 4 is taking the place of node 3. */
class JointMajorityTest {
  private static final int GROUP = 1;

  private static final ReplicaStatus JOINT =
      new ReplicaStatus(
          0,
          1,
          1,
          1,
          1,
          1,
          false,
          IntStream.rangeClosed(1, 4)
              .mapToObj(node -> new ReplicaStatus.Member(node, true, 0, true, false, false))
              .toList(),
          List.of(List.of(1, 2, 3), List.of(1, 2, 4)));

  @Test
  void noLossIsAcceptedWhileTheTwoVotersThatStayAreSound() {
    assertThat(UnsafeRecovery.canElect(surveyOf(1, 2), GROUP)).isTrue();
    assertThat(UnsafeRecovery.canElect(surveyOf(1, 3, 4), GROUP)).isTrue();
  }

  @Test
  void majorityOfOnlyTheOldOrTheNewVotersIsALoss() {
    assertThat(UnsafeRecovery.canElect(surveyOf(1, 3), GROUP)).isFalse();
    assertThat(UnsafeRecovery.canElect(surveyOf(2, 4), GROUP)).isFalse();
    assertThat(UnsafeRecovery.canElect(surveyOf(3, 4), GROUP)).isFalse();
  }

  @Test
  void replicaWithOlderVotersGetsNoVoteFromANewerLog() {
    var older = new ReplicaStatus(0, 1, 1, 1, 1, 1, false, List.of(), List.of(List.of(1, 2, 3)));
    var newer = new ReplicaStatus(0, 1, 5, 5, 1, 5, false, List.of(), List.of(List.of(1, 2, 4)));
    IntFunction<ReplicaStatus> statusOf = node -> node == 1 ? newer : older;

    assertThat(UnsafeRecovery.canElect(surveyOf(statusOf, 1, 3), GROUP)).isFalse();
    assertThat(UnsafeRecovery.canElect(surveyOf(statusOf, 1, 2), GROUP)).isTrue();
  }

  private static Survey surveyOf(int... nodes) {
    return surveyOf(_ -> JOINT, nodes);
  }

  private static Survey surveyOf(IntFunction<ReplicaStatus> statusOf, int... nodes) {
    return new Survey(
        IntStream.of(nodes)
            .mapToObj(node ->
                new Report(
                    node,
                    new Moment(0, 0),
                    0,
                    0,
                    false,
                    0,
                    0,
                    List.of(new Report.Seen(node, GROUP, statusOf.apply(node))),
                    List.of(),
                    new TreeMap<>()))
            .map(report -> Report.decode(new Decoder(report.toBytes())))
            .toList());
  }
}

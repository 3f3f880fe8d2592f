package com.tidewell.tideq.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.ClusterStatus;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** What status and can-stop say of three nodes, of which the first leads the only shard. */
class SurveyTest {
  private final TestCluster cluster = new TestCluster(61, 3, 1);
  private final Queue queue = cluster.create(1, "jobs");

  private List<String> obstaclesToStop(int id) {
    return cluster.on(1, node -> node.admin().obstaclesToStop(id));
  }

  private List<ClusterStatus.ReplicaStatus> streamReplicas(int asked) {
    return cluster.status(asked).shards().getFirst().stream().replicas();
  }

  private void cutBetween(int one, int other) {
    cluster.network.cut(one, other);
    cluster.network.cut(other, one);
    cluster.simulation.runFor(5_000);
  }

  @Test
  void replicaThatAnswersButHasLackedOneEntryForSecondsIsNotUpToDate() {
    assertThat(obstaclesToStop(2)).isEmpty();
    cluster.disk(3).stall(60_000);
    cluster.send(1, queue, "job");
    cluster.simulation.runFor(5_000);

    assertThat(obstaclesToStop(2))
        .contains("The stream of shard 0 would have 1 of its 3 replicas up to date.");
    assertThat(obstaclesToStop(3)).isEmpty();
    assertThat(streamReplicas(1))
        .map(ClusterStatus.ReplicaStatus::overdue)
        .containsExactly(false, false, true);
  }

  @Test
  void nodeThatReportsAStalledDiskMakesUpNoMajority() {
    cluster.node(3).shareVitals(() -> new TreeMap<>(Map.of("diskStalledMillis", 30_000L)));

    assertThat(obstaclesToStop(2)).hasSize(3);
  }

  @Test
  void nodeMayNotStopIfSendsDependOnItsRoom() {
    reportFullDisk(3);

    assertThat(obstaclesToStop(2))
        .containsExactly(
            "The stream of shard 0 would refuse sends, for lack of room on nodes [3].");
    assertThat(obstaclesToStop(3)).isEmpty();
  }

  @Test
  void nodeMayStopForALargerDiskIfSendsAreRefusedAlready() {
    reportFullDisk(2);
    reportFullDisk(3);

    assertThat(obstaclesToStop(1)).isEmpty();
    assertThat(obstaclesToStop(2)).isEmpty();
  }

  private void reportFullDisk(int id) {
    cluster.node(id).shareVitals(() -> new TreeMap<>(Map.of("diskFull", 1L)));
  }

  @Test
  void replicaThatIsCutOffFromItsLeaderIsShown() {
    cutBetween(1, 3);

    assertThat(streamReplicas(2))
        .map(ClusterStatus.ReplicaStatus::cutOff)
        .containsExactly(false, false, true);
  }

  @Test
  void leaderThatTheAskedNodeCannotReachIsNeitherDownNorMissing() {
    cutBetween(1, 3);

    var status = cluster.status(3);

    assertThat(status.shards().getFirst().stream().leader()).isEqualTo(1);
    assertThat(status.nodes()).allMatch(ClusterStatus.NodeStatus::up);
    assertThat(status.nodes())
        .map(ClusterStatus.NodeStatus::outOfReach)
        .containsExactly(true, false, false);
  }

  @Test
  void aLeaderWhoseFollowersAreCutOffFromEachOtherCannotStop() {
    assertThat(obstaclesToStop(1)).isEmpty();
    cutBetween(2, 3);

    assertThat(obstaclesToStop(1))
        .contains(
            "The stream of shard 0 would be left to nodes [2, 3], which cannot reach each other.");
    assertThat(obstaclesToStop(2)).isEmpty();
  }
}

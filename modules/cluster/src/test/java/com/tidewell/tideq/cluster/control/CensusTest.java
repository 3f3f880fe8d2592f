package com.tidewell.tideq.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.ClusterStatus;
import com.tidewell.tideq.api.ClusterStatus.NodeStatus;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The asker would need 6 s to open a link to every other node. */
class CensusTest {
  private static final int NODES = 120;
  private static final int ASKER = 100;
  private static final long HANDSHAKE_MILLIS = 50;

  @Test
  void noRunningNodeIsCalledDownOrOutOfReach() {
    var cluster = withSlowHandshakes(ClusterVersion.CURRENT);

    var status = cluster.status(ASKER);

    assertThat(down(status)).isEmpty();
    assertThat(status.nodes()).noneMatch(NodeStatus::outOfReach);
    assertThat(status.shards()).allMatch(shard -> shard.state().leader() != 0);
  }

  @Test
  void withNoCatalogAndAThirdSilentJustThoseAreDown() {
    var cluster = withSlowHandshakes(ClusterVersion.CURRENT);
    var catalog = cluster.hosts(Groups.CATALOG_SHARD);
    var silent =
        IntStream.rangeClosed(1, NODES)
            .filter(node -> node % 3 == 0 || catalog.contains(node))
            .boxed()
            .toList();
    silent.forEach(cluster.network::isolate);
    cluster.simulation.runFor(3_000);

    var status = cluster.status(ASKER);

    assertThat(down(status)).isEqualTo(silent);
    assertThat(status.catalog().leader()).isZero();
  }

  @Test
  void askerThatIsCutOffStillAnswers() {
    var cluster = withSlowHandshakes(ClusterVersion.CURRENT);
    cluster.network.isolate(ASKER);

    assertThat(down(cluster.status(ASKER))).hasSize(NODES - 1).doesNotContain(ASKER);
  }

  @Test
  void nodeThatPausesThroughTheFirstQuestionIsAskedAgain() {
    var cluster = new TestCluster(1, 12, 1);
    cluster.process(12).pause();
    cluster.simulation.afterMicros(2_000_000, cluster.process(12)::resume);

    assertThat(down(cluster.status(8))).isEmpty();
  }

  @Test
  void onlyANodeThatIsCutOffFailsToConfirmAChange() {
    var cluster = withSlowHandshakes(ClusterVersion.CURRENT);
    cluster.network.isolate(77);
    cluster.on(1, node -> node.tenants().useMasterKey("alias/pay", 7, null));
    cluster.simulation.runFor(200);

    List<Integer> silent = cluster.on(ASKER, node -> node.admin().awaitEveryNode(Set.of()));

    assertThat(silent).containsExactly(77);
  }

  @Test
  void nodeThatAnswersWithAnOldCopyDoesNotConfirm() {
    var cluster = withSlowHandshakes(ClusterVersion.CURRENT);
    cluster.starvePort(77, Ports.CATALOG);
    cluster.on(ASKER, node -> node.tenants().useMasterKey("alias/pay", 7, null));

    List<Integer> silent = cluster.on(ASKER, node -> node.admin().awaitEveryNode(Set.of()));

    assertThat(down(cluster.status(ASKER))).isEmpty();
    assertThat(silent).containsExactly(77);
  }

  @Test
  void upgradeIsFinalizedWithNoNodeNamed() {
    var cluster = withSlowHandshakes(ClusterVersion.V9);

    List<Integer> unaware = cluster.on(ASKER, node -> node.admin().finalizeUpgrade(Set.of()));

    assertThat(unaware).isEmpty();
    assertThat(cluster.status(ASKER).nodes())
        .allMatch(node -> node.version() == ClusterVersion.CURRENT);
  }

  private static TestCluster withSlowHandshakes(int version) {
    var cluster = TestCluster.onVersion(version, 1, NODES, 4);
    cluster.simulation.runFor(2_000);
    cluster.network.chargeForHandshakes(HANDSHAKE_MILLIS);
    return cluster;
  }

  private static List<Integer> down(ClusterStatus status) {
    return status.nodes().stream().filter(node -> !node.up()).map(NodeStatus::id).toList();
  }
}

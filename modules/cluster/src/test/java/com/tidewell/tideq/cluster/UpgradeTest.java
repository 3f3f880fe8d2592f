package com.tidewell.tideq.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.api.ClusterStatus.NodeStatus;
import com.tidewell.tideq.base.ClusterVersion;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every node runs this build. The harness's rolling upgrade has the last release beside it. */
class UpgradeTest {
  @Test
  void aNewClusterAndWhoeverJoinsItHaveTheCurrentVersion() {
    var cluster = new TestCluster(1, 3, 2);

    cluster.join(1, 4, "");
    cluster.awaitReady();

    assertThat(versions(cluster)).containsExactly(10, 10, 10, 10);
  }

  @Test
  void noRestartJoinOrEmptyDiskFinalizes() {
    var cluster = TestCluster.unfinalized(1, 3, 2);

    cluster.join(1, 4, "");
    cluster.wipe(2);
    cluster.kill(3);
    cluster.start(2, 3);
    cluster.awaitReady();

    assertThat(versions(cluster)).containsExactly(9, 9, 9, 9);
  }

  @Test
  void migratedNodesServeAndTakeNoVersionUntilTheyAreFinalized() {
    var cluster = TestCluster.onVersion(ClusterVersion.NONE, 1, 3, 2);
    var queue = cluster.create(1, "jobs");
    cluster.send(2, queue, "before");
    cluster.wipe(2);
    cluster.kill(3);
    cluster.start(2, 3);
    cluster.awaitReady();
    assertThat(versions(cluster)).containsOnly(ClusterVersion.NONE);

    assertThat(finalizeUpgrade(cluster, Set.of())).isEmpty();

    assertThat(versions(cluster)).containsExactly(10, 10, 10);
    assertThat(cluster.drain(3, queue)).containsExactly("before");
  }

  @Test
  void aSilentMemberMustBeNamedAndFollowsWhenItIsBack() {
    var cluster = TestCluster.unfinalized(1, 3, 2);
    cluster.kill(3);

    assertThatThrownBy(() -> finalizeUpgrade(cluster, Set.of()))
        .hasMessageContaining("[3] do not answer");
    assertThat(versions(cluster)).containsExactly(9, 9, 0);
    assertThat(finalizeUpgrade(cluster, Set.of(3))).containsExactly(3);

    cluster.start(3);
    cluster.awaitReady();
    assertThat(versions(cluster)).containsExactly(10, 10, 10);
  }

  @Test
  void aMemberWhoseJoiningThisNodeHasMissedMustBeNamedToo() {
    var cluster = TestCluster.unfinalized(1, 4, 2);
    cluster.network.isolate(4);
    cluster.on(1, node -> node.admin().addNode(TestCluster.founder(5, "").asMember()));
    cluster.network.heal();

    assertThatThrownBy(() -> cluster.on(4, node -> node.admin().finalizeUpgrade(Set.of())))
        .hasMessageContaining("[5] do not answer");
  }

  @Test
  void itNeedsNoMajority() {
    var cluster = TestCluster.unfinalized(1, 3, 2);
    cluster.wipe(2);
    cluster.kill(3);
    cluster.start(2);
    cluster.simulation.runFor(5_000);

    assertThat(finalizeUpgrade(cluster, Set.of(3))).containsExactly(3);

    assertThat(versions(cluster)).containsExactly(10, 10, 0);
  }

  @Test
  void anEmptyDiskTakesTheVersionFromItsPeers() {
    var cluster = TestCluster.unfinalized(1, 3, 2);
    assertThat(finalizeUpgrade(cluster, Set.of())).isEmpty();

    cluster.wipe(1);
    cluster.start(1);
    cluster.awaitReady();

    assertThat(versions(cluster)).containsExactly(10, 10, 10);
  }

  static IntStream moments() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("moments")
  void aPowerCutAtAnyMomentLeavesAllNodesOnOneVersion(int moment) {
    var cluster = TestCluster.unfinalized(moment, 3, 2);
    var queue = cluster.create(1, "jobs");
    cluster.send(2, queue, "before");

    var answer = cluster.begin(1, node -> node.admin().finalizeUpgrade(Set.of()));
    long cutMicros = cluster.simulation.nowMicros() + 400L * moment;
    cluster.simulation.runUntil(() -> cluster.simulation.nowMicros() >= cutMicros);
    boolean someWereCurrent =
        cluster.running().stream()
            .anyMatch(id -> cluster.node(id).backend(0).version().atLeast(ClusterVersion.CURRENT));
    assertThat(someWereCurrent || !answer.isDone()).isTrue();
    List.of(1, 2, 3).forEach(cluster::cutPower);
    cluster.start(1, 2, 3);
    cluster.awaitReady();

    var versions = Set.copyOf(versions(cluster));
    assertThat(versions).hasSize(1);
    if (someWereCurrent) assertThat(versions).containsExactly(10);
    assertThat(finalizeUpgrade(cluster, Set.of())).isEmpty();
    assertThat(cluster.drain(3, queue)).containsExactly("before");
  }

  private static List<Integer> finalizeUpgrade(TestCluster cluster, Set<Integer> gone) {
    return cluster.on(1, node -> node.admin().finalizeUpgrade(gone));
  }

  private static List<Integer> versions(TestCluster cluster) {
    return cluster.status(1).nodes().stream().map(NodeStatus::version).toList();
  }
}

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
import org.junit.jupiter.params.provider.ValueSource;

/** Every node runs this build. The harness's rolling upgrade has the last release beside it. */
class UpgradeTest {
  @Test
  void aNewClusterAndWhoeverJoinsItHaveTheCurrentVersion() {
    var cluster = new TestCluster(1, 3, 2);

    cluster.join(1, 4, "");
    cluster.awaitReady();

    assertThat(versions(cluster)).containsExactly(8, 8, 8, 8);
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7})
  void noRestartJoinOrEmptyDiskFinalizes(int version) {
    var cluster = TestCluster.onVersion(version, 1, 3, 2);

    cluster.join(1, 4, "");
    cluster.wipe(2);
    cluster.kill(3);
    cluster.start(2, 3);
    cluster.awaitReady();

    assertThat(versions(cluster)).containsExactly(version, version, version, version);
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7})
  void noSendIsTracedUntilTheUpgradeIsFinalized(int version) {
    var cluster = TestCluster.onVersion(version, 1, 3, 1);
    cluster.passLead(0, 3);
    var orders = cluster.create(1, "orders");
    long subject = orders.parts().getFirst().subject();
    var stream = cluster.node(1).shards().getFirst().stream();
    cluster.send(1, orders, "first");
    cluster.kill(3);
    cluster.simulation.runFor(5_000);

    cluster.send(1, orders, "before");
    assertThat(finalizeUpgrade(cluster, Set.of(3))).containsExactly(3);
    cluster.simulation.runFor(5_000);
    cluster.send(1, orders, "after");
    cluster.simulation.runFor(1_000);

    assertThat(stream.traceOf(subject, 2)).isNull();
    assertThat(stream.traceOf(subject, 3)).isNotNull();
  }

  @Test
  void aSilentMemberMustBeNamedAndFollowsWhenItIsBack() {
    var cluster = TestCluster.unfinalized(1, 3, 2);
    cluster.kill(3);

    assertThatThrownBy(() -> finalizeUpgrade(cluster, Set.of()))
        .hasMessageContaining("[3] do not answer");
    assertThat(versions(cluster)).containsExactly(6, 6, 0);
    assertThat(finalizeUpgrade(cluster, Set.of(3))).containsExactly(3);

    cluster.start(3);
    cluster.awaitReady();
    assertThat(versions(cluster)).containsExactly(8, 8, 8);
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

    assertThat(versions(cluster)).containsExactly(8, 8, 0);
  }

  @Test
  void anEmptyDiskTakesTheVersionFromItsPeers() {
    var cluster = TestCluster.unfinalized(1, 3, 2);
    assertThat(finalizeUpgrade(cluster, Set.of())).isEmpty();

    cluster.wipe(1);
    cluster.start(1);
    cluster.awaitReady();

    assertThat(versions(cluster)).containsExactly(8, 8, 8);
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
    if (someWereCurrent) assertThat(versions).containsExactly(8);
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

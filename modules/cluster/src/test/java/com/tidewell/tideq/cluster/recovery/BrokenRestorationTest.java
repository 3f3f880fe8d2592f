package com.tidewell.tideq.cluster.recovery;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.cluster.HeldOrders;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The catalog is on 1, 2 and 3, and only node 4 has a newer copy than its survivor. */
class BrokenRestorationTest {
  @ParameterizedTest
  @MethodSource("crashes")
  void aDonorThatDiesLeavesNoMixtureOfTwoCatalogs(
      long seed, int messages, boolean afterAcceptance) {
    var cluster = new TestCluster(seed, 4, 1);
    leaveTheSurvivorBehind(cluster);
    cluster.on(4, node -> node.directory().delete(ACCOUNT, "z".repeat(80)));
    cluster.create(4, "aardv");

    assertThat(queuesAfterLosingTheDonor(cluster, messages, afterAcceptance)).hasSize(1501);
  }

  @ParameterizedTest
  @MethodSource("crashes")
  void norDoesOneWhoseFirstPagesOnlyRemoveEntries(
      long seed, int messages, boolean afterAcceptance) {
    var cluster = new TestCluster(seed, 4, 1);
    leaveTheSurvivorBehind(cluster);
    for (String name : List.of("z".repeat(80), "m".repeat(70) + 0))
      cluster.on(4, node -> node.directory().delete(ACCOUNT, name));

    assertThat(queuesAfterLosingTheDonor(cluster, messages, afterAcceptance).size())
        .isIn(1499, 1501);
  }

  /** The founders had the catalog, and know no other node until they have borrowed a copy. */
  @Test
  void replicasThatWereAllWipedRestoreTheCatalogFromNodesThatJoined() {
    var cluster = new TestCluster(1, 3, 2);
    for (int id = 4; id <= 6; id++) cluster.join(1, id, "");
    var queue = cluster.create(1, "jobs");
    cluster.simulation.runFor(30_000);
    var founders = List.of(1, 2, 3);
    assertThat(cluster.hosts(Admin.CATALOG)).isEqualTo(founders);
    founders.forEach(cluster::wipe);
    founders.forEach(id -> cluster.starvePort(id, Ports.CATALOG));
    cluster.start(1, 2, 3);
    cluster.simulation.runFor(3_000);

    cluster.on(4, node -> node.admin().acceptLoss(Admin.CATALOG, Set.of()));
    cluster.simulation.runFor(15_000);
    cluster.feedAll();

    assertThat(cluster.<List<Queue>>on(4, node -> node.directory().list(ACCOUNT, "", "", 10)))
        .containsExactly(queue);
  }

  @Test
  void anOldCopyIsNotTakenWhileMostOthersAreOutOfSight() {
    var cluster = new TestCluster(1, 6, 2);
    cluster.network.isolate(3);
    var queue = cluster.create(1, "jobs");
    cluster.simulation.runFor(1_000);
    cluster.kill(1, 2, 4, 5, 6);
    cluster.simulation.runFor(3_000);
    cluster.network.heal();

    assertThatThrownBy(
            () -> cluster.on(3, node -> node.admin().acceptLoss(Admin.CATALOG, Set.of(1, 2))))
        .hasMessageContaining("[4, 5, 6]");

    cluster.start(4, 5);
    cluster.on(3, node -> node.admin().acceptLoss(Admin.CATALOG, Set.of(1, 2, 6)));
    assertThat(cluster.<List<Queue>>on(3, node -> node.directory().list(ACCOUNT, "", "", 10)))
        .containsExactly(queue);
  }

  @Test
  void anOldCopyIsNotTakenWhileTheOnlyNewerOneIsOutOfSight() {
    var cluster = new TestCluster(1, 5, 1);
    cluster.create(1, "jobs");
    cluster.simulation.runFor(1_000);
    List.of(3, 4).forEach(cluster.network::isolate);
    var newer = cluster.create(1, "newer");
    cluster.simulation.runFor(5_000);
    cluster.kill(1, 2, 5);
    cluster.simulation.runFor(3_000);
    cluster.network.heal();

    var early = cluster.begin(3, node -> node.admin().acceptLoss(Admin.CATALOG, Set.of(1, 2)));
    cluster.simulation.runUntil(early::isDone);
    cluster.simulation.runFor(20_000);
    cluster.start(5);
    if (early.isCompletedExceptionally())
      cluster.on(3, node -> node.admin().acceptLoss(Admin.CATALOG, Set.of(1, 2)));

    assertThat(cluster.<List<Queue>>on(3, node -> node.directory().list(ACCOUNT, "", "", 10)))
        .contains(newer);
  }

  @Test
  void aLateRecommendationDoesNotDisplaceABetterOne() {
    var cluster = new TestCluster(1, 5, 1);
    cluster.create(1, "jobs");
    cluster.simulation.runFor(1_000);
    List.of(3, 4).forEach(cluster.network::isolate);
    var newer = cluster.create(1, "newer");
    cluster.simulation.runFor(5_000);
    cluster.kill(1, 2, 5);
    cluster.simulation.runFor(3_000);
    cluster.network.heal();
    cluster.orders.hold(4, HeldOrders.RECOMMEND);
    cluster.refusal(4, node -> node.admin().acceptLoss(Admin.CATALOG, Set.of(1, 2, 5)));
    List.of(3, 4).forEach(node -> cluster.starvePort(node, Ports.CATALOG));
    cluster.start(5);
    cluster.orders.hold(3, HeldOrders.ACCEPT_LOSS);
    var _ = cluster.begin(3, node -> node.admin().acceptLoss(Admin.CATALOG, Set.of(1, 2)));
    cluster.simulation.runFor(7_000);

    cluster.network.isolate(5);
    cluster.feedAll();
    cluster.orders.release();
    cluster.simulation.runFor(6_000);
    cluster.network.heal();

    assertThat(cluster.<List<Queue>>on(3, node -> node.directory().list(ACCOUNT, "", "", 10)))
        .contains(newer);
  }

  /** A seed, and after how many of its messages to the survivor the donor dies. */
  static Stream<Arguments> crashes() {
    int[][] crashes = {
      {52, 2}, {52, 3}, {52, 4}, {53, 3}, {54, 3}, {54, 4}, {55, 3}, {55, 4}, {56, 4}
    };
    return Stream.of(crashes)
        .flatMap(
            each -> Stream.of(false, true).map(after -> Arguments.of(each[0], each[1], after)));
  }

  /** Enough for several pages, so that one change can be on the first and one on the last. */
  private static void leaveTheSurvivorBehind(TestCluster cluster) {
    for (int i = 0; i < 1500; i++) cluster.create(1, "m".repeat(70) + i);
    cluster.create(1, "z".repeat(80));
    cluster.simulation.runFor(500);
    cluster.network.isolate(3);
  }

  private static List<Queue> queuesAfterLosingTheDonor(
      TestCluster cluster, int messages, boolean afterAcceptance) {
    cluster.kill(1, 2);
    cluster.simulation.runFor(3_000);
    cluster.network.heal();

    var accepted = cluster.begin(3, node -> node.admin().acceptLoss(Admin.CATALOG, Set.of(1, 2)));
    if (afterAcceptance) cluster.simulation.runUntil(accepted::isDone);
    int before = cluster.messages.count(List.of(4, 3));
    cluster.simulation.runUntil(() -> cluster.messages.count(List.of(4, 3)) > before + messages);
    cluster.kill(4);
    cluster.simulation.runFor(30_000);
    // The crash may also come before the loss is accepted.
    if (accepted.isCompletedExceptionally())
      cluster.on(3, node -> node.admin().acceptLoss(Admin.CATALOG, Set.of(1, 2, 4)));

    return cluster.on(3, node -> node.directory().list(ACCOUNT, "", "", 2000));
  }
}

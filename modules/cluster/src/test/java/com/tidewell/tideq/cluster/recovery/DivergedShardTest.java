package com.tidewell.tideq.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Preconditions;
import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.api.Orphans;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** On five nodes, the catalog is on 1, 2 and 3, and shard 1 is on 1, 4 and 5. */
class DivergedShardTest {
  private static final int SHARD = 1;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void stateStoreStaysAsItWasThoughTheWitnessDeposesTheStreamsLeader(long seed) {
    var cluster = new TestCluster(seed, 3, 1);
    long applied = forgetASendOfNodeOne(cluster);

    // The stream's next leader is slow to be heard.
    cluster.starve(1, Groups.stream(0));
    if (cluster.leader(0) != 2) cluster.passLead(0, 2);
    cluster.start(1);
    cluster.simulation.runFor(3_000);
    cluster.feedAll();
    cluster.simulation.runFor(10_000);

    assertKeepsItsState(cluster, applied);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andThoughTheStreamHasNoLeaderForLong(boolean hasRebooted) {
    var cluster = new TestCluster(1, 3, 1);
    long applied = forgetASendOfNodeOne(cluster);

    cluster.silence(Groups.stream(0));
    if (hasRebooted) cluster.disk(1).reboot();
    cluster.start(1);
    cluster.simulation.runFor(30_000);
    cluster.feedAll();
    cluster.simulation.runFor(10_000);

    assertKeepsItsState(cluster, applied);
  }

  /** Node 1 is left down. Returns how much its state store has applied. */
  private static long forgetASendOfNodeOne(TestCluster cluster) {
    var queue = cluster.create(1, "jobs");
    cluster.simulation.runFor(2_000);
    cluster.kill(3);
    var image = cluster.disk(2).image();
    cluster.send(1, queue, "only on 1");
    cluster.simulation.runFor(2_000);
    long applied = cluster.node(1).replicas().get(Groups.state(0)).appliedIndex();
    cluster.kill(1, 2);
    cluster.disk(2).rollBack(image);
    cluster.disk(2).setNeverGoesBack(true);
    cluster.start(2, 3);
    cluster.simulation.runFor(3_000);
    for (int i = 0; i < 10; i++) {
      cluster.send(2, queue, "other");
      assertThat(cluster.drain(2, queue)).hasSize(1);
    }
    return applied;
  }

  private static void assertKeepsItsState(TestCluster cluster, long applied) {
    assertThat(cluster.node(1).divergedShards()).contains(0);
    assertThat(cluster.node(1).replicas().get(Groups.state(0)).appliedIndex())
        .isLessThanOrEqualTo(applied);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void divergedCatalogUndoesLaterChangesOnlyIfItsNodeIsNamed(boolean alone, boolean isNamed) {
    var cluster = new TestCluster(1, 3, 1);
    var key =
        new TenantKey(
            "key", Bytes.utf8("sealed"), TestCluster.ACCOUNT, Scope.ALL, 0, TenantKey.NEVER);
    cluster.on(1, node -> node.tenants().create(new Tenant("acme", TestCluster.ACCOUNT), key));
    var before = cluster.create(1, "before");
    cluster.simulation.runFor(2_000);
    cluster.kill(1, 2);
    cluster.simulation.runFor(3_000);
    acceptLosses(cluster, 3, Set.of(1, 2));
    var theirs = cluster.create(3, "only-on-3");
    cluster.kill(3);
    cluster.start(1, 2);
    cluster.simulation.runFor(10_000);
    var ours = cluster.create(1, "only-on-1-and-2");
    cluster.send(1, ours, "order");
    cluster.simulation.runFor(2_000);
    cluster.start(3);
    cluster.simulation.runFor(15_000);
    assertThat(cluster.node(1).divergedShards()).containsExactly(Admin.CATALOG, 0);

    cluster.kill(1, 2, 3);
    cluster.wipe(2);
    cluster.start(1);
    if (!alone) cluster.start(2);
    cluster.simulation.runFor(15_000);
    var gone = alone ? Set.of(2, 3) : Set.of(3);
    if (isNamed)
      List.of(Admin.CATALOG, 0).forEach(shard -> acceptLossFrom(cluster, 1, shard, gone));
    else acceptLosses(cluster, 1, gone);

    List<Queue> listed =
        cluster.on(1, node -> node.directory().list(TestCluster.ACCOUNT, "", "", 10));
    assertThat(listed)
        .extracting(Queue::name)
        .containsExactly(before.name(), (isNamed ? ours : theirs).name());
    String orphan = Orphans.Orphan.idOf(ours.parts().getFirst());
    if (!isNamed)
      cluster.on(
          1,
          node ->
              node.admin().orphans().restore(orphan, null, ours.name(), _ -> TestCluster.SETTINGS));
    assertThat(cluster.drain(1, cluster.lookUp(1, ours.name()))).containsExactly("order");
  }

  @Test
  void divergedCatalogCanBeReadOnACopyAfterItHasMoved() {
    var cluster = new TestCluster(1, 5, 1);
    cluster.simulation.runFor(2_000);
    cluster.kill(1, 2);
    cluster.simulation.runFor(3_000);
    acceptLosses(cluster, 3, Set.of(1, 2));
    cluster.kill(3, 4, 5);
    cluster.start(1, 2);
    cluster.simulation.runFor(10_000);
    var ours = cluster.create(1, "only-on-1-and-2");
    cluster.send(1, ours, "order");
    cluster.simulation.runFor(2_000);
    cluster.start(3, 4, 5);
    cluster.simulation.runFor(15_000);
    for (int id : List.of(1, 2)) cluster.on(3, node -> node.admin().setDraining(id, true));
    cluster.eventually(
        180_000, () -> !cluster.node(1).placement(Admin.CATALOG).hosts().contains(1));
    cluster.simulation.runFor(10_000);
    cluster.kill(1, 2, 3, 4, 5);
    cluster.start(1);
    cluster.simulation.runFor(15_000);

    for (int shard : List.of(Admin.CATALOG, 0))
      acceptLossFrom(cluster, 1, shard, Set.of(2, 3, 4, 5));

    assertThat(cluster.drain(1, cluster.lookUp(1, ours.name()))).containsExactly("order");
  }

  private static void acceptLosses(TestCluster cluster, int survivor, Set<Integer> gone) {
    for (int shard : List.of(Admin.CATALOG, 0)) {
      cluster.on(survivor, node -> node.admin().acceptLoss(shard, gone));
      cluster.simulation.runFor(10_000);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodesThatReturnAfterTheShardHasMovedKeepItOnlyIfTheyHaveServed(boolean served) {
    var cluster = new TestCluster(1, 5, 2);
    var queue = cluster.queueOnEachShard(1).get(SHARD);
    cluster.send(4, queue, "before");
    cluster.simulation.runFor(2_000);
    for (int gone : List.of(4, 5)) {
      for (int other : List.of(1, 2, 3)) {
        cluster.network.cut(gone, other);
        cluster.network.cut(other, gone);
      }
    }
    if (!served) cluster.kill(5);
    cluster.simulation.runFor(5_000);
    cluster.on(2, node -> node.admin().acceptLoss(SHARD, Set.of(4, 5)));
    if (served) cluster.send(4, queue, "only on 4 and 5");
    for (int id : List.of(4, 5)) cluster.on(2, node -> node.admin().setDraining(id, true));
    cluster.eventually(
        180_000, () -> List.of(1, 2, 3).containsAll(cluster.node(2).placement(SHARD).hosts()));
    cluster.kill(4);

    // The catalog is heard before the shard's leader.
    cluster.network.heal();
    for (int group : Groups.of(SHARD)) cluster.starve(4, group);
    cluster.start(4);
    cluster.simulation.runFor(30_000);
    cluster.feedAll();
    cluster.simulation.runFor(30_000);

    assertThat(cluster.node(4).divergedShards().contains(SHARD)).isEqualTo(served);
    assertThat(cluster.node(4).replicas().containsKey(Groups.stream(SHARD))).isEqualTo(served);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void bothItsReplicasAreKeptThoughTheShardMovesAway(long seed) {
    var cluster = new TestCluster(seed, 5, 2);
    var queue = divergeAndMoveAway(cluster);

    assertThat(cluster.node(4).divergedShards()).containsExactly(SHARD);
    for (int group : Groups.of(SHARD))
      assertThat(cluster.node(4).replicas().get(group).hasDiverged()).isTrue();
    cluster.sendFirstAttempt(4, queue, "later");
    assertThat(cluster.drain(4, queue)).containsExactly("later");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void shardIsNotMovedBackOntoThemAndCanStillBeRepaired(long seed) {
    var cluster = new TestCluster(seed, 5, 2);
    var queue = divergeAndMoveAway(cluster);
    cluster.wipe(5);
    cluster.start(5);
    cluster.on(2, node -> node.admin().setDraining(4, false));
    cluster.on(2, node -> node.admin().setDraining(3, true));
    for (int second = 0; second < 30; second++) {
      cluster.simulation.runFor(1_000);
      assertThat(cluster.node(2).placement(SHARD).hosts()).doesNotContain(4);
    }

    cluster.on(2, node -> node.admin().setDraining(5, false));
    cluster.eventually(
        180_000, () -> cluster.node(2).placement(SHARD).hosts().equals(List.of(1, 2, 5)));

    assertThat(cluster.node(4).divergedShards()).containsExactly(SHARD);
    cluster.sendFirstAttempt(4, queue, "later");
    assertThat(cluster.drain(4, queue)).containsExactly("later");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void moveIsAbandonedIfItsNewcomerDivergesOnTheWay(long seed) {
    var cluster = new TestCluster(seed, 5, 2);
    var queue = cluster.queueOnEachShard(1).get(SHARD);
    cluster.simulation.runFor(2_000);
    cluster.kill(1);
    cluster.simulation.runFor(5_000);
    cluster.send(4, queue, "only on 4 and 5");
    cluster.simulation.runFor(2_000);
    cluster.kill(4, 5);
    cluster.start(1);
    cluster.simulation.runFor(10_000);
    cluster.on(2, node -> node.admin().acceptLoss(SHARD, Set.of(4, 5)));
    for (int id : List.of(4, 5)) cluster.on(2, node -> node.admin().setDraining(id, true));
    cluster.eventually(
        180_000, () -> cluster.node(2).placement(SHARD).hosts().equals(List.of(1, 2, 3)));

    // Node 4 hears the catalog's leader, but not yet the shard's.
    cluster.on(2, node -> node.admin().setDraining(4, false));
    cluster.on(2, node -> node.admin().setDraining(1, true));
    cluster.simulation.runFor(20_000);
    int leader = cluster.leader(SHARD);
    var node2 = cluster.node(2);
    node2
        .backend(0)
        .loop()
        .execute(() -> node2.replicas().get(Groups.CATALOG).transferLeadership(3));
    cluster.eventually(1_000, () -> cluster.leaders(Groups.CATALOG).equals(List.of(3)));
    cluster.network.cut(4, leader);
    cluster.network.cut(leader, 4);
    cluster.start(4);
    cluster.eventually(60_000, () -> cluster.node(2).placement(SHARD).joining() == 4);
    assertThat(cluster.node(4).divergedShards()).isEmpty();
    cluster.network.heal();
    cluster.eventually(60_000, () -> !cluster.node(2).placement(SHARD).isMoving());
    cluster.simulation.runFor(20_000);

    assertThat(cluster.node(2).placement(SHARD).hosts()).containsExactly(1, 2, 3);
    assertThat(cluster.node(4).divergedShards()).containsExactly(SHARD);
  }

  @Test
  void theyCanBeReadOnACopy() {
    var cluster = new TestCluster(1, 5, 2);
    var queue = divergeAndMoveAway(cluster);
    cluster.kill(1, 2, 3, 5);
    cluster.wipe(1);
    cluster.start(1);
    cluster.simulation.runFor(15_000);

    acceptLosses(cluster, 4, Set.of(2, 3, 5));
    acceptLossFrom(cluster, 4, SHARD, Set.of(2, 3, 5));
    cluster.simulation.runFor(40_000);

    assertThat(cluster.drain(4, queue)).containsExactly("only on 4 and 5");
  }

  @Test
  void theyReplaceNoShardThatIsSound() {
    var cluster = new TestCluster(1, 5, 2);
    divergeAndMoveAway(cluster);

    assertThatThrownBy(() -> acceptLossFrom(cluster, 4, SHARD, Set.of()))
        .hasMessageContaining("There is no loss to accept");
  }

  @Test
  void nodeThatHoldsNothingCannotBeNamed() {
    var cluster = new TestCluster(1, 5, 2);
    cluster.simulation.runFor(2_000);
    cluster.wipe(4);
    cluster.wipe(5);
    cluster.start(4, 5);
    cluster.simulation.runFor(10_000);

    for (int node : List.of(2, 4))
      assertThatThrownBy(() -> acceptLossFrom(cluster, node, SHARD, Set.of()))
          .hasMessageContaining("holds nothing of shard 1");
  }

  @Test
  @KnownBug("`nodes drain` and `nodes remove` take a diverged node for empty")
  void aNodeWithTheOnlyCopyOfASendIsNotRemoved() {
    var cluster = new TestCluster(1, 3, 1);
    var queue = cluster.create(1, "jobs");
    cluster.simulation.runFor(2_000);
    cluster.kill(3);
    cluster.send(1, queue, "only on 1");
    cluster.simulation.runFor(2_000);
    cluster.kill(1);
    cluster.wipe(2);
    cluster.start(2, 3);
    cluster.simulation.runFor(15_000);
    acceptLosses(cluster, 3, Set.of(1));
    cluster.simulation.runFor(10_000);
    cluster.start(1);
    cluster.simulation.runFor(10_000);
    cluster.join(2, 4, "");
    cluster.on(2, node -> node.admin().setDraining(1, true));
    cluster.simulation.runFor(120_000);
    Preconditions.checkState(cluster.node(1).divergedShards().contains(0));
    Preconditions.checkState(!cluster.node(2).placement(0).hosts().contains(1));

    var removal = cluster.begin(2, node -> node.admin().removeNode(1));
    cluster.simulation.runUntil(removal::isDone);

    assertThat(removal).isCompletedExceptionally();
  }

  private static void acceptLossFrom(TestCluster cluster, int id, int shard, Set<Integer> gone) {
    cluster.on(id, node -> node.admin().acceptLoss(new Admin.Loss(shard, gone, id), Set.of()));
    cluster.simulation.runFor(10_000);
  }

  private static Queue divergeAndMoveAway(TestCluster cluster) {
    var queue = cluster.queueOnEachShard(1).get(SHARD);
    cluster.simulation.runFor(500);
    cluster.kill(4, 5);
    cluster.simulation.runFor(3_000);
    cluster.on(2, node -> node.admin().acceptLoss(SHARD, Set.of(4, 5)));
    cluster.kill(1, 2, 3);
    cluster.start(4, 5);
    cluster.simulation.runFor(5_000);
    cluster.send(4, queue, "only on 4 and 5");
    cluster.simulation.runFor(500);

    cluster.start(1, 2, 3);
    cluster.simulation.runFor(10_000);
    assertThat(cluster.node(4).divergedShards()).containsExactly(SHARD);
    for (int id : List.of(4, 5)) cluster.on(2, node -> node.admin().setDraining(id, true));
    cluster.eventually(
        180_000, () -> List.of(1, 2, 3).containsAll(cluster.node(4).placement(SHARD).hosts()));
    cluster.simulation.runFor(10_000);
    cluster.start(4);
    cluster.simulation.runFor(10_000);
    return queue;
  }
}

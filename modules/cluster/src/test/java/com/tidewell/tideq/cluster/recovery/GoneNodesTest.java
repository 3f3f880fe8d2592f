package com.tidewell.tideq.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.cluster.HeldOrders;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The catalog is on 1, 2 and 3, and shard 1 is on 1, 4 and 5, of which some are named as gone. */
class GoneNodesTest {
  private static final int SHARD = 1;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void theyServeNothingThoughTheSurvivorDiedBeforeItCouldTellAnyone(long seed) {
    var cluster = new TestCluster(seed, 5, 2);
    var old = cluster.queueOnEachShard(1).get(SHARD);
    cluster.send(2, old, "before");
    cluster.simulation.runFor(500);
    cluster.kill(4, 5);
    cluster.simulation.runFor(3_000);
    List<Integer> survivors = cluster.on(2, node -> node.admin().acceptLoss(SHARD, Set.of(4, 5)));
    assertThat(survivors).containsExactly(1);
    var replicas = Groups.of(SHARD).stream().map(cluster.node(1).replicas()::get).toList();
    cluster.simulation.runUntil(() -> replicas.stream().allMatch(replica -> replica.era() > 0));

    cluster.kill(1);
    cluster.start(4, 5);
    cluster.simulation.runFor(10_000);

    assertThat(cluster.leaders(Groups.stream(SHARD))).isEmpty();
    assertThat(cluster.leaders(Groups.state(SHARD))).isEmpty();
    cluster.start(1);
    cluster.awaitReady();
    cluster.eventually(60_000, () -> isOpen(cluster, old.name()));
    assertThat(cluster.drain(4, cluster.lookUp(2, old.name()))).containsExactly("before");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void anAcceptanceThatWasAnsweredOutlastsAPowerCut(long seed) {
    var cluster = new TestCluster(seed, 5, 2);
    var queue = cluster.queueOnEachShard(1).get(SHARD);
    cluster.send(2, queue, "before");
    cluster.simulation.runFor(500);
    cluster.kill(4, 5);
    cluster.simulation.runFor(3_000);
    cluster.on(1, node -> node.admin().acceptLoss(SHARD, Set.of(4, 5)));

    cluster.cutPower(1);
    cluster.start(1);
    cluster.simulation.runFor(15_000);

    for (int group : Groups.of(SHARD)) assertThat(cluster.leaders(group)).containsExactly(1);
    assertThat(cluster.drain(2, queue)).containsExactly("before");
  }

  /** A survivor that had been cut off begins a new run at its first write, and so hangs up. */
  @ParameterizedTest
  @ValueSource(ints = {Groups.CATALOG_SHARD, SHARD})
  void anAcceptanceIsAnsweredThoughItsSurvivorsAnswerIsLost(int shard) {
    var cluster = new TestCluster(1, 5, 2);
    var lost = shard == SHARD ? List.of(4, 5) : List.of(2, 3);
    int asked = shard == SHARD ? 2 : 4;
    cluster.queueOnEachShard(1);
    lost.forEach(cluster::wipe);
    lost.forEach(cluster::start);
    cluster.simulation.runFor(15_000);
    cluster.orders.hold(asked, HeldOrders.ACCEPT_LOSS);
    var accepted = cluster.begin(asked, node -> node.admin().acceptLoss(shard, Set.of()));
    cluster.eventually(1_000, () -> !cluster.orders.isEmpty());

    cluster.orders.release();
    cluster.orders.hold(1, HeldOrders.ANY_ANSWER);
    cluster.simulation.runFor(500);
    cluster.orders.drop();

    assertThat(cluster.finish(accepted)).containsExactly(1);
  }

  /** The first survivor has the higher ID, which must not decide between their eras. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void survivorThatDiedBeforeItCouldTellAnyoneYieldsToTheNext(boolean wiped, boolean early) {
    var cluster = new TestCluster(1, 5, 2);
    var old = cluster.queueOnEachShard(1).get(SHARD);
    cluster.send(2, old, "before");
    cluster.simulation.runFor(500);
    cluster.kill(1, 4);
    if (wiped) {
      List.of(1, 4).forEach(cluster::wipe);
      cluster.start(1, 4);
    }
    cluster.simulation.runFor(15_000);
    cluster.orders.hold(2, HeldOrders.ACCEPT_LOSS);
    var _ =
        cluster.begin(2, node -> node.admin().acceptLoss(SHARD, wiped ? Set.of() : Set.of(1, 4)));
    cluster.eventually(5_000, () -> !cluster.orders.isEmpty());
    List.of(1, 4).forEach(other -> cluster.network.cut(5, other));
    cluster.orders.release();
    var replicas = Groups.of(SHARD).stream().map(cluster.node(5).replicas()::get).toList();
    cluster.simulation.runUntil(
        () -> replicas.stream().allMatch(each -> early ? each.leader() == 5 : each.era() > 0));
    cluster.cutPower(5);
    cluster.network.heal();
    if (!wiped) cluster.start(1, 4);
    cluster.simulation.runFor(10_000);
    cluster.on(2, node -> node.admin().acceptLoss(SHARD, Set.of(5)));
    cluster.eventually(60_000, () -> isOpen(cluster, old.name()));
    var fresh = cluster.lookUp(2, old.name());
    cluster.sendFirstAttempt(2, fresh, "after");

    cluster.start(5);
    cluster.simulation.runFor(20_000);

    assertThat(cluster.drain(2, fresh)).endsWith("after");
  }

  /** If it goes on alone for a while, its own copy gets revisions that nobody else has seen. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2_000})
  void catalogsSurvivorThatDiedBeforeItCouldTellAnyoneYieldsToTheNext(int aloneMillis) {
    var cluster = new TestCluster(1, 5, 2);
    cluster.create(1, "before");
    cluster.simulation.runFor(2_000);
    List.of(1, 2).forEach(cluster::wipe);
    cluster.simulation.runFor(3_000);
    cluster.on(4, node -> node.admin().acceptLoss(Admin.CATALOG, Set.of(1, 2)));
    var replica = cluster.node(3).replicas().get(Groups.CATALOG);
    cluster.simulation.runUntil(replica::isLeader);
    long begun = replica.appliedIndex();
    cluster.simulation.runUntil(() -> replica.appliedIndex() > begun);
    cluster.network.isolate(3);
    cluster.simulation.runFor(aloneMillis);
    cluster.kill(3);
    cluster.network.heal();
    List.of(4, 5).forEach(cluster::cutPower);
    cluster.start(1, 2, 4, 5);
    cluster.simulation.runFor(15_000);
    cluster.on(4, node -> node.admin().acceptLoss(Admin.CATALOG, Set.of(3)));
    cluster.simulation.runFor(15_000);
    var after = cluster.create(4, "after");

    cluster.start(3);
    cluster.simulation.runFor(20_000);

    var later = cluster.create(4, "later");
    assertThat(
            cluster.<List<Queue>>on(
                3, node -> node.directory().list(TestCluster.ACCOUNT, "", "", 10)))
        .contains(after, later);
  }

  /** After a full restart the revisions are at the time of day, and a leap takes them beyond it. */
  @ParameterizedTest
  @CsvSource({"false, 0", "false, 600000", "false, 36000000", "true, 0", "true, 36000000"})
  void catalogsSecondSurvivorOutranksTheFirstOnesCopy(boolean restarted, long slowMillis) {
    var cluster = new TestCluster(1, 5, 2);
    if (restarted) {
      cluster.start(1, 2, 3, 4, 5);
      cluster.awaitReady();
    }
    var before = cluster.create(1, "before");
    cluster.simulation.runFor(2_000);
    List.of(1, 2).forEach(cluster::wipe);
    cluster.simulation.runFor(3_000);
    List.of(4, 5).forEach(node -> cluster.starvePort(node, Ports.CATALOG));
    cluster.on(4, node -> node.admin().acceptLoss(Admin.CATALOG, Set.of(1, 2)));
    var replica = cluster.node(3).replicas().get(Groups.CATALOG);
    cluster.simulation.runUntil(replica::isLeader);
    long begun = replica.appliedIndex();
    cluster.simulation.runUntil(() -> replica.appliedIndex() > begun);
    cluster.network.isolate(3);
    cluster.simulation.runFor(2_000);
    for (int i = 0; i < 20; i++) {
      boolean drains = i % 2 == 0;
      cluster.on(3, node -> node.admin().setDraining(5, drains));
    }
    cluster.kill(3);
    cluster.network.heal();
    cluster.feedAll();
    cluster.start(1, 2);
    List.of(1, 2).forEach(node -> cluster.process(node).jumpWallClock(-slowMillis));
    cluster.simulation.runFor(15_000);
    cluster.on(4, node -> node.admin().acceptLoss(Admin.CATALOG, Set.of(3)));
    cluster.simulation.runFor(15_000);
    var after = cluster.create(4, "after");

    cluster.start(3);
    cluster.simulation.runFor(20_000);

    var later = cluster.create(4, "later");
    for (int id : cluster.running()) {
      List<Queue> listed =
          cluster.on(id, node -> node.directory().list(TestCluster.ACCOUNT, "", "", 100));
      assertThat(listed).containsExactly(after, before, later);
    }
  }

  private static boolean isOpen(TestCluster cluster, String name) {
    var count = cluster.call(2, cluster.lookUp(2, name), new Call.Count());
    return cluster.finish(count.handle((_, refusal) -> refusal == null));
  }
}

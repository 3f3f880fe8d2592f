package com.tidewell.tideq.cluster.catalog;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 1 to 3 hold the catalog and shard 0, and nodes 4 to 6 hold shard 1. */
class ShutOutTest {
  private static final String LEAKED = "leaked";

  private final TestCluster cluster = new TestCluster(1, 6, 2);
  private Queue queue;

  @BeforeEach
  void createTenantAndQueue() {
    assertThat(cluster.hosts(Groups.CATALOG_SHARD)).containsExactly(1, 2, 3);
    assertThat(cluster.hosts(1)).containsExactly(4, 5, 6);
    cluster.on(1, node -> node.tenants().create(new Tenant("acme", ACCOUNT), key(LEAKED)));
    cluster.on(1, node -> node.tenants().addKey(key("good")));
    queue = cluster.queueOnEachShard(1).get(1);
    cluster.simulation.runFor(1_000);
  }

  /** A node with replicas also waits for those, which can take as long. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void startingNodeTakesNoClientsUntilItsPeersHaveToldItOfARevocation(boolean hasReplicas) {
    if (!hasReplicas) drain(6);
    cluster.kill(6);
    revokeAndLoseTheCatalog();
    for (int peer : List.of(4, 5)) cluster.network.delay(peer, 6, 900);
    cluster.start(6);

    var opened = new AtomicBoolean();
    cluster.node(6).afterFirstRush(() -> opened.set(true));
    cluster.simulation.runUntil(opened::get);

    assertThat(knows(6, LEAKED)).isFalse();
    assertThat(knows(6, "good")).isTrue();
  }

  @Test
  void nodeThatWasCutOffLearnsOfARevocationFromItsPeersAndKeepsIt() {
    cluster.network.isolate(6);
    revokeAndLoseTheCatalog();
    assertThat(knows(6, LEAKED)).isTrue();

    cluster.network.heal();
    cluster.eventually(2_000, () -> !knows(6, LEAKED));

    cluster.simulation.runFor(100);
    cluster.kill(4, 5);
    cluster.cutPower(6);
    cluster.start(6);
    cluster.simulation.runFor(100);
    assertThat(knows(6, LEAKED)).isFalse();
    assertThat(knows(6, "good")).isTrue();
  }

  @Test
  void nodeThatIsCutOffIsNamedUnlessItIsSaidToBeGone() {
    cluster.network.isolate(6);
    cluster.on(1, node -> node.tenants().revokeKey(LEAKED));

    assertThat(silentNodes(Set.of())).containsExactly(6);
    assertThat(silentNodes(Set.of(6))).isEmpty();
  }

  @Test
  void nodeThatLagsIsWaitedForUntilItUsesTheNewMasterKey() {
    cluster.network.isolate(6);
    cluster.on(1, node -> node.tenants().useMasterKey("alias/pay", 7, null));
    cluster.network.heal();
    assertThat(cluster.node(6).backend(0).tenants().masterKeyInUse("alias/pay")).isNull();

    assertThat(silentNodes(Set.of())).isEmpty();

    assertThat(cluster.node(6).backend(0).tenants().masterKeyInUse("alias/pay")).isEqualTo(7);
  }

  private List<Integer> silentNodes(Set<Integer> gone) {
    return cluster.on(1, node -> node.admin().awaitEveryNode(gone));
  }

  @Test
  void nodeThatHasBorrowedACopyFollowsTheCatalogAgain() {
    cluster.network.isolate(6);
    cluster.create(1, "made-meanwhile");
    revokeAndLoseTheCatalog();
    cluster.network.heal();
    cluster.eventually(2_000, () -> !knows(6, LEAKED));
    assertThat(cluster.lookUp(6, "made-meanwhile").name()).isEqualTo("made-meanwhile");

    cluster.start(1, 2, 3);
    cluster.on(6, node -> node.tenants().addKey(key("later")));

    assertThat(knows(6, "later")).isTrue();
  }

  /** The catalog has no news for its first poll, whose answer it needs all the same. */
  @Test
  void nodeThatHasBorrowedACopyWaitsForNoParkedPoll() {
    for (int replica : List.of(1, 2, 3)) cluster.network.cut(replica, 6);
    cluster.on(1, node -> node.tenants().revokeKey(LEAKED));
    cluster.eventually(3_000, () -> !knows(6, LEAKED));
    cluster.network.heal();
    cluster.simulation.runFor(100);

    var current = cluster.begin(6, node -> node.tenants().awaitCurrent(0));

    cluster.eventually(3_000, current::isDone);
  }

  /** It sees the same whether a majority has revoked the key or has only crashed. */
  @Test
  @KnownBug("Nodes that are cut off accept a revoked key")
  void nodesThatAreCutOffTogetherRefuseARevokedKey() {
    revokeBeyondACut();

    var send = signed(6, LEAKED, cluster.sendOf("forged"));

    cluster.simulation.runUntil(send::isDone);
    assertThat(send).isCompletedExceptionally();
  }

  private void revokeBeyondACut() {
    for (int near : List.of(1, 2, 3))
      for (int far : List.of(4, 5, 6)) cluster.network.cut(near, far);
    cluster.on(1, node -> node.tenants().revokeKey(LEAKED));
    cluster.simulation.runFor(60_000);
  }

  @Test
  void nodesThatAreCutOffTogetherServeAndLearnOfARevocationWhenTheCutEnds() {
    revokeBeyondACut();

    assertThat(cluster.finish(signed(6, "good", cluster.sendOf("during"))).sequences()).hasSize(1);

    cluster.network.heal();
    cluster.eventually(10_000, () -> cluster.running().stream().noneMatch(id -> knows(id, LEAKED)));
  }

  @Test
  void nodeThatIsCutOffFromABusyCatalogLearnsOfARevocationFromItsPeers() {
    var large = TestCluster.SETTINGS.with(draft -> draft.tags.put("large", "x".repeat(20_000)));
    cluster.network.isolate(6);
    cluster.on(1, node -> node.tenants().revokeKey(LEAKED));
    for (int i = 0; i < 100; i++) {
      String name = "large" + i;
      cluster.on(1, node -> node.directory().create(ACCOUNT, name, large));
    }
    cluster.network.heal();
    for (int replica : List.of(1, 2, 3)) cluster.network.cut(replica, 6);
    for (int peer : List.of(4, 5)) cluster.network.delay(peer, 6, 50);

    long endMillis = cluster.simulation.nowMillis() + 10_000;
    int made = 0;
    while (knows(6, LEAKED) && cluster.simulation.nowMillis() < endMillis) {
      cluster.create(1, "a" + made++);
      cluster.simulation.runFor(10);
    }

    assertThat(knows(6, LEAKED)).isFalse();
    for (int i = 0; i < made - 20; i++) assertThat(cluster.lookUp(6, "a" + i)).isNotNull();
  }

  @Test
  void nodeThatMissedAQueuesChangeServesItWithoutTheCatalog() {
    cluster.kill(6);
    cluster.on(
        1,
        node ->
            node.directory()
                .update(ACCOUNT, queue.name(), old -> old.with(draft -> draft.tags.put("a", "b"))));
    cluster.simulation.runFor(1_000);
    cluster.kill(1, 2, 3);
    cluster.start(6);

    cluster.simulation.runFor(6_000);

    cluster.send(6, cluster.lookUp(6, queue.name()), "an order");
    assertThat(cluster.drain(4, cluster.lookUp(4, queue.name()))).containsExactly("an order");
  }

  @Test
  void shardRefusesTheFirstCallOfANodeThatMissedARevocation() {
    int gateway = cluster.leader(1) == 6 ? 5 : 6;
    cluster.send(gateway, queue, "finds the leader");
    cluster.drain(gateway, queue);
    cluster.starvePort(gateway, Ports.CATALOG);
    cluster.on(1, node -> node.tenants().revokeKey(LEAKED));
    cluster.simulation.runUntil(() -> !knows(cluster.leader(1), LEAKED));
    assertThat(knows(gateway, LEAKED)).isTrue();

    assertThat(cluster.refusal(signed(gateway, LEAKED, cluster.sendOf("forged"))))
        .isEqualTo(Refusal.NO_SUCH_KEY);

    cluster.finish(signed(gateway, "good", cluster.sendOf("genuine")));
    assertThat(cluster.drain(gateway, queue)).containsExactly("genuine");
  }

  @Test
  void shardRefusesAPartnersCallOnTheQueueOfASuspendedTenant() {
    var partner = new TenantKey("partner", Bytes.utf8("sealed"), 9, Scope.ALL, 0, TenantKey.NEVER);
    cluster.on(1, node -> node.tenants().create(new Tenant("partner", 9), partner));
    cluster.simulation.runFor(1_000);
    int gateway = cluster.leader(1) == 6 ? 5 : 6;
    var poll = signed(gateway, "partner", new Call.Receive(1, 600, 20_000, 1, false));
    cluster.simulation.runFor(100);
    assertThat(poll).isNotDone();
    cluster.starvePort(gateway, Ports.CATALOG);
    cluster.on(1, node -> node.tenants().update("acme", old -> old.with(Tenant.State.SUSPENDED)));
    cluster.simulation.runFor(500);

    var send = signed(gateway, "partner", cluster.sendOf("forged"));

    assertThat(cluster.refusal(send)).isEqualTo(Refusal.TENANT_SUSPENDED);
    assertThat(cluster.refusal(poll)).isEqualTo(Refusal.TENANT_SUSPENDED);
  }

  @Test
  void shardEndsTheWaitingPollOfASuspendedTenantBeforeItClaims() {
    var poll = signed(1, LEAKED, new Call.Receive(1, 43_200, 20_000, 1, false));
    cluster.simulation.runFor(500);

    cluster.on(2, node -> node.tenants().update("acme", old -> old.with(Tenant.State.SUSPENDED)));
    assertThat(silentNodes(Set.of())).isEmpty();
    cluster.send(2, queue, "an order");

    assertThat(cluster.refusal(poll)).isEqualTo(Refusal.TENANT_SUSPENDED);
    assertThat(cluster.drain(2, queue)).containsExactly("an order");
  }

  @Test
  void shardThatHasNotHeardOfANewKeyTakesTheGatewaysWord() {
    List.of(4, 5, 6).forEach(id -> cluster.starvePort(id, Ports.CATALOG));
    cluster.on(1, node -> node.tenants().addKey(key("new")));

    cluster.finish(signed(1, "new", cluster.sendOf("genuine")));

    assertThat(knows(cluster.leader(1), "new")).isFalse();
  }

  @Test
  void removedNodeThatIsStartedAgainLearnsOnlyThatAndReachesNoShard() {
    drain(6);
    cluster.kill(6);
    cluster.on(1, node -> node.admin().removeNode(6));
    cluster.on(1, node -> node.tenants().addKey(key("later")));
    cluster.simulation.runFor(1_000);

    cluster.start(6);

    awaitRemoval(6);
    assertThat(cluster.refusal(cluster.call(6, queue, cluster.sendOf("ghost"))))
        .isEqualTo(Refusal.UNAVAILABLE);
    assertThat(knows(6, "later")).isFalse();
    assertThat(cluster.drain(1, queue)).isEmpty();

    cluster.kill(1, 2, 3, 4, 5);
    cluster.cutPower(6);
    cluster.start(6);
    awaitRemoval(6);
  }

  @Test
  void removedNodeWithAnEmptyDiskIsToldToo() {
    drain(6);
    cluster.wipe(6);
    cluster.on(1, node -> node.admin().removeNode(6));
    cluster.simulation.runFor(1_000);

    cluster.start(6);

    awaitRemoval(6);
    cluster.simulation.runFor(10_000);
    assertThat(knows(6, "good")).isFalse();
  }

  @Test
  void nodeCanBeRemovedThroughItselfThoughItsPeersKnowFirst() {
    drain(6);
    for (int peer : List.of(1, 2, 3)) cluster.network.delay(6, peer, 200);
    cluster.on(1, node -> node.tenants().addKey(key("later")));

    var removed = cluster.on(6, node -> node.admin().removeNode(6));

    assertThat(removed.role()).isEqualTo(Member.Role.REMOVED);
    awaitRemoval(6);
  }

  private <R extends Reply> CompletableFuture<R> signed(int id, String keyId, Call<R> call) {
    return cluster.begin(
        id,
        node ->
            node.queues()
                .signedBy(keyId, queue.account())
                .call(queue, queue.parts().getFirst(), call));
  }

  private void revokeAndLoseTheCatalog() {
    cluster.on(1, node -> node.tenants().revokeKey(LEAKED));
    cluster.eventually(1_000, () -> !knows(4, LEAKED) && !knows(5, LEAKED));
    cluster.kill(1, 2, 3);
    cluster.simulation.runFor(2_000);
  }

  private void drain(int id) {
    cluster.on(1, node -> node.admin().setDraining(id, true));
    cluster.eventually(60_000, () -> cluster.node(id).replicas().isEmpty());
    cluster.simulation.runFor(5_000);
  }

  private void awaitRemoval(int id) {
    var told = new AtomicBoolean();
    cluster.node(id).whenRemoved(() -> told.set(true));
    cluster.eventually(5_000, told::get);
  }

  private boolean knows(int id, String keyId) {
    return cluster.node(id).backend(0).tenants().known(keyId) != null;
  }

  private static TenantKey key(String id) {
    return new TenantKey(id, Bytes.utf8("sealed"), ACCOUNT, Scope.ALL, 100, TenantKey.NEVER);
  }
}

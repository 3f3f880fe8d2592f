package com.tidewell.tideq.cluster.catalog;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Backend;
import com.tidewell.tideq.api.Directory;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** How much memory calls can pin while they wait for a key or a route. */
class SilentCatalogTest {
  /** A test node's 64 MB leave 512 KB for calls that wait for the catalog. */
  private static final int FIT = 64;

  private static final int PINNED_BYTES = (512 << 10) / FIT;

  enum Kind {
    UNKNOWN_QUEUE,
    UNKNOWN_KEY,
    UNKNOWN_ADMIN_KEY,
    CREATION,
    CHANGE,
    DELETION,
    LISTING;

    CompletableFuture<?> call(Backend node) {
      return switch (this) {
        case UNKNOWN_QUEUE -> directory(node).queue(ACCOUNT, "absent");
        case UNKNOWN_KEY -> node.tenants().find("ABSENT", PINNED_BYTES);
        case UNKNOWN_ADMIN_KEY -> node.tenants().adminKeys().list(PINNED_BYTES);
        case CREATION -> directory(node).create(ACCOUNT, "new", SETTINGS);
        case CHANGE -> directory(node).update(ACCOUNT, "queue-0", settings -> settings);
        case DELETION -> directory(node).delete(ACCOUNT, "queue-0");
        case LISTING -> directory(node).list(ACCOUNT, "", "", 10);
      };
    }
  }

  private final TestCluster cluster = new TestCluster(3, 6, 8);

  @ParameterizedTest
  @EnumSource
  void callsThatWaitForADeadCatalogPinOnlyTheirShare(Kind kind) {
    cluster.queueOnEachShard(6);
    var dead = killMajority(Groups.CATALOG_SHARD);

    assertOnlySoManyWait(FIT, survivor(dead), kind::call);
  }

  @Test
  void callsUnderAStaleRoutePinOnlyTheirShareWhileNoNewOneCanBeHad() {
    var queues = cluster.queueOnEachShard(6);
    var catalog = cluster.hosts(Groups.CATALOG_SHARD);
    int via = survivor(catalog);
    var stale =
        queues.stream()
            .filter(queue ->
                cluster.hosts(TestCluster.shardOf(queue)).stream().noneMatch(catalog::contains))
            .findFirst()
            .orElseThrow();
    cluster.simulation.runFor(5_000);
    for (int replica : catalog) cluster.network.cut(replica, via);
    // Or the queue's leader would lend it the new route.
    cluster.starvePort(via, Ports.CATALOG);
    cluster.on(
        catalog.getFirst(),
        node -> node.directory().update(ACCOUNT, stale.name(), _ -> TestCluster.settings(5)));

    assertOnlySoManyWait(
        FIT,
        via,
        node ->
            node.queues()
                .call(
                    stale,
                    stale.parts().getFirst(),
                    cluster.sendOf("job"),
                    node.loop().clusterClock().nowMillis(),
                    PINNED_BYTES));
  }

  @Test
  void callsToAQueueWhoseChangeWaitsForADeadShardPinOnlyTheirShare() {
    var catalog = cluster.hosts(Groups.CATALOG_SHARD);
    var queue =
        cluster.queueOnEachShard(6).stream()
            .filter(each ->
                cluster.hosts(TestCluster.shardOf(each)).stream().noneMatch(catalog::contains))
            .findFirst()
            .orElseThrow();
    killMajority(TestCluster.shardOf(queue));
    int via = catalog.getFirst();
    var _ =
        cluster.begin(
            via,
            node -> node.directory().update(ACCOUNT, queue.name(), _ -> TestCluster.settings(5)));
    cluster.simulation.runFor(500);

    assertOnlySoManyWait(FIT, via, node -> directory(node).queue(ACCOUNT, queue.name()));
  }

  @Test
  void callsToAHealthyQueueThatIsBeingChangedAreNotRefusedForADeadShardsSake() {
    var catalog = cluster.hosts(Groups.CATALOG_SHARD);
    var queues = cluster.queueOnEachShard(6);
    var stuck = queueAwayFrom(catalog, queues);
    var healthy = queueAwayFrom(killMajority(TestCluster.shardOf(stuck)), queues);
    int via = catalog.getFirst();
    change(via, stuck);
    cluster.simulation.runFor(500);
    var _ = begin(2 * FIT, via, node -> directory(node).queue(ACCOUNT, stuck.name()));
    cluster.simulation.runFor(2_000);

    change(via, healthy);
    var calls = new ArrayList<CompletableFuture<?>>();
    for (int millis = 0; millis < 100; millis++) {
      calls.add(cluster.begin(via, node -> directory(node).queue(ACCOUNT, healthy.name())));
      cluster.simulation.runFor(1);
    }

    cluster.simulation.runFor(1_000);
    assertThat(calls).allMatch(call -> call.state() == Future.State.SUCCESS);
  }

  @Test
  void changesOfManyQueuesOnADeadShardPinOnlyTheirShare() {
    var catalog = cluster.hosts(Groups.CATALOG_SHARD);
    int shard = TestCluster.shardOf(queueAwayFrom(catalog, cluster.queueOnEachShard(6)));
    int via = catalog.getFirst();
    var stuck =
        IntStream.range(0, 200)
            .mapToObj(i -> cluster.create(via, "more-" + i))
            .filter(queue -> TestCluster.shardOf(queue) == shard)
            .limit(12)
            .toList();
    killMajority(shard);

    var changes =
        stuck.stream()
            .map(queue ->
                cluster.begin(
                    via,
                    node ->
                        node.directory()
                            .pinning(FIT / 4 * PINNED_BYTES)
                            .update(ACCOUNT, queue.name(), _ -> TestCluster.settings(5))))
            .toList();
    cluster.simulation.runFor(2_000);

    assertThat(changes).hasSize(12).filteredOn(each -> !each.isDone()).hasSize(4);
  }

  @Test
  void changesThatWaitForADeadShardHoldUpNoOthersOfTheirAccount() {
    var catalog = cluster.hosts(Groups.CATALOG_SHARD);
    int shard = TestCluster.shardOf(queueAwayFrom(catalog, cluster.queueOnEachShard(6)));
    int via = catalog.getFirst();
    var large = SETTINGS.with(draft -> draft.tags.put("large", "x".repeat(20_000)));
    var stuck =
        IntStream.range(0, 300)
            .mapToObj(i -> cluster.create(via, "more-" + i))
            .filter(queue -> TestCluster.shardOf(queue) == shard)
            .limit(15)
            .map(Queue::name)
            .toList();
    for (var name : stuck)
      cluster.on(via, node -> node.directory().update(ACCOUNT, name, _ -> large));
    killMajority(shard);
    for (var name : stuck) {
      var _ = cluster.begin(via, node -> node.directory().update(ACCOUNT, name, _ -> large));
    }
    cluster.simulation.runFor(1_000);

    var creation = cluster.begin(via, node -> node.directory().create(ACCOUNT, "new", SETTINGS));
    cluster.simulation.runFor(3_000);

    assertThat(creation).isCompleted();
  }

  private Queue queueAwayFrom(List<Integer> nodes, List<Queue> queues) {
    return queues.stream()
        .filter(
            each -> cluster.hosts(TestCluster.shardOf(each)).stream().noneMatch(nodes::contains))
        .findFirst()
        .orElseThrow();
  }

  private void change(int via, Queue queue) {
    var _ =
        cluster.begin(
            via,
            node -> node.directory().update(ACCOUNT, queue.name(), _ -> TestCluster.settings(5)));
  }

  @Test
  void aCatalogThatIsBackIsNoLongerLimited() {
    var dead = killMajority(Groups.CATALOG_SHARD);
    int via = survivor(dead);
    var held = begin(FIT, via, Kind.LISTING::call);
    cluster.simulation.runFor(1_000);

    dead.forEach(cluster::start);

    held.forEach(cluster::finish);
    begin(3 * FIT, via, Kind.LISTING::call).forEach(cluster::finish);
  }

  @Test
  void retriesOfCallsThatRanOutOfTimeAreLimitedFromTheStart() {
    int via = survivor(killMajority(Groups.CATALOG_SHARD));
    var first = begin(FIT, via, Kind.LISTING::call);
    assertThat(cluster.refusal(first.getLast())).isEqualTo(Refusal.UNAVAILABLE);
    cluster.simulation.runFor(100);

    var retries = begin(2 * FIT, via, Kind.LISTING::call);
    cluster.simulation.runFor(10);

    assertThat(retries).filteredOn(call -> !call.isDone()).hasSize(FIT);
  }

  private void assertOnlySoManyWait(
      int most, int via, Function<Backend, CompletableFuture<?>> call) {
    var early = begin(2 * FIT, via, call);
    cluster.simulation.runFor(2_000);
    var late = begin(2 * FIT, via, call);
    cluster.simulation.runFor(200);

    assertThat(early).filteredOn(each -> !each.isDone()).hasSize(most);
    assertThat(late).allMatch(CompletableFuture::isDone);
    assertThat(cluster.refusal(late.getLast())).isEqualTo(Refusal.NO_ROOM_TO_WAIT);

    // The bound is the node's, but each loop may keep one call to show that the stall is over.
    var all = new ArrayList<>(early);
    var other = cluster.node(via).backend(0);
    for (int i = 0; i < 2 * FIT; i++) other.loop().execute(() -> all.add(call.apply(other)));
    cluster.simulation.runFor(1_000);
    assertThat(all).filteredOn(each -> !each.isDone()).hasSizeBetween(most, most + 1);
  }

  private List<CompletableFuture<?>> begin(
      int count, int via, Function<Backend, CompletableFuture<?>> call) {
    return cluster.on(
        via,
        node -> {
          var calls = new ArrayList<CompletableFuture<?>>();
          while (calls.size() < count) calls.add(call.apply(node));
          return CompletableFuture.completedFuture(calls);
        });
  }

  private List<Integer> killMajority(int shard) {
    var dead = cluster.hosts(shard).subList(0, 2);
    dead.forEach(cluster::kill);
    cluster.simulation.runFor(3_000);
    return dead;
  }

  private int survivor(List<Integer> others) {
    return cluster.running().reversed().stream()
        .filter(id -> !others.contains(id))
        .findFirst()
        .orElseThrow();
  }

  private static Directory directory(Backend node) {
    return node.directory().pinning(PINNED_BYTES);
  }
}

package com.tidewell.tideq.cluster.recovery;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.recovery.LostCatalog.SOUND_SHARD;
import static com.tidewell.tideq.cluster.recovery.LostCatalog.STRANGER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.Orphans;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Quotas;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Queues that a restored catalog lacks, on a shard that kept them. */
class OrphansTest {
  private final TestCluster cluster = new TestCluster(1, 6, 2);
  private final LostCatalog loss;
  private final Queue first;

  OrphansTest() {
    for (var tenant : List.of(new Tenant("acme", ACCOUNT), new Tenant("other", STRANGER))) {
      var key =
          new TenantKey(
              "key-of-" + tenant.name(),
              Bytes.utf8("sealed"),
              tenant.account(),
              Scope.ALL,
              0,
              TenantKey.NEVER);
      cluster.on(1, node -> node.tenants().create(tenant, key));
    }
    loss = new LostCatalog(cluster);
    loss.acceptTheLosses();
    first = loss.forgotten.getFirst();
  }

  @Test
  void theyAreListedAndCountedInTheStatus() {
    assertThat(onTheSoundShard())
        .map(each -> List.of(each.orphan().tenant(), each.orphan().owner().name(), each.messages()))
        .isEqualTo(
            loss.forgotten.stream().map(queue -> List.of("acme", queue.name(), 1L)).toList());
    assertThat(countInStatus()).isEqualTo(list().total());
  }

  @Test
  void oneIsGivenBackWithItsMessagesThoughItsNameHasBeenTaken() {
    int before = list().total();
    cluster.create(4, first.name());
    assertThatThrownBy(() -> restore(4, null, null)).hasMessageContaining("another name");
    assertThatThrownBy(() -> restore(4, "other", "stolen")).hasMessageContaining("no other");
    assertThatThrownBy(() -> restore(4, null, "wrong.fifo")).hasMessageContaining("FIFO");

    var restored = restore(4, null, "found");

    assertThat(restore(5, "acme", "found")).isEqualTo(restored);
    assertThat(cluster.drain(6, cluster.lookUp(6, "found"))).containsExactly(first.name());
    assertThat(list().total()).isEqualTo(before - 1);
    cluster.eventually(5_000, () -> countInStatus() == before - 1);
    assertThatThrownBy(this::delete).hasMessageContaining("no orphan");
  }

  @Test
  void aTenantAtItsQuotaGetsNoneBackButOneCanBeDeleted() {
    cluster.on(1, node -> node.tenants().update("acme", old -> old.with(new Quotas(1, 1, 1, 0))));

    assertThatThrownBy(() -> restore(4, null, null)).hasMessageContaining("quota of queues");
    delete();

    assertThat(onTheSoundShard()).hasSize(loss.forgotten.size() - 1);
  }

  @Test
  void aLaterTenantWithTheAccountIsNotTakenForItsOwner() {
    cluster.on(1, node -> node.tenants().remove("acme"));
    cluster.simulation.runFor(20_000);
    var key = new TenantKey("heir", Bytes.utf8("sealed"), ACCOUNT, Scope.ALL, 0, TenantKey.NEVER);
    cluster.on(1, node -> node.tenants().create(new Tenant("stranger", ACCOUNT), key));

    assertThat(onTheSoundShard()).map(each -> each.orphan().tenant()).containsOnly("");
    assertThatThrownBy(() -> restore(4, null, null)).hasMessageContaining("whose it was");
  }

  @Test
  void oneIsDeleted() {
    int before = list().total();

    delete();

    assertThat(list().total()).isEqualTo(before - 1);
    assertThat(cluster.refusal(cluster.poll(4, first, 0))).isEqualTo(Refusal.STALE_ROUTE);
    assertThatThrownBy(() -> restore(4, null, null)).hasMessageContaining("no orphan");
  }

  @Test
  void ofTwoRestorationsAtOnceOnlyOneGetsIt() {
    var both = List.of(beginRestoring(4, null, "left"), beginRestoring(5, null, "right"));

    cluster.simulation.runUntil(() -> both.stream().allMatch(CompletableFuture::isDone));

    assertThat(both).filteredOn(CompletableFuture::isCompletedExceptionally).hasSize(1);
    assertThat(cluster.<List<Queue>>on(4, node -> node.directory().list(ACCOUNT, "", "", 100)))
        .filteredOn(queue -> queue.parts().equals(first.parts()))
        .hasSize(1);
  }

  @Test
  void theyOutlastALossOfTheirOwnShard() {
    List.of(4, 5).forEach(cluster::wipe);
    cluster.start(4, 5);
    cluster.simulation.runFor(20_000);

    cluster.on(6, node -> node.admin().acceptLoss(SOUND_SHARD, Set.of()));
    cluster.simulation.runFor(30_000);

    assertThat(onTheSoundShard()).hasSameSizeAs(loss.forgotten);
    assertThat(cluster.drain(6, restore(6, null, null))).containsExactly(first.name());
  }

  @Test
  void shardThatIsDownIsNamed() {
    cluster.kill(4, 5);

    assertThat(list().silentShards()).containsExactly(SOUND_SHARD);
  }

  private Orphans.Listing list() {
    return cluster.on(1, node -> node.admin().orphans().list());
  }

  private List<Orphans.Counted> onTheSoundShard() {
    return list().orphans().stream()
        .filter(each -> each.orphan().parts().getFirst().shard() == SOUND_SHARD)
        .toList();
  }

  private long countInStatus() {
    return cluster.status(5).nodes().stream()
        .mapToLong(node -> node.vitals().getOrDefault(Orphans.VITAL, 0L))
        .sum();
  }

  @CanIgnoreReturnValue
  private Queue restore(int via, @Nullable String tenant, @Nullable String name) {
    return cluster.finish(beginRestoring(via, tenant, name));
  }

  private CompletableFuture<Queue> beginRestoring(
      int via, @Nullable String tenant, @Nullable String name) {
    return cluster.begin(
        via, node -> node.admin().orphans().restore(id(), tenant, name, OrphansTest::defaults));
  }

  private static QueueSettings defaults(String name) {
    return QueueSettings.plain(new Rules(name.endsWith(".fifo"), 60, 120_000, null), 30, 1 << 20);
  }

  private void delete() {
    cluster.on(4, node -> node.admin().orphans().delete(id()));
  }

  private String id() {
    return Orphans.Orphan.idOf(first.parts().getFirst());
  }
}

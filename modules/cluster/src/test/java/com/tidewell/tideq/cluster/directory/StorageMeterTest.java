package com.tidewell.tideq.cluster.directory;

import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Quotas;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.simkit.KnownBug;
import com.tidewell.tideq.wide.WideCalls;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Quotas of 1 MB, while one of two shards has no majority. */
class StorageMeterTest {
  private static final int SOUND = 0;
  private static final int DOOMED = 1;

  private TestCluster cluster = new TestCluster(1, 6, 2);
  private int queues;

  @Test
  void tenantsOnADeadShardDoNotDelayTheMeasuringOfOthers() {
    var tenant = tenant(41);
    var queue = queueOn(SOUND, tenant);
    for (int account = 1; account <= 40; account++) queueOn(DOOMED, tenant(account));
    killDoomedShard();

    fill(queue);
    cluster.eventually(5_000, () -> isFull(tenant));
    delete(tenant, queue);
    cluster.eventually(5_000, () -> !isFull(tenant));
  }

  @Test
  void emptyQueueOnADeadShardKeepsNoTenantFull() {
    var tenant = tenant(1);
    var queue = queueOn(SOUND, tenant);
    queueOn(DOOMED, tenant);
    fill(queue);
    cluster.eventually(5_000, () -> isFull(tenant));
    killDoomedShard();

    delete(tenant, queue);

    cluster.eventually(5_000, () -> !isFull(tenant));
  }

  @Test
  void whatAFullTenantHoldsOnADeadShardStillCounts() {
    var tenant = tenant(1);
    fill(queueOn(DOOMED, tenant));
    cluster.eventually(5_000, () -> isFull(tenant));

    killDoomedShard();

    assertThat(isFull(tenant)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNewLeaderKnowsWhatAFullTenantHoldsOnADeadShard(boolean holdsItThere) {
    var tenant = tenant(1);
    var sound = queueOn(SOUND, tenant);
    var doomed = queueOn(DOOMED, tenant);
    fill(holdsItThere ? doomed : sound);
    cluster.eventually(5_000, () -> isFull(tenant));
    cluster.simulation.runFor(5_000);
    killDoomedShard();

    int leader = cluster.leader(Groups.CATALOG_SHARD);
    cluster.kill(leader);
    cluster.simulation.runFor(5_000);
    assertThat(cluster.leader(Groups.CATALOG_SHARD)).isNotEqualTo(leader);
    cluster.start(leader);
    cluster.simulation.runFor(15_000);
    assertThat(isFull(tenant)).isTrue();

    delete(tenant, sound);
    cluster.simulation.runFor(10_000);
    assertThat(isFull(tenant)).isEqualTo(holdsItThere);
  }

  @Test
  void aLeaderThatHasStartedSinceKnowsItToo() {
    var tenant = tenant(1);
    fill(queueOn(DOOMED, tenant));
    cluster.eventually(5_000, () -> isFull(tenant));
    killDoomedShard();

    cluster.kill(1, 2, 3);
    cluster.start(1, 2, 3);
    cluster.simulation.runFor(30_000);

    assertThat(isFull(tenant)).isTrue();
  }

  @Test
  void whatATenantBelowItsQuotaHoldsOnADeadShardCountsToo() {
    var tenant = tenant(1);
    var sound = queueOn(SOUND, tenant);
    store(queueOn(DOOMED, tenant), 60);
    cluster.simulation.runFor(5_000);
    killDoomedShard();
    cluster.kill(1, 2, 3);
    cluster.start(1, 2, 3);
    cluster.simulation.runFor(30_000);
    assertThat(isFull(tenant)).isFalse();

    store(sound, 60);

    cluster.eventually(5_000, () -> isFull(tenant));
  }

  @Test
  void aNewLeaderKnowsItThoughAnotherShardWasDownFirst() {
    cluster = new TestCluster(1, 9, 3);
    var tenant = tenant(1);
    var doomed = queueOn(DOOMED, tenant);
    queueOn(2, tenant);
    cluster.kill(8, 9);
    fill(doomed);
    cluster.eventually(15_000, () -> isFull(tenant));
    killDoomedShard();

    cluster.kill(cluster.leader(Groups.CATALOG_SHARD));
    cluster.simulation.runFor(30_000);

    assertThat(cluster.on(7, node -> node.tenants().describe(tenant.name())).tenant().full())
        .isTrue();
  }

  @Test
  @KnownBug(
      "While the catalog is down, a tenant that has emptied its queues still gets `OverLimit`")
  void aTenantThatEmptiesItsQueueIsNotCalledFullForWantOfTheCatalog() {
    var tenant = tenant(1);
    var queue = queueOn(1, tenant);
    fill(queue);
    cluster.simulation.runFor(10_000);
    cluster.kill(2, 3);

    cluster.on(4, node -> WideCalls.purge(node.queues(), queue, new DedupKey(1, 1, 0)));
    cluster.simulation.runFor(25_000);

    assertThat(cluster.node(4).backend(0).tenants().withAccount(tenant.account()))
        .returns(false, Tenant::full);
  }

  private void killDoomedShard() {
    assertThat(cluster.hosts(DOOMED)).containsExactly(4, 5, 6);
    cluster.kill(5, 6);
    cluster.simulation.runFor(15_000);
  }

  private Tenant tenant(int account) {
    var tenant = new Tenant("t" + account, account);
    var key =
        new TenantKey(
            "k" + account, Bytes.utf8("sealed"), account, Scope.ALL, 100, TenantKey.NEVER);
    cluster.on(1, node -> node.tenants().create(tenant, key));
    var quotas = new Quotas(1, 1, 100, 1);
    cluster.on(1, node -> node.tenants().update(tenant.name(), before -> before.with(quotas)));
    return tenant;
  }

  private Queue queueOn(int shard, Tenant tenant) {
    while (true) {
      var name = "q" + queues++;
      var queue = cluster.on(1, node -> node.directory().create(tenant.account(), name, SETTINGS));
      if (TestCluster.shardOf(queue) == shard) return queue;
    }
  }

  private void fill(Queue queue) {
    store(queue, 110);
  }

  private void store(Queue queue, int messages) {
    IntStream.range(0, messages).forEach(_ -> cluster.send(1, queue, "x".repeat(10_000)));
  }

  private void delete(Tenant tenant, Queue queue) {
    cluster.on(1, node -> node.directory().delete(tenant.account(), queue.name()));
  }

  private boolean isFull(Tenant tenant) {
    return cluster.on(1, node -> node.tenants().describe(tenant.name())).tenant().full();
  }
}

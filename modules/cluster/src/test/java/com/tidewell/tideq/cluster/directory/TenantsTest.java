package com.tidewell.tideq.cluster.directory;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Quotas;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.Tenants;
import com.tidewell.tideq.api.retry.CallStamp;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TenantsTest {
  private static final Tenant ACME = new Tenant("acme", ACCOUNT);

  private final TestCluster cluster = new TestCluster(1, 5, 5);

  @BeforeEach
  void createTenant() {
    cluster.on(4, node -> node.tenants().create(ACME, key("first")));
  }

  @Test
  void tenantIsKnownOnEveryNodeAndItsNameAndAccountAreTaken() {
    for (int id : cluster.running()) {
      assertThat(cluster.<Tenants.Access>on(id, node -> node.tenants().find("first")))
          .isEqualTo(new Tenants.Access(ACME, key("first")));
    }
    assertThat(cluster.refusal(5, node -> node.tenants().find("other")))
        .isEqualTo(Refusal.NO_SUCH_KEY);
    for (var rival : List.of(new Tenant("acme", 8), new Tenant("other", ACCOUNT))) {
      assertThat(cluster.refusal(2, node -> node.tenants().create(rival, key("other"))))
          .isEqualTo(Refusal.TENANT_EXISTS);
    }
  }

  @Test
  @KnownBug("Every retry of a `CreateTenant` that took effect gets 503")
  void retriedCreationGetsAnAnswer() {
    var tenant = new Tenant("other", 8);
    var call = new CallStamp(1, AttemptTag.ANY, 0);
    cluster.on(1, node -> node.tenants().create(tenant, key("lost"), _ -> false, call));

    var retry =
        cluster.begin(2, node -> node.tenants().create(tenant, key("next"), _ -> false, call));
    cluster.simulation.runUntil(retry::isDone);

    assertThat(retry.isCompletedExceptionally() ? cluster.refusal(retry) : null)
        .isNotEqualTo(Refusal.UNAVAILABLE);
  }

  @Test
  @KnownBug("A retried `CreateKey` can get a key of a later tenant of that name")
  void retriedCreationOfAKeyGivesNoneToALaterTenantOfItsName() {
    var call = new CallStamp(1, AttemptTag.doubtful(1, 7), 0);
    cluster.on(1, node -> node.tenants().addKey(key("lost"), call));
    cluster.on(1, node -> node.tenants().remove("acme"));
    cluster.simulation.runFor(5_000);
    var heirs = key("heirs", ACCOUNT + 1);
    cluster.on(1, node -> node.tenants().create(new Tenant("acme", heirs.account()), heirs));

    // The gateway looks the name up in each attempt.
    var next = key("next", describe().tenant().account());
    var again = call.withAttempt(AttemptTag.doubtful(2, 7));
    var retry = cluster.begin(2, node -> node.tenants().addKey(next, again));
    cluster.simulation.runUntil(retry::isDone);

    assertThat(describe().keys()).containsExactly(heirs);
  }

  @Test
  void revokedKeyIsGoneFromEveryNodeWithinASecond() {
    cluster.eventually(1_000, () -> nodesThatKnow("first") == 5);
    long version = tenants(5).version();

    cluster.on(2, node -> node.tenants().revokeKey("first"));

    cluster.eventually(1_000, () -> nodesThatKnow("first") == 0);
    assertThat(tenants(5).version()).isGreaterThan(version);
  }

  @Test
  void rotatingAgainCannotExtendTheOldKeysLife() {
    cluster.on(1, node -> node.tenants().rotateKey(key("second"), "first", 500));
    cluster.on(2, node -> node.tenants().rotateKey(key("third"), "first", 900));

    assertThat(describe().keys())
        .containsExactly(key("first").expiringBy(500), key("second"), key("third"));
  }

  @Test
  void removalTakesEvenTheKeysAndQueuesThatRaceWithIt() {
    cluster.queueOnEachShard(1);
    var removal = cluster.begin(1, node -> node.tenants().remove("acme"));
    var racers = new ArrayList<CompletableFuture<?>>();
    for (int id : cluster.running()) {
      racers.add(cluster.begin(id, node -> node.tenants().addKey(key("late-" + id))));
      racers.add(
          cluster.begin(id, node -> node.directory().create(ACCOUNT, "late-" + id, SETTINGS)));
    }
    cluster.finish(removal);
    cluster.eventually(10_000, () -> racers.stream().allMatch(CompletableFuture::isDone));
    cluster.simulation.runFor(5_000);

    cluster.on(3, node -> node.tenants().create(ACME, key("anew")));

    assertThat(describe()).isEqualTo(new Tenants.Details(ACME, 0, List.of(key("anew"))));
  }

  @Test
  void creationsSideBySideStopAtTheQuota() {
    set(new Quotas(1, 1, 3, 0));

    var creations =
        IntStream.range(0, 30)
            .mapToObj(i ->
                cluster.begin(
                    1 + i % 5, node -> node.directory().create(ACCOUNT, "q" + i, SETTINGS)))
            .toList();
    cluster.simulation.runFor(5_000);

    assertThat(describe().queues()).isEqualTo(3);
    assertThat(creations)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .map(cluster::refusal)
        .hasSize(27)
        .containsOnly(Refusal.TOO_MANY_QUEUES);
  }

  @Test
  void quotaOfQueuesCountsThoseMadeOnAnyNode() {
    set(new Quotas(1, 1, 2, 0));
    cluster.create(1, "a");
    cluster.create(1, "b");
    cluster.simulation.runFor(1_000);

    assertThat(cluster.refusal(5, node -> node.directory().create(ACCOUNT, "c", SETTINGS)))
        .isEqualTo(Refusal.TOO_MANY_QUEUES);
    assertThat(cluster.create(4, "b").name()).isEqualTo("b");
    cluster.on(2, node -> node.directory().delete(ACCOUNT, "a"));
    assertThat(cluster.create(5, "c").name()).isEqualTo("c");
  }

  @Test
  void storedBytesAreAddedUpOverShardsAndFreedByDeletion() {
    set(new Quotas(1, 1, 100, 1));
    var queues = cluster.queueOnEachShard(1);
    for (int i = 0; i < 100; i++) cluster.send(1, queues.get(i % 5), "x".repeat(10_000));
    cluster.simulation.runFor(5_000);
    assertThat(describe().tenant().full()).isFalse();

    for (int i = 0; i < 10; i++) cluster.send(1, queues.get(i % 5), "x".repeat(10_000));
    cluster.eventually(5_000, () -> describe().tenant().full());

    cluster.on(2, node -> node.directory().delete(ACCOUNT, queues.getFirst().name()));
    cluster.eventually(5_000, () -> !describe().tenant().full());
  }

  private void set(Quotas quotas) {
    cluster.on(1, node -> node.tenants().update("acme", tenant -> tenant.with(quotas)));
  }

  private Tenants.Details describe() {
    return cluster.on(3, node -> node.tenants().describe("acme"));
  }

  private Tenants tenants(int node) {
    return cluster.node(node).backend(0).tenants();
  }

  private long nodesThatKnow(String keyId) {
    return cluster.running().stream().filter(id -> tenants(id).known(keyId) != null).count();
  }

  private static TenantKey key(String id) {
    return key(id, ACCOUNT);
  }

  private static TenantKey key(String id, long account) {
    return new TenantKey(id, Bytes.utf8("sealed"), account, Scope.ALL, 100, TenantKey.NEVER);
  }
}

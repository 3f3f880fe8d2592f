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
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TenantsTest {
  private static final long LATER = 4_000_000_000L;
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

  @ParameterizedTest
  @ValueSource(longs = {ACCOUNT, ACCOUNT + 1})
  void retriedCreationOfAKeyGivesNoneToALaterTenantOfItsName(long account) {
    cluster.on(1, node -> node.tenants().addKey(key("lost"), attempt(1)));
    var heirs = replaceTenant(account);
    cluster.simulation.runFor(400_000);

    // The gateway looks the name up in each attempt.
    var late = new CallStamp(1, AttemptTag.doubtful(2, 7), 400);
    assertThat(cluster.refusal(2, node -> node.tenants().addKey(key("next", account), late)))
        .isEqualTo(Refusal.UNAVAILABLE);
    assertThat(describe().keys()).containsExactly(heirs);
  }

  @Test
  void retriedCreationGetsAnotherKeyOnlyWhileOneOfItsKeysLasts() {
    cluster.on(1, node -> node.tenants().remove("acme"));
    cluster.on(1, node -> node.tenants().create(ACME, key("lost"), attempt(1)));

    cluster.on(2, node -> node.tenants().addKey(key("next"), attempt(2)));
    cluster.on(1, node -> node.tenants().revokeKey("lost"));
    cluster.on(1, node -> node.tenants().rotateKey(key("rotated"), "next", LATER));

    assertThat(cluster.refusal(3, node -> node.tenants().addKey(key("late"), attempt(3))))
        .isEqualTo(Refusal.UNAVAILABLE);
  }

  @Test
  void retriedSuspensionDoesNotAnswerForALaterTenantOfItsName() {
    var first = new CallStamp(1, AttemptTag.first(0), 0);
    var retry = first.withAttempt(AttemptTag.ANY);
    cluster.on(1, node -> node.tenants().update("acme", TenantsTest::suspend, first));
    cluster.on(2, node -> node.tenants().update("acme", TenantsTest::suspend, retry));
    replaceTenant(ACCOUNT);

    assertThat(
            cluster.refusal(2, node -> node.tenants().update("acme", TenantsTest::suspend, retry)))
        .isEqualTo(Refusal.UNAVAILABLE);
  }

  @Test
  void retryWhoseFirstAttemptLeftNoNoteSparesATenantThatHasJustTakenItsName() {
    var heirs = replaceTenant(ACCOUNT);

    assertThat(
            List.of(
                cluster.refusal(2, node -> node.tenants().addKey(key("next"), attempt(2))),
                cluster.refusal(
                    2, node -> node.tenants().update("acme", TenantsTest::suspend, attempt(2))),
                cluster.refusal(2, node -> node.tenants().remove("acme", attempt(2)))))
        .containsOnly(Refusal.UNAVAILABLE);
    assertThat(describe()).isEqualTo(new Tenants.Details(ACME, 0, List.of(heirs)));

    cluster.on(
        2,
        node -> node.tenants().addKey(key("new"), new CallStamp(2, AttemptTag.doubtful(1, 8), 0)));
    cluster.simulation.runFor(400_000);
    cluster.on(2, node -> node.tenants().addKey(key("later"), attempt(2)));
  }

  @Test
  void keyIsNotAddedToAnotherTenantThatHasTakenTheAccount() {
    assertThat(
            cluster.refusal(
                2,
                node ->
                    node.tenants()
                        .addKey(key("next"), owner -> owner.name().equals("former"), null)))
        .isEqualTo(Refusal.NO_SUCH_TENANT);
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
    cluster.on(1, node -> node.tenants().rotateKey(key("second"), "first", LATER));
    cluster.on(2, node -> node.tenants().rotateKey(key("third"), "first", LATER + 400));

    assertThat(describe().keys())
        .containsExactly(key("first").expiringBy(LATER), key("second"), key("third"));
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

  /** Gives the first key of the new tenant. */
  private TenantKey replaceTenant(long account) {
    cluster.on(1, node -> node.tenants().remove("acme"));
    cluster.simulation.runFor(5_000);
    var heirs = key("heirs", account);
    cluster.on(1, node -> node.tenants().create(new Tenant("acme", account), heirs));
    return heirs;
  }

  private static CallStamp attempt(int number) {
    return new CallStamp(1, AttemptTag.doubtful(number, 7), 0);
  }

  private static Tenant suspend(Tenant tenant) {
    return tenant.with(Tenant.State.SUSPENDED);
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

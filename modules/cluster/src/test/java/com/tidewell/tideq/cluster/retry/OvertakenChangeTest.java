package com.tidewell.tideq.cluster.retry;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RejectedException;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.Tenants;
import com.tidewell.tideq.api.retry.CallStamp;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A call's first attempt arrives after its retry was answered, and after the next call too. */
class OvertakenChangeTest {
  private static final long NOW_SECONDS = 4_000_000_000L;

  enum Id {
    UNIQUE(AttemptTag.first(NOW_SECONDS), AttemptTag.ANY),
    DOUBTFUL(AttemptTag.doubtful(1, 1), AttemptTag.doubtful(2, 2)),
    NONE(
        AttemptTag.doubtful(AttemptTag.ANONYMOUS, 1), AttemptTag.doubtful(AttemptTag.ANONYMOUS, 2));

    private final long firstTag;
    private final long retryTag;

    Id(long firstTag, long retryTag) {
      this.firstTag = firstTag;
      this.retryTag = retryTag;
    }

    CallStamp first() {
      return new CallStamp(1, firstTag, NOW_SECONDS);
    }

    CallStamp retry() {
      return new CallStamp(1, retryTag, NOW_SECONDS + 2);
    }
  }

  private final TestCluster cluster = new TestCluster(1, 3, 1);

  @ParameterizedTest
  @EnumSource
  void aCreationBringsBackNoDeletedQueue(Id id) {
    cluster.finish(create(id.retry()));
    cluster.on(2, node -> node.directory().delete(ACCOUNT, "jobs"));

    settle(create(id.first()));

    assertThat(queues()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void norDoesOneWhoseRetryFoundTheQueueThere(Id id) {
    cluster.create(2, "jobs");
    cluster.finish(create(id.retry()));
    cluster.on(2, node -> node.directory().delete(ACCOUNT, "jobs"));

    settle(create(id.first()));

    assertThat(queues()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void aChangeDoesNotUndoTheNextOne(Id id) {
    cluster.create(2, "jobs");
    cluster.finish(retain(600, id.retry()));
    cluster.finish(retain(60, null));

    settle(retain(600, id.first()));

    assertThat(queues().getFirst().settings().rules().retentionSeconds()).isEqualTo(60);
  }

  @ParameterizedTest
  @EnumSource
  void aChangeOrDeletionWhoseRetryFoundNoQueueSparesTheNewOne(Id id) {
    CallStamp deletion = new CallStamp(2, id.retry().attempt(), id.retry().signedSeconds());
    CallStamp lateDeletion = new CallStamp(2, id.first().attempt(), id.first().signedSeconds());
    assertThat(cluster.refusal(retain(60, id.retry()))).isEqualTo(Refusal.NO_SUCH_QUEUE);
    assertThat(cluster.refusal(1, node -> node.directory().delete(ACCOUNT, "jobs", deletion)))
        .isEqualTo(Refusal.NO_SUCH_QUEUE);
    var queue = cluster.create(2, "jobs");

    settle(retain(60, id.first()));
    settle(cluster.begin(1, node -> node.directory().delete(ACCOUNT, "jobs", lateDeletion)));

    assertThat(queues()).containsExactly(queue);
  }

  @ParameterizedTest
  @EnumSource
  void aResumptionDoesNotUndoTheNextSuspension(Id id) {
    cluster.on(1, node -> node.tenants().create(new Tenant("acme", 10), key("first")));
    cluster.finish(set(Tenant.State.ACTIVE, id.retry()));
    cluster.finish(set(Tenant.State.SUSPENDED, null));

    settle(set(Tenant.State.ACTIVE, id.first()));

    Tenants.Details details = cluster.on(1, node -> node.tenants().describe("acme"));
    assertThat(details.tenant().state()).isEqualTo(Tenant.State.SUSPENDED);
  }

  @ParameterizedTest
  @EnumSource
  void anUndrainDoesNotUndoTheNextDrain(Id id) {
    cluster.join(1, 4, "");
    cluster.on(1, node -> node.admin().setDraining(4, false, id.retry()));
    cluster.on(1, node -> node.admin().setDraining(4, true));

    settle(cluster.begin(1, node -> node.admin().setDraining(4, false, id.first())));

    assertThat(cluster.node(1).backend(0).admin().nodes().getLast().member().role())
        .isEqualTo(Member.Role.DRAINING);
  }

  @Test
  void aTenantsCreationBringsBackNoRemovedOne() {
    var tenant = new Tenant("acme", 10);
    cluster.on(1, node -> node.tenants().create(tenant, key("second"), Id.DOUBTFUL.retry()));
    cluster.on(1, node -> node.tenants().remove("acme"));

    settle(
        cluster.begin(1, node -> node.tenants().create(tenant, key("first"), Id.DOUBTFUL.first())));

    assertThat(cluster.refusal(1, node -> node.tenants().describe("acme")))
        .isEqualTo(Refusal.NO_SUCH_TENANT);
  }

  @Test
  void aCreationIsNotRefusedForTheQueueThatItHasMade() {
    cluster.finish(create(Id.UNIQUE.first()));
    Consumer<QueueSettings> refuse =
        _ -> {
          throw new RejectedException("Its settings differ.");
        };

    Queue queue =
        cluster.on(
            2,
            node -> node.directory().create(ACCOUNT, "jobs", SETTINGS, refuse, Id.UNIQUE.retry()));

    assertThat(queues()).containsExactly(queue);
  }

  private CompletableFuture<Queue> create(CallStamp call) {
    return cluster.begin(
        1, node -> node.directory().create(ACCOUNT, "jobs", SETTINGS, _ -> {}, call));
  }

  private CompletableFuture<Queue> retain(int seconds, @Nullable CallStamp call) {
    UnaryOperator<QueueSettings> change =
        old -> old.with(draft -> draft.retentionSeconds = seconds);
    return cluster.begin(1, node -> node.directory().update(ACCOUNT, "jobs", change, call));
  }

  private CompletableFuture<Tenant> set(Tenant.State state, @Nullable CallStamp call) {
    return cluster.begin(1, node -> node.tenants().update("acme", old -> old.with(state), call));
  }

  private static TenantKey key(String id) {
    return new TenantKey(id, Bytes.utf8("sealed"), 10, Scope.ALL, 0, TenantKey.NEVER);
  }

  private void settle(CompletableFuture<?> call) {
    cluster.simulation.runUntil(call::isDone);
  }

  private List<Queue> queues() {
    return cluster.on(3, node -> node.directory().list(ACCOUNT, "", "", 10));
  }
}

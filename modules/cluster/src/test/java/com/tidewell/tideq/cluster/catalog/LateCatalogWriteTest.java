package com.tidewell.tideq.cluster.catalog;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.Tenants;
import com.tidewell.tideq.api.retry.CallStamp;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.CallLimits;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write leaves its node in time, and reaches the catalog long after its call was given up. */
class LateCatalogWriteTest {
  /** The others are 1 to 3, which have every replica. */
  private static final int GATEWAY = 4;

  private static final List<Integer> REPLICAS = List.of(1, 2, 3);

  private final TestCluster cluster = new TestCluster(1, 3, 1);
  private final Queue queue = cluster.create(1, "jobs");

  @BeforeEach
  void addAGatewayWithNoReplica() {
    cluster.joinWithNoReplica(GATEWAY);
  }

  @Test
  void itHasNoEffect() {
    assertThat(cluster.refusal(tag(40_000))).isEqualTo(Refusal.UNAVAILABLE);
    cluster.simulation.runFor(45_000);

    assertThat(cluster.lookUp(1, "jobs").settings()).isEqualTo(queue.settings());
  }

  @Test
  void itHasNoEffectThoughLogTimeHasStoodStillMeanwhile() {
    var call = tag(40_000);
    cluster.simulation.runFor(100);
    for (int from : REPLICAS) for (int to : REPLICAS) if (from != to) cluster.network.cut(from, to);
    cluster.simulation.runFor(36_000);
    cluster.network.heal();
    cluster.simulation.runFor(20_000);

    assertThat(cluster.refusal(call)).isEqualTo(Refusal.UNAVAILABLE);
    assertThat(cluster.lookUp(1, "jobs").settings()).isEqualTo(queue.settings());
  }

  /** It is worked out once for the queue's hold, and again for the change itself. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aShorterRetentionTakesNothingAndStopsNoQueue(int lateWrite) {
    cluster.send(1, queue, "kept");
    int[] writes = {0};
    UnaryOperator<QueueSettings> shorten = old -> old.with(draft -> draft.retentionSeconds = 60);
    UnaryOperator<QueueSettings> change =
        old -> (++writes[0] == lateWrite ? held(40_000, shorten) : shorten).apply(old);

    assertThat(cluster.refusal(GATEWAY, node -> node.directory().update(ACCOUNT, "jobs", change)))
        .isEqualTo(Refusal.UNAVAILABLE);
    cluster.simulation.runFor(120_000);

    var after = cluster.lookUp(1, "jobs");
    assertThat(after.settings()).isEqualTo(queue.settings());
    assertThat(cluster.drain(1, after)).containsExactly("kept");
  }

  @Test
  void oneThatIsSlowButInTimeIsMade() {
    var _ = tag(5_000);
    cluster.simulation.runFor(20_000);

    assertThat(cluster.lookUp(1, "jobs").settings().tags()).containsKey("late");
  }

  @Test
  void aCallThatWasOldWhenItsJobBeganLapsesWithItsLife() {
    long arrivedMillis = cluster.node(GATEWAY).backend(1).loop().clusterClock().nowMillis();
    cluster.simulation.runFor(12_000);

    var _ = tag(5_000, new CallStamp(1, AttemptTag.ANY, 0, arrivedMillis + CallLimits.LIFE_MILLIS));
    cluster.simulation.runFor(20_000);

    assertThat(cluster.lookUp(1, "jobs").settings()).isEqualTo(queue.settings());
  }

  @Test
  void aResumptionDoesNotUndoALaterSuspensionThatFoundNothingToDo() {
    var key = new TenantKey("KEY", Bytes.utf8("sealed"), 10, Scope.ALL, 0, TenantKey.NEVER);
    cluster.on(1, node -> node.tenants().create(new Tenant("acme", 10), key));
    suspend();
    var _ =
        cluster.<Tenant>begin(
            GATEWAY,
            node ->
                node.tenants().update("acme", held(3_000, old -> old.with(Tenant.State.ACTIVE))));
    cluster.simulation.runFor(500);

    suspend();
    cluster.simulation.runFor(2_600);

    Tenants.Details details = cluster.on(1, node -> node.tenants().describe("acme"));
    assertThat(details.tenant().state()).isEqualTo(Tenant.State.SUSPENDED);
  }

  @Test
  void norDoesAnUndrainUndoALaterDrain() {
    REPLICAS.forEach(replica -> cluster.network.delay(GATEWAY, replica, 1_000));
    var _ = cluster.begin(GATEWAY, node -> node.admin().setDraining(GATEWAY, false));
    cluster.simulation.runFor(1_500);
    cluster.on(1, node -> node.admin().setDraining(GATEWAY, true));
    cluster.simulation.runFor(800);

    assertThat(cluster.node(1).backend(1).admin().nodes().getLast().member().role())
        .isEqualTo(Member.Role.DRAINING);
  }

  private void suspend() {
    cluster.on(1, node -> node.tenants().update("acme", old -> old.with(Tenant.State.SUSPENDED)));
  }

  private CompletableFuture<Queue> tag(long delayMillis) {
    return tag(delayMillis, null);
  }

  private CompletableFuture<Queue> tag(long delayMillis, @Nullable CallStamp call) {
    UnaryOperator<QueueSettings> change =
        held(delayMillis, old -> old.with(draft -> draft.tags.put("late", "")));
    return cluster.begin(GATEWAY, node -> node.directory().update(ACCOUNT, "jobs", change, call));
  }

  /** A change is worked out just before it is written, which is when the links become slow. */
  private <T> UnaryOperator<T> held(long delayMillis, UnaryOperator<T> change) {
    return old -> {
      REPLICAS.forEach(replica -> cluster.network.delay(GATEWAY, replica, delayMillis));
      return change.apply(old);
    };
  }
}

package com.tidewell.tideq.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.cluster.HeldOrders;
import com.tidewell.tideq.cluster.placement.Groups;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The network holds an order to accept a loss, until its survivor is cut off from a majority. */
class LateAcceptanceTest extends LostShardScenario {
  @ParameterizedTest
  @ValueSource(ints = {0, 30_000})
  void lateOrderUndoesNothingThatFollowedAnotherAcceptance(int heldMillis) {
    loseBothDisks();
    cluster.orders.hold(2, HeldOrders.ACCEPT_LOSS);
    var _ = cluster.begin(2, node -> node.admin().acceptLoss(SHARD, Set.of()));
    cluster.eventually(1_000, () -> !cluster.orders.isEmpty());
    cluster.on(3, node -> node.admin().acceptLoss(SHARD, Set.of()));
    awaitRecovery();
    cluster.eventually(
        20_000, () -> cluster.on(2, node -> node.admin().obstaclesToStop(1)).isEmpty());
    cut(1, 4, 5);
    cluster.simulation.runFor(2_500);
    awaitRecovery();
    var sent = send(lost, 10);

    cluster.simulation.runFor(heldMillis);
    cluster.orders.release();
    cluster.simulation.runFor(2_000);
    cluster.network.heal();
    cluster.simulation.runFor(10_000);

    assertThat(cluster.drain(2, queue(lost))).containsExactlyElementsOf(sent);
  }

  /** Its replica is just as it was surveyed, so only the order's age tells against it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateOrderIsVoidThoughItsSurvivorHasHeardNothingSince(boolean restarts) {
    cluster.kill(1, 2);
    cluster.simulation.runFor(3_000);
    cluster.orders.hold(4, HeldOrders.ACCEPT_LOSS);
    assertThat(cluster.refusal(4, node -> node.admin().acceptLoss(Admin.CATALOG, Set.of(1, 2))))
        .isEqualTo(Refusal.UNAVAILABLE);
    cut(3, 1, 2);
    cluster.start(1, 2);
    cluster.simulation.runFor(20_000);
    if (restarts) cluster.start(3);
    cluster.simulation.runFor(4_000);

    cluster.orders.release();
    cluster.simulation.runFor(2_000);

    assertThat(cluster.node(3).replicas().get(Groups.CATALOG).status().lossesAccepted()).isZero();
  }

  /** Its own clock has stood still, so the order looks new to it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orderThatWaitedThroughASuspensionUndoesNoChangeOfTheCatalog(boolean hearsPeersFirst) {
    cluster.kill(1, 2);
    cluster.simulation.runFor(3_000);
    cluster.orders.hold(4, HeldOrders.ACCEPT_LOSS);
    var acceptance = cluster.begin(4, node -> node.admin().acceptLoss(Admin.CATALOG, Set.of(1, 2)));
    cluster.eventually(9_000, () -> !cluster.orders.isEmpty());
    cluster.process(3).suspend();
    if (!hearsPeersFirst) cluster.orders.release();
    assertThat(cluster.refusal(acceptance)).isEqualTo(Refusal.UNAVAILABLE);
    cut(3, 1, 2);
    cluster.start(1, 2);
    cluster.simulation.runFor(10_000);
    var created = cluster.create(1, "meanwhile");
    cluster.send(1, created, "kept");
    cluster.simulation.runFor(10_000);

    cluster.process(3).resume();
    cluster.simulation.runFor(2_000);
    cluster.orders.release();
    cluster.simulation.runFor(2_000);
    var apart = cluster.create(1, "apart");
    cluster.network.heal();
    cluster.simulation.runFor(20_000);

    cluster.create(3, "later");
    for (int node : cluster.running()) {
      assertThat(cluster.lookUp(node, "meanwhile")).isEqualTo(created);
      assertThat(cluster.lookUp(node, "apart")).isEqualTo(apart);
    }
    assertThat(cluster.drain(3, created)).containsExactly("kept");
  }

  @Test
  void orderThatIsHeldBrieflyIsCarriedOut() {
    var sent = send(lost, 1);
    cluster.simulation.runFor(500);
    loseBothDisks();
    cluster.orders.hold(2, HeldOrders.ACCEPT_LOSS);
    var acceptance = cluster.begin(2, node -> node.admin().acceptLoss(SHARD, Set.of()));
    cluster.simulation.runFor(4_000);

    cluster.orders.release();

    assertThat(cluster.finish(acceptance)).containsExactly(1);
    awaitRecovery();
    assertThat(cluster.drain(2, queue(lost))).isEqualTo(sent);
  }

  private void cut(int node, int... others) {
    for (int other : others) {
      cluster.network.cut(node, other);
      cluster.network.cut(other, node);
    }
  }
}

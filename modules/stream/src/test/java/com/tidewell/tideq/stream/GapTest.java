package com.tidewell.tideq.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.base.Bytes;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a replica does once it knows that it lacks a body. No story lasts until the first scrub. */
class GapTest {
  private static final long ORDERS = 7;

  private final SimulatedStream cluster = new SimulatedStream(3);

  @Test
  void aGapOutlivesAPowerCutAndIsFilledWhenAPeerReturns() {
    cluster.appendAll(ORDERS, 1, 5);
    int damaged = damage(cluster.follower());
    cluster.nodes.isolate(damaged);
    assertThat(cluster.read(damaged, ORDERS, 3)).isNull();
    cluster.simulation.runFor(1_500);

    cluster.nodes.powerCut(damaged);
    cluster.nodes.restart(damaged);
    assertThat(health(damaged)).isEqualTo(new BodyHealth(1, 0, List.of()));
    cluster.nodes.heal();
    cluster.simulation.runFor(3_000);

    assertThat(health(damaged)).isEqualTo(BodyHealth.WHOLE);
    assertThat(ownCopy(damaged, 3)).isEqualTo(SimulatedStream.body(3));
  }

  @Test
  void aDonorThatMeetsItsOwnDamageMendsIt() {
    cluster.appendAll(ORDERS, 1, 1_000);
    int wiped = cluster.follower();
    cluster.nodes.followers(SimulatedStream.GROUP).forEach(cluster::catchUp);
    int donor = damage(cluster.leader());
    // Or the third replica would give half of the bodies, and the donor would never read those.
    cluster.nodes.network().cut(cluster.nodes.followers(SimulatedStream.GROUP).getLast(), wiped);

    cluster.nodes.wipe(wiped);
    cluster.nodes.restart(wiped);
    cluster.catchUp(wiped);
    cluster.simulation.runFor(1_000);

    assertThat(cluster.on(donor).repairedBodies()).isEqualTo(1_000);
    cluster.assertHoldsIntact(donor, ORDERS, 1_000);
  }

  @Test
  void aSnapshotWithoutSomeBodiesLeavesGapsThatEndWithTheirRelease() {
    int away = cluster.follower();
    cluster.nodes.crash(away);
    cluster.appendAll(ORDERS, 1, 10);
    cluster.nodes.ids().stream().filter(node -> node != away).forEach(this::damage);
    cluster.appendAll(8, 1, 1_000);

    cluster.nodes.restart(away);
    cluster.catchUp(away);
    cluster.simulation.runFor(2_000);
    assertThat(cluster.nodes.ids())
        .allSatisfy(node -> assertThat(health(node).lost()).isEqualTo(10));

    cluster.release(ORDERS, 1, 10);
    cluster.nodes.ids().forEach(cluster::catchUp);
    assertThat(cluster.nodes.ids()).map(this::health).containsOnly(BodyHealth.WHOLE);
    assertThat(cluster.localRows(away, RowKind.GAPS)).isEmpty();
  }

  @Test
  void aLoneReplicaCallsABodyLostOnceItHasTriedAgain() {
    var lone = SimulatedStream.alone(3);
    lone.appendAll(ORDERS, 1, 1);
    lone.nodes.get(1).storage().damageAll();

    assertThat(lone.read(1, ORDERS, 1)).isNull();
    lone.simulation.runFor(5_000);

    assertThat(lone.on(1).copies().health()).isEqualTo(new BodyHealth(1, 1, List.of()));
  }

  @Test
  void aBodyIsNotCalledLostWhileAReplicaIsSilent() {
    cluster.appendAll(ORDERS, 1, 1);
    cluster.catchUp(3);
    damage(1);
    damage(2);
    cluster.nodes.crash(3);

    assertThat(cluster.read(1, ORDERS, 1)).isNull();
    cluster.simulation.runFor(5_000);

    assertThat(health(1)).isEqualTo(new BodyHealth(1, 0, List.of(2)));
    assertThat(health(1).needs(3)).isTrue();
    assertThat(health(1).needs(2)).isFalse();
  }

  @Test
  void aRepairCountsOnlyOnceItIsDurable() {
    cluster.appendAll(ORDERS, 1, 1);
    int damaged = damage(cluster.follower());
    assertThat(cluster.read(damaged, ORDERS, 1)).isNotNull();

    cluster.nodes.disk(damaged).stall(2_000);
    cluster.simulation.runFor(1_000);
    assertThat(health(damaged).missing()).isOne();

    cluster.simulation.runUntil(() -> health(damaged).missing() == 0);
    cluster.nodes.powerCut(damaged);
    cluster.nodes.restart(damaged);
    assertThat(ownCopy(damaged, 1)).isEqualTo(SimulatedStream.body(1));
  }

  @CanIgnoreReturnValue
  private int damage(int node) {
    cluster.catchUp(node);
    cluster.nodes.get(node).storage().damageAll();
    return node;
  }

  private BodyHealth health(int node) {
    return cluster.on(node).copies().health();
  }

  private Bytes ownCopy(int node, long sequence) {
    return cluster.call(node, (stream, done) -> stream.copies().read(ORDERS, sequence, done));
  }
}

package com.tidewell.tideq.stream;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SecondDonorTest {
  private static final long ORDERS = 7;
  private static final int MESSAGES = 10_000;

  private final SimulatedStream cluster = new SimulatedStream(3);
  private int other;
  private int wiped;

  /** Bodies take 40 ms to come from either peer. */
  private void beginRebuild() {
    cluster.appendAll(ORDERS, 1, MESSAGES);
    var followers = cluster.nodes.followers(SimulatedStream.GROUP);
    followers.forEach(cluster::catchUp);
    int leader = cluster.leader();
    wiped = followers.getFirst();
    other = followers.getLast();
    cluster.nodes.wipe(wiped);
    cluster.faults(wiped).copies = 0;
    cluster.nodes.network().delay(leader, wiped, 40);
    cluster.nodes.network().delay(other, wiped, 40);
    cluster.nodes.restart(wiped);
    awaitCopies(1);
  }

  private void awaitCopies(int copies) {
    cluster.simulation.runUntil(() -> cluster.faults(wiped).copies >= copies);
  }

  @Test
  void bothPeersGiveAboutHalfOfTheBodies() {
    beginRebuild();
    long before = cluster.faults(other).reads;
    long start = cluster.simulation.nowMillis();
    awaitCopies(MESSAGES);
    System.out.println("Bodies came in " + (cluster.simulation.nowMillis() - start) + " ms");

    assertThat(cluster.faults(other).reads - before)
        .isBetween(MESSAGES * 4L / 10, MESSAGES * 6L / 10);
    cluster.assertHoldsIntact(wiped, ORDERS, MESSAGES);
  }

  @Test
  void theFirstDonorMakesUpForASecondThatFallsSilent() {
    beginRebuild();
    awaitCopies(MESSAGES / 3);
    cluster.nodes.network().cut(other, wiped);

    awaitCopies(MESSAGES);
    cluster.nodes.heal();
    cluster.assertHoldsIntact(wiped, ORDERS, MESSAGES);
  }

  @Test
  void theFirstDonorMakesUpForASecondWhoseBodiesAreDamaged() {
    beginRebuild();
    awaitCopies(MESSAGES / 3);
    cluster.faults(other).silent = true;
    cluster.nodes.get(other).storage().damageAll();

    cluster.assertHoldsIntact(wiped, ORDERS, MESSAGES);
  }
}

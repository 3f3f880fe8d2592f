package com.tidewell.tideq.raft.recovery;

import static com.tidewell.tideq.raft.Trio.numbers;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.raft.Ledger;
import com.tidewell.tideq.raft.MembershipGoal;
import com.tidewell.tideq.raft.Outcomes;
import com.tidewell.tideq.raft.Proposal;
import com.tidewell.tideq.raft.Proposal.Failed;
import com.tidewell.tideq.raft.Proposal.Failure;
import com.tidewell.tideq.raft.RaftSettings;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.raft.Story;
import com.tidewell.tideq.raft.Trio;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

class SuspicionTest {
  /** A wiped node helped to elect a lagging one (nats-server issues 2792 and 7038). */
  @Story
  void wipedNodeAndLaggingNodeWaitForTheOneThatHasEverything(long seed) {
    var trio = new Trio(seed);
    int a = trio.leader();
    int b = trio.follower(0);
    int c = trio.follower(1);
    trio.nodes.isolate(c);
    trio.write(1, 20);

    trio.nodes.wipe(b);
    trio.nodes.crash(a);
    trio.nodes.heal();
    trio.nodes.restart(b);
    assertStaysClosed(trio, b, c);
    trio.nodes.restart(b);
    assertStaysClosed(trio, b, c);
    trio.nodes.restart(a);

    for (int node : Trio.FOUNDERS) assertThat(trio.read(node)).isEqualTo(numbers(1, 20));
  }

  @Story
  void witnessExposesADiskThatWasRolledBackBlockForBlock(long seed) {
    var trio = new Trio(seed);
    int a = trio.leader();
    int b = trio.follower(0);
    int c = trio.follower(1);
    trio.read(b);
    var image = trio.nodes.image(b);
    trio.nodes.isolate(c);
    trio.write(1, 20);

    trio.nodes.rollBack(b, image);
    trio.nodes.restart(b);
    trio.simulation.runUntil(() -> trio.isSuspect(b));
    trio.nodes.crash(a);
    trio.nodes.heal();
    assertStaysClosed(trio, b, c);
    trio.nodes.restart(a);

    for (int node : Trio.FOUNDERS) assertThat(trio.read(node)).isEqualTo(numbers(1, 20));
  }

  @Story
  void acknowledgementThatArrivesAfterItsSenderWasRolledBackCommitsNothing(long seed) {
    var trio = new Trio(seed);
    int a = trio.leader();
    var outcomes = new ArrayList<Proposal<Integer>>();
    int b = rollBackWithAnAcknowledgementUnderWay(trio, outcomes::add);
    trio.nodes.network().cut(a, b);

    trio.simulation.runFor(500);
    trio.nodes.crash(a);
    trio.nodes.heal();

    assertThat(trio.read(b)).isEmpty();
    assertThat(outcomes).noneMatch(Proposal.Applied.class::isInstance);
  }

  @Story
  void witnessTellsOfWhatItLearnsAfterItsGreeting(long seed) {
    var trio = new Trio(seed);
    int b = rollBackWithAnAcknowledgementUnderWay(trio, _ -> {});

    trio.simulation.runFor(500);

    assertThat(trio.isSuspect(b)).isTrue();
  }

  @Story
  void witnessRemembersThroughItsOwnPowerCut(long seed) {
    var trio = new Trio(seed);
    int b = trio.follower(0);
    var image = trio.nodes.image(b);
    trio.write(1, 20);
    trio.simulation.runFor(1_500);

    Trio.FOUNDERS.forEach(trio.nodes::powerCut);
    trio.nodes.rollBack(b, image);
    Trio.FOUNDERS.forEach(trio.nodes::restart);

    trio.simulation.runUntil(() -> trio.isSuspect(b));
    assertThat(trio.read(b)).isEqualTo(numbers(1, 20));
  }

  /** The last wipe is told only of the run after the first, whose own clock was right. */
  @Story
  void lateWitnessOfARunWithAFastClockRaisesNoSuspicionTwoWipesLater(long seed) {
    var trio = new Trio(seed, RaftSettings.defaults(), 1);
    trio.reach(new MembershipGoal(Trio.FOUNDERS, List.of(4)));
    trio.replica(trio.leader()).transferLeadership(1);
    trio.simulation.runFor(1_000);
    trio.nodes.process(1).jumpWallClock(86_400_000);
    // A break begins a run, which takes its ID from that clock.
    trio.nodes.isolate(1);
    trio.nodes.process(1).suspend();
    trio.simulation.runFor(3_000);
    trio.nodes.heal();
    trio.nodes.resume(1);
    trio.simulation.runFor(3_000);
    trio.replica(trio.leader()).transferLeadership(1);
    trio.simulation.runFor(1_000);
    trio.write(1, 5);
    trio.simulation.runFor(1_500);
    trio.nodes.crash(4);
    for (int wiped : List.of(1, 2, 3, 1)) {
      trio.nodes.wipe(wiped);
      trio.nodes.restart(wiped);
      trio.simulation.runFor(5_000);
      trio.read(wiped);
    }

    trio.simulation.checkAlways(() -> assertThat(trio.isSuspect(1)).isFalse());
    trio.nodes.restart(4);
    trio.nodes.restart(trio.leader() == 1 ? 2 : trio.leader());
    trio.replica(trio.leader()).transferLeadership(1);
    trio.simulation.runFor(5_000);

    assertThat(trio.read(4)).isEqualTo(numbers(1, 5));
  }

  @Story
  void lateWitnessOfALossThatWasMadeGoodRaisesNoSuspicion(long seed) {
    var trio = new Trio(seed, RaftSettings.defaults(), 1);
    int wiped = trio.leader();
    trio.reach(new MembershipGoal(Trio.FOUNDERS, List.of(4)));
    trio.write(1, 20);
    trio.simulation.runFor(1_500);
    trio.nodes.crash(4);
    trio.nodes.wipe(wiped);
    trio.nodes.restart(wiped);
    trio.read(wiped);
    trio.nodes.restart(wiped);
    trio.read(wiped);
    trio.simulation.runFor(200);
    trio.replica(trio.leader()).transferLeadership(wiped);
    trio.simulation.runUntil(trio.replica(wiped)::isLeader);

    trio.simulation.checkAlways(() -> assertThat(trio.isSuspect(wiped)).isFalse());
    trio.nodes.restart(4);

    assertThat(trio.read(4)).isEqualTo(numbers(1, 20));
  }

  @Story
  void restoredClusterStartsWithOneDirectoryMissing(long seed) {
    var trio = new Trio(seed);
    trio.write(1, 20);
    Trio.FOUNDERS.forEach(trio.nodes::crash);
    trio.nodes.wipe(1);
    trio.nodes.restoreCopy(2, trio.nodes.image(2));
    trio.nodes.restoreCopy(3, trio.nodes.image(3));

    Trio.FOUNDERS.forEach(trio.nodes::restart);

    assertThat(trio.read(1)).isEqualTo(numbers(1, 20));
  }

  @Story
  void suspectDoesNotCountTowardACommit(long seed) {
    var trio = new Trio(seed);
    int leader = trio.leader();
    int wiped = trio.follower(0);
    trio.nodes.isolate(trio.follower(1));
    trio.nodes.wipe(wiped);
    trio.nodes.restart(wiped);

    assertThat(trio.propose(leader, 1)).isEqualTo(new Failed<>(Failure.UNKNOWN));
    assertThat(trio.isSuspect(wiped)).isTrue();
  }

  @Story
  void nodesCanBeWipedOneAfterAnother(long seed) {
    var trio = new Trio(seed);
    for (int node : Trio.FOUNDERS) {
      trio.write(node * 10L - 9, node * 10L);
      trio.nodes.wipe(node);
      trio.nodes.restart(node);
      trio.read(node);
    }

    assertThat(trio.read(1)).isEqualTo(numbers(1, 30));
  }

  @Story
  void copiedClusterStartsUnaidedButOnlyWithEveryReplica(long seed) {
    var trio = new Trio(seed);
    trio.write(1, 10);
    var old = trio.nodes.image(1);
    trio.write(11, 20);
    Trio.FOUNDERS.forEach(trio.nodes::crash);
    trio.nodes.restoreCopy(1, old);
    trio.nodes.restoreCopy(2, trio.nodes.image(2));
    trio.nodes.restoreCopy(3, trio.nodes.image(3));

    trio.nodes.restart(1);
    trio.nodes.restart(2);
    assertStaysClosed(trio, 1, 2);
    trio.nodes.restart(3);

    for (int node : Trio.FOUNDERS) assertThat(trio.read(node)).isEqualTo(numbers(1, 20));
  }

  @Story
  void groupThatLostItsMajorityOpensOnlyWhenTheLossIsAccepted(long seed) {
    var trio = new Trio(seed);
    trio.write(1, 20);
    trio.read(3);
    assertThat(trio.replica(3).acceptLoss(1)).isFalse();
    for (int node : List.of(1, 2)) {
      trio.nodes.wipe(node);
      trio.nodes.restart(node);
    }
    trio.simulation.runFor(2_000);
    assertStaysClosed(trio, 1, 2, 3);

    assertThat(trio.replica(3).acceptLoss(1)).isTrue();
    trio.write(21, 30);
    trio.simulation.runUntil(() -> trio.voters().equals(Trio.FOUNDERS));

    assertThat(trio.read(1)).isEqualTo(numbers(1, 30));
    assertThat(trio.replica(1).lossesAccepted()).isOne();
  }

  @Story
  void replicaThatReturnsWithWhatALossGaveUpRejoinsOnlyOnceItIsWiped(long seed) {
    var trio = new Trio(seed);
    trio.write(1, 5);
    int survivor = trio.follower(0);
    trio.read(survivor);
    trio.nodes.isolate(survivor);
    trio.write(101, 150);
    var lost = Trio.FOUNDERS.stream().filter(node -> node != survivor).toList();
    lost.forEach(trio.nodes::crash);
    trio.nodes.heal();
    trio.simulation.runFor(2_000);
    trio.replica(survivor).acceptLoss(1);
    trio.write(6, 10);

    for (int node : lost) {
      trio.nodes.restart(node);
      trio.simulation.runUntil(() -> trio.replica(node).hasDiverged());
      assertThat(trio.read(survivor)).isEqualTo(numbers(1, 10));
      trio.nodes.wipe(node);
      trio.nodes.restart(node);
      assertThat(trio.read(node)).isEqualTo(numbers(1, 10));
    }
  }

  /**
   * Returns a follower that has acknowledged an entry, lost it, and been greeted by the leader, all
   * before the acknowledgement arrives. The other follower is cut off.
   */
  private static int rollBackWithAnAcknowledgementUnderWay(
      Trio trio, Consumer<Proposal<Integer>> done) {
    int a = trio.leader();
    int b = trio.follower(0);
    trio.simulation.runFor(1_000);
    trio.nodes.isolate(trio.follower(1));
    var image = trio.nodes.image(b);
    trio.nodes.network().delay(b, a, 300);
    trio.replica(a).propose(Ledger.command(1, 100), Replica.NO_DEADLINE, Outcomes.ofOne(done));
    trio.simulation.runFor(10);

    trio.nodes.rollBack(b, image);
    trio.nodes.restart(b);
    trio.simulation.runUntil(() -> trio.replica(b).leader() == a);
    assertThat(trio.isSuspect(b)).isFalse();
    return b;
  }

  private static void assertStaysClosed(Trio trio, int... nodes) {
    for (int second = 0; second < 10; second++) {
      trio.simulation.runFor(1_000);
      assertThat(trio.hasLeader()).isFalse();
    }
    for (int node : nodes) assertThat(trio.barrier(node)).isFalse();
  }
}

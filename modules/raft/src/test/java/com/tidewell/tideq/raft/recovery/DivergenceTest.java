package com.tidewell.tideq.raft.recovery;

import static com.tidewell.tideq.raft.Trio.numbers;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.raft.MembershipGoal;
import com.tidewell.tideq.raft.Proposal;
import com.tidewell.tideq.raft.RaftSettings;
import com.tidewell.tideq.raft.Story;
import com.tidewell.tideq.raft.Trio;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A replica returns with committed entries, and the others have gone on without them. */
class DivergenceTest {
  @Story
  void witnessKeepsWhatAShorterLogLacks(long seed) {
    var trio = new Trio(seed);
    int witness = forgetBehindItsBack(trio, () -> trio.write(1, 20));

    assertKeeps(trio, witness, numbers(1, 20));
  }

  @Story
  void witnessKeepsALastEntryThatNoOtherShowsToBeCommitted(long seed) {
    var trio = new Trio(seed);
    int witness = forgetBehindItsBack(trio, () -> trio.write(1, 1));

    assertKeeps(trio, witness, numbers(1, 1));
  }

  @Test
  @KnownBug("Sends can be lost unreported if an old disk passes for current")
  void witnessKeepsAnEntryThatWasCommittedAsItDied() {
    var trio = new Trio(1);
    int witness =
        forgetBehindItsBack(
            trio,
            () -> {
              int leader = trio.leader();
              trio.write(1, 1);
              trio.nodes.crash(leader);
            });

    assertKeeps(trio, witness, numbers(1, 1));
  }

  @Story
  void witnessTakesNoSnapshotOfAnotherPast(long seed) {
    var trio = new Trio(seed);
    int witness = forgetBehindItsBack(trio, () -> trio.write(1, 20));
    trio.write(101, 150);
    dropWindowsBesides(trio, witness);

    assertKeeps(trio, witness, numbers(1, 20));
  }

  @Test
  void norAHundredTermsLater() {
    var trio = new Trio(1);
    int witness = forgetBehindItsBack(trio, () -> trio.write(1, 20));
    passTermsWithout(trio, witness, 100);

    assertKeeps(trio, witness, numbers(1, 20));
  }

  @Test
  void norAnyLater() {
    var trio = new Trio(1);
    int witness = forgetBehindItsBack(trio, () -> trio.write(1, 20));
    passTermsWithout(trio, witness, 130);

    assertKeeps(trio, witness, numbers(1, 20));
  }

  @Test
  void soundReplicaCatchesUpAfterAsManyTerms() {
    var trio = new Trio(1);
    trio.write(1, 20);
    int away = trio.follower(0);
    trio.read(away);
    trio.nodes.crash(away);
    passTermsWithout(trio, away, 130);

    trio.nodes.restart(away);
    trio.simulation.runFor(10_000);

    assertThat(trio.replica(away).hasDiverged()).isFalse();
    assertThat(trio.values(away)).isEqualTo(trio.values(trio.leader()));
  }

  @Test
  void witnessKeepsItsEntriesIfNoLineageReachesBackToIt() {
    var trio = new Trio(1);
    int witness = forgetBehindItsBack(trio, () -> trio.write(1, 20));
    trio.write(101, 150);
    for (int term = 0; term < 4_100; term++) {
      int next = 6 - witness - trio.leader();
      trio.replica(trio.leader()).transferLeadership(next);
      trio.simulation.runUntil(trio.replica(next)::isLeader);
      trio.simulation.runFor(10);
    }
    dropWindowsBesides(trio, witness);

    assertKeeps(trio, witness, numbers(1, 20));
  }

  private static void passTermsWithout(Trio trio, int away, int terms) {
    trio.write(101, 150);
    for (int term = 0; term < terms; term++) {
      trio.nodes.restart(trio.leader());
      trio.simulation.runFor(3_000);
    }
    dropWindowsBesides(trio, away);
  }

  @Story
  void twoLeadersOfOneTermAreToldApart(long seed) {
    var trio = new Trio(seed);
    int witness =
        forgetBehindItsBack(
            trio,
            () -> {
              trio.nodes.restart(trio.leader());
              trio.simulation.runFor(3_000);
              trio.write(1, 20);
            });
    trio.write(101, 150);

    assertKeeps(trio, witness, numbers(1, 20));
  }

  @Story
  void witnessThatWakesAsSecondLeaderOfATermStopsNoNode(long seed) {
    var trio = new Trio(seed);

    int witness = wakeASecondLeader(trio);

    assertThat(trio.values(witness)).isEqualTo(numbers(1, 20));
    assertThat(trio.values(3)).containsExactly(1L, 101L);
    assertThat(List.of(witness, 3)).anyMatch(node -> trio.replica(node).hasDiverged());
  }

  /** Returns the witness, which led up to 20. Another has written 101 in the same term. */
  private static int wakeASecondLeader(Trio trio) {
    trio.write(1, 1);
    Trio.FOUNDERS.forEach(trio::read);
    Trio.FOUNDERS.forEach(trio.nodes::crash);
    var images = List.of(trio.nodes.image(1), trio.nodes.image(2));
    List.of(1, 2).forEach(trio.nodes::restart);
    trio.write(2, 20);
    int witness = trio.leader();
    int rolledBack = 3 - witness;
    trio.nodes.pause(witness);
    trio.nodes.rollBack(rolledBack, images.get(rolledBack - 1));
    List.of(rolledBack, 3).forEach(trio.nodes::restart);
    trio.simulation.runFor(15_000);
    assertThat(trio.propose(trio.replica(3).leader(), 101)).isInstanceOf(Proposal.Applied.class);
    trio.simulation.runFor(1_000);

    trio.nodes.resume(witness);
    trio.simulation.runFor(20_000);
    return witness;
  }

  @Story
  void witnessThatWakesAfterItsReplacementAloneDiverges(long seed) {
    var trio = new Trio(seed, RaftSettings.defaults(), 1);
    trio.write(1, 1);
    Trio.FOUNDERS.forEach(trio::read);
    Trio.FOUNDERS.forEach(trio.nodes::crash);
    var images = List.of(trio.nodes.image(1), trio.nodes.image(2));
    List.of(1, 2).forEach(trio.nodes::restart);
    for (int terms = (int) (seed % 4); terms > 0; terms--) {
      trio.nodes.restart(trio.leader());
      trio.simulation.runFor(3_000);
    }
    trio.write(2, 20);
    int witness = trio.leader();
    int rolledBack = 3 - witness;
    trio.nodes.pause(witness);
    trio.nodes.rollBack(rolledBack, images.get(rolledBack - 1));
    List.of(rolledBack, 3).forEach(trio.nodes::restart);
    trio.simulation.runFor(15_000);
    var others = List.of(rolledBack, 3, 4);
    var goal = new MembershipGoal(others, List.of());
    for (int step = 0; step < 20; step++) {
      trio.replica(trio.replica(3).leader()).reconfigure(goal, _ -> {});
      trio.simulation.runFor(500);
    }
    assertThat(trio.replica(3).status().members()).noneMatch(each -> each.node() == witness);

    trio.nodes.resume(witness);
    trio.simulation.runFor(20_000);

    assertThat(others).noneMatch(node -> trio.replica(node).hasDiverged());
    assertThat(trio.propose(trio.replica(3).leader(), 101)).isInstanceOf(Proposal.Applied.class);
    assertThat(trio.replica(witness).hasDiverged()).isTrue();
    assertThat(trio.values(witness)).isEqualTo(numbers(1, 20));
  }

  @Story
  void replicaIsSpareOnlyOnceALeaderAmongTheHostsHasAnsweredIt(long seed) {
    var trio = new Trio(seed, RaftSettings.defaults(), 1);
    trio.write(1, 5);
    for (int ask = 0; ask < 3; ask++) {
      for (int node : Trio.FOUNDERS) assertThat(trio.replica(node).isSpare(List.of(4))).isFalse();
      trio.simulation.runFor(100);
    }

    var leaving = trio.replica(trio.follower(0));
    var hosts = List.of(trio.leader());
    assertThat(leaving.isSpare(hosts)).isFalse();
    trio.simulation.runFor(100);
    assertThat(leaving.isSpare(hosts)).isTrue();

    trio.simulation.runFor(5_000);
    assertThat(leaving.isSpare(hosts)).as("at a later move").isFalse();
  }

  @Story
  void replicaThatOnlyMissedSeveralTermsTakesItsSnapshot(long seed) {
    var trio = new Trio(seed);
    trio.write(1, 5);
    int away = trio.follower(0);
    trio.nodes.crash(away);
    for (int value = 6; value <= 8; value++) {
      trio.write(value, value);
      dropWindowsBesides(trio, away);
    }

    trio.nodes.restart(away);

    assertThat(trio.read(away)).isEqualTo(numbers(1, 8));
  }

  @Story
  void replicasThatWereGivenUpKeepWhatTheyHaveAcknowledgedSince(long seed) {
    var trio = new Trio(seed);
    trio.write(1, 5);
    trio.read(3);
    List.of(1, 2).forEach(trio.nodes::crash);
    trio.simulation.runFor(2_000);
    assertThat(trio.replica(3).acceptLoss(1)).isTrue();
    trio.write(101, 105);
    trio.nodes.crash(3);
    trio.simulation.runFor(2_000);
    List.of(1, 2).forEach(trio.nodes::restart);
    trio.write(6, 10);
    trio.simulation.runFor(500);

    trio.nodes.restart(3);
    trio.simulation.runFor(10_000);

    for (int node : List.of(1, 2)) assertKeeps(trio, node, numbers(1, 10));
  }

  @Story
  void soDoThoseThatWereOnlyCutOff(long seed) {
    var trio = acceptLossBehindACut(seed);
    trio.simulation.runFor(20_000);
    trio.write(6, 10);
    trio.simulation.runFor(500);

    trio.nodes.heal();
    trio.nodes.restart(3);
    trio.simulation.runFor(10_000);

    assertKeeps(trio, 1, numbers(1, 10));
  }

  @Story
  void soDoThoseThatDiedAsTheyAcknowledged(long seed) {
    var trio = acceptLossBehindACut(seed);
    trio.write(6, 6);
    List.of(1, 2).forEach(trio.nodes::powerCut);

    trio.nodes.heal();
    List.of(3, 1).forEach(trio.nodes::restart);
    trio.simulation.runFor(10_000);

    assertThat(trio.replica(1).hasDiverged()).isTrue();
    trio.nodes.crash(3);
    assertThat(trio.replica(1).acceptLoss(2)).isTrue();
    assertThat(trio.read(1)).isEqualTo(numbers(1, 6));
  }

  @Story
  void tailThatALaterLeaderLackedIsGivenUpAtALoss(long seed) {
    var trio = new Trio(seed);
    trio.write(1, 5);
    int deposed = trio.leader();
    trio.nodes.isolate(deposed);
    assertThat(trio.propose(deposed, 99)).isNotInstanceOf(Proposal.Applied.class);
    trio.write(6, 6);
    int survivor = trio.leader();
    for (int node : Trio.FOUNDERS) {
      if (node != survivor) trio.nodes.crash(node);
    }
    trio.nodes.heal();
    trio.simulation.runFor(5_000);

    assertThat(trio.replica(survivor).acceptLoss(1)).isTrue();
    trio.nodes.restart(deposed);

    assertThat(trio.read(deposed)).isEqualTo(numbers(1, 6));
  }

  /**
   * Returns the only node that still has those writes. It is down, and the others have a leader.
   */
  private static int forgetBehindItsBack(Trio trio, Runnable writes) {
    int witness = trio.leader();
    int rolledBack = trio.follower(0);
    int behind = trio.follower(1);
    trio.read(rolledBack);
    trio.nodes.crash(behind);
    var image = trio.nodes.image(rolledBack);
    writes.run();
    trio.simulation.runFor(400);
    trio.nodes.crash(witness);
    trio.nodes.rollBack(rolledBack, image);
    List.of(rolledBack, behind).forEach(trio.nodes::restart);
    trio.simulation.runFor(10_000);
    return witness;
  }

  /** Node 3 gives up the others, which are sound and never hear of it, and then dies. */
  private static Trio acceptLossBehindACut(long seed) {
    var trio = new Trio(seed);
    trio.write(1, 5);
    trio.read(3);
    trio.nodes.isolate(3);
    trio.simulation.runFor(5_000);
    assertThat(trio.replica(3).acceptLoss(1)).isTrue();
    trio.simulation.runFor(2_000);
    trio.nodes.crash(3);
    return trio;
  }

  private static void assertKeeps(Trio trio, int node, List<Long> values) {
    for (int start = 0; start < 2; start++) {
      trio.nodes.restart(node);
      trio.simulation.runFor(10_000);

      assertThat(trio.values(node)).isEqualTo(values);
      assertThat(trio.replica(node).hasDiverged()).isTrue();
      assertThat(trio.barrier(node)).isFalse();
    }
  }

  /** A replica that restarts begins its window at its last checkpoint. */
  private static void dropWindowsBesides(Trio trio, int away) {
    trio.simulation.runFor(10_000);
    for (int node : Trio.FOUNDERS) {
      if (node != away) trio.nodes.restart(node);
    }
    trio.simulation.runFor(5_000);
  }
}

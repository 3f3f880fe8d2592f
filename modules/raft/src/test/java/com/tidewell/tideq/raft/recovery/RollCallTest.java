package com.tidewell.tideq.raft.recovery;

import static com.tidewell.tideq.raft.Trio.numbers;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.raft.Story;
import com.tidewell.tideq.raft.Trio;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Replicas that start together, while the one that knows better is up but far away. */
class RollCallTest {
  @Story
  void rolledBackReplicaElectsNobodyBeforeAFarWitnessIsHeard(long seed) {
    var trio = new Trio(seed);
    int witness = trio.leader();
    int rolledBack = trio.follower(0);
    int behind = trio.follower(1);
    trio.read(rolledBack);
    trio.nodes.crash(behind);
    var image = trio.nodes.image(rolledBack);
    trio.write(1, 20);
    trio.nodes.rollBack(rolledBack, image);
    trio.simulation.runFor(3_000);

    startFarFrom(trio, witness, rolledBack, behind);

    assertAllHold(trio, numbers(1, 20));
  }

  @Story
  void leaderThatLostSyncsOfWhichNoPeerWasToldElectsNoShorterLog(long seed) {
    var trio = new Trio(seed);
    int leader = trio.leader();
    int holder = trio.follower(0);
    int behind = trio.follower(1);
    trio.simulation.runFor(1_000);
    trio.nodes.crash(behind);
    var image = trio.nodes.image(leader);
    trio.write(1, 1);
    trio.nodes.rollBack(leader, image);
    trio.simulation.runFor(3_000);

    startFarFrom(trio, holder, leader, behind);

    assertAllHold(trio, numbers(1, 1));
  }

  @Story
  void leaderThatLostItsLastSyncTakesItBackBeforeItsHolderIsGone(long seed) {
    var trio = new Trio(seed);
    int leader = trio.leader();
    int holder = trio.follower(0);
    int behind = trio.follower(1);
    trio.simulation.runFor(1_000);
    trio.nodes.isolate(behind);
    var image = trio.nodes.image(leader);
    trio.write(1, 1);
    trio.nodes.rollBack(leader, image);
    trio.nodes.restart(leader);
    trio.simulation.runFor(300);

    trio.nodes.crash(holder);
    trio.nodes.heal();
    trio.simulation.runFor(10_000);
    trio.nodes.restart(holder);

    assertAllHold(trio, numbers(1, 1));
  }

  @Story
  void replicasThatWereGivenUpElectNobodyBeforeAFarSurvivorIsHeard(long seed) {
    var trio = new Trio(seed);
    trio.write(1, 5);
    trio.read(3);
    trio.nodes.crash(1);
    trio.nodes.crash(2);
    trio.simulation.runFor(2_000);
    assertThat(trio.replica(3).acceptLoss(1)).isTrue();
    trio.write(6, 10);

    startFarFrom(trio, 3, 1, 2);

    trio.simulation.checkAlways(() -> {
      for (int node : List.of(1, 2)) {
        if (trio.replica(node).isLeader()) assertThat(trio.replica(node).lossesAccepted()).isOne();
      }
    });
    assertAllHold(trio, numbers(1, 10));
  }

  @Test
  void rolledBackReplicaAndALaggingOneForgetNothingWhileTheWitnessIsDown() {
    var trio = new Trio(1);
    int witness = trio.leader();
    int rolledBack = trio.follower(0);
    int behind = trio.follower(1);
    trio.read(rolledBack);
    trio.nodes.crash(behind);
    var image = trio.nodes.image(rolledBack);
    trio.write(1, 20);
    trio.nodes.crash(witness);
    trio.nodes.putBack(rolledBack, image);

    List.of(rolledBack, behind).forEach(trio.nodes::restart);
    trio.simulation.runFor(10_000);
    trio.nodes.restart(witness);

    assertThat(trio.read(behind)).isEqualTo(numbers(1, 20));
  }

  @Test
  void replicasThatWereGivenUpElectNobodyWhileTheSurvivorIsDownIfEitherHasRebooted() {
    var trio = startOnlyThoseGivenUp(1);
    trio.nodes.disk(2).reboot();
    trio.nodes.restart(2);

    trio.simulation.runFor(10_000);

    assertThat(trio.hasLeader()).isFalse();
  }

  /** The limit: to the two, this is a crash with their third replica still down. */
  @Story
  void replicasThatWereGivenUpServeTheirOldStateOnlyUntilTheSurvivorIsHeard(long seed) {
    var trio = startOnlyThoseGivenUp(seed);
    assertThat(trio.read(1)).isEqualTo(numbers(1, 5));

    trio.nodes.restart(3);
    assertAllHold(trio, numbers(1, 10));
  }

  private static Trio startOnlyThoseGivenUp(long seed) {
    var trio = new Trio(seed);
    trio.write(1, 5);
    trio.read(3);
    List.of(1, 2).forEach(trio.nodes::crash);
    trio.simulation.runFor(2_000);
    trio.replica(3).acceptLoss(1);
    trio.write(6, 10);
    trio.nodes.crash(3);

    List.of(1, 2).forEach(trio.nodes::restart);
    return trio;
  }

  @Story
  void voterThatRefusesItsLinkIsNotWaitedFor(long seed) {
    var trio = new Trio(seed);
    trio.write(1, 5);
    Trio.FOUNDERS.forEach(trio.nodes::crash);
    trio.nodes.restart(1);
    trio.nodes.restart(2);

    trio.simulation.runFor(RollCall.PATIENCE_MILLIS / 2);

    assertThat(trio.hasLeader()).isTrue();
  }

  @Story
  void silentVoterIsWaitedForOnlyAWhile(long seed) {
    var trio = new Trio(seed);
    trio.write(1, 5);
    trio.nodes.isolate(3);
    trio.nodes.restart(1);
    trio.nodes.restart(2);

    trio.simulation.runFor(RollCall.PATIENCE_MILLIS + 2_000);

    assertThat(trio.hasLeader()).isTrue();
  }

  private static void startFarFrom(Trio trio, int far, int... nodes) {
    for (int node : nodes) {
      trio.nodes.network().delay(far, node, 1_500);
      trio.nodes.network().delay(node, far, 1_500);
    }
    for (int node : nodes) trio.nodes.restart(node);
  }

  private static void assertAllHold(Trio trio, List<Long> values) {
    trio.simulation.runFor(3_500);
    trio.nodes.heal();
    trio.simulation.runFor(10_000);
    for (int node : Trio.FOUNDERS) assertThat(trio.read(node)).isEqualTo(values);
  }
}

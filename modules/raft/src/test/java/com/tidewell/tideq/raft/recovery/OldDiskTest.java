package com.tidewell.tideq.raft.recovery;

import static com.tidewell.tideq.raft.Trio.numbers;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.raft.Story;
import com.tidewell.tideq.raft.Trio;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A disk goes back, and the only peer that has seen more is away. */
class OldDiskTest {
  /** That is why no voter may vouch alone, not even the last leader. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void nodeThatWasCutOffElectsNobodyWithIt(boolean wasLeader, boolean reboots) {
    LongStream.range(0, 20)
        .forEach(seed -> {
          var trio = calmTrio(seed);
          int cutOff = wasLeader ? trio.leader() : trio.follower(0);
          int witness = wasLeader ? trio.follower(0) : trio.leader();
          int old = trio.follower(1);
          var image = trio.nodes.image(old);
          trio.nodes.isolate(cutOff);
          trio.simulation.runFor(3_000);
          trio.write(6, 20);
          trio.nodes.crash(witness);
          trio.nodes.putBack(old, image);
          if (reboots) trio.nodes.disk(old).reboot();
          trio.nodes.heal();
          trio.nodes.restart(old);

          assertWaitsFor(trio, witness, 20);
        });
  }

  @Story
  void leadersLastSyncIsMissedThoughNoPeerWasToldOfIt(long seed) {
    var trio = calmTrio(seed);
    int old = trio.leader();
    int witness = trio.follower(0);
    int behind = trio.follower(1);
    trio.nodes.crash(behind);
    var image = trio.nodes.image(old);
    trio.write(6, 6);
    trio.nodes.crash(witness);
    trio.nodes.putBack(old, image);

    List.of(old, behind).forEach(trio.nodes::restart);

    assertWaitsFor(trio, witness, 6);
  }

  @Story
  void furtherRestartsDoNotEndTheDoubt(long seed) {
    var trio = calmTrio(seed);
    int witness = loseWritesOfNode(trio, trio.follower(0));

    for (int millis : List.of(0, 1, 2, 5, 50, 2_000)) {
      Trio.FOUNDERS.stream().filter(node -> node != witness).forEach(trio.nodes::restart);
      trio.simulation.runFor(millis);
    }

    assertWaitsFor(trio, witness, 20);
  }

  @Story
  void operatorsWordDoesNotOutlastAWitnessThatHasSeenMore(long seed) {
    var trio = calmTrio(seed);
    int old = trio.follower(0);
    int behind = trio.follower(1);
    int witness = loseWritesOfNode(trio, old);
    trio.nodes.disk(old).reboot();
    trio.nodes.restart(old);
    trio.nodes.vouch(old);
    trio.simulation.runFor(1_000);
    assertThat(trio.isSuspect(old)).isFalse();

    trio.nodes.restart(witness);
    trio.simulation.runFor(1_000);
    trio.nodes.crash(witness);
    trio.nodes.restart(behind);
    trio.nodes.vouch(old);

    assertWaitsFor(trio, witness, 20);
  }

  @Story
  void operatorsWordDoesNotCoverADiskThatWasBehindItsMark(long seed) {
    var trio = calmTrio(seed);
    int old = trio.follower(0);
    int behind = trio.follower(1);
    int witness = loseWritesOfNode(trio, old);
    List.of(old, behind).forEach(trio.nodes::restart);
    trio.simulation.runFor(1_000);

    trio.nodes.vouch(old);

    assertWaitsFor(trio, witness, 20);
  }

  @Story
  void operatorsWordOutlastsACrashButNoReboot(long seed) {
    var trio = calmTrio(seed);
    trio.nodes.crash(3);
    trio.nodes.powerCut(1);
    trio.nodes.restart(1);
    trio.simulation.runFor(10_000);
    assertThat(trio.replica(1).awaitsProof()).isTrue();
    assertThat(trio.replica(2).awaitsProof()).isFalse();

    trio.nodes.vouch(1);
    trio.write(6, 10);
    trio.nodes.restart(1);
    trio.simulation.runFor(3_000);
    trio.write(11, 20);

    trio.nodes.powerCut(1);
    trio.simulation.runFor(2_000);
    trio.nodes.restart(1);
    assertWaitsFor(trio, 3, 20);
  }

  @Story
  void crashesAmidTheirStartsLeaveSoundDisksTrusted(long seed) {
    var trio = calmTrio(seed);
    trio.nodes.crash(3);
    for (int millis : List.of(0, 0, 1, 0, 2, 3, 0, 50, 0)) {
      List.of(1, 2).forEach(trio.nodes::restart);
      assertThat(List.of(1, 2)).noneMatch(trio::isSuspect);
      trio.simulation.runFor(millis);
    }

    assertThat(trio.read(1)).isEqualTo(numbers(1, 5));
  }

  /** Its mark is as old as its disk, but its peer's clock has run on. */
  @Story
  void machineThatMayHaveBeenRestoredWithItsMemoryWaits(long seed) {
    var trio = calmTrio(seed);
    int witness = trio.leader();
    int restored = trio.follower(0);
    Trio.FOUNDERS.forEach(trio.nodes::isolate);
    trio.simulation.runFor(10);
    trio.nodes.process(restored).suspend();
    trio.simulation.runFor(30_000);
    trio.nodes.crash(witness);

    trio.nodes.heal();
    trio.nodes.resume(restored);
    trio.simulation.runFor(10_000);
    assertThat(trio.hasLeader()).isFalse();
    trio.nodes.restart(restored);

    assertWaitsFor(trio, witness, 5);
  }

  /** The new process has no clock that could leap, so the mark keeps the last one's. */
  @Story
  void soDoesOneWhoseSnapshotWasTakenWhileItsNodeWasStopped(long seed) {
    var trio = calmTrio(seed);
    int witness = trio.leader();
    int restored = trio.follower(0);
    trio.nodes.isolate(trio.follower(1));
    trio.simulation.runFor(2_000);
    trio.nodes.crash(restored);
    var image = trio.nodes.image(restored);
    var memory = trio.nodes.disk(restored).memory();
    trio.nodes.restart(restored);
    trio.simulation.runFor(11_000);
    trio.write(6, 20);
    trio.nodes.crash(witness);

    trio.nodes.putBack(restored, image);
    trio.nodes.disk(restored).restoreMemory(memory);
    trio.nodes.heal();
    trio.nodes.restart(restored);

    assertWaitsFor(trio, witness, 20);
  }

  /** The machine that it had left still has its disk, and a mark that fits that. */
  @Story
  void soDoesANodeThatWasStoppedLongEnoughToHaveRunElsewhere(long seed) {
    var trio = calmTrio(seed);
    int moved = trio.follower(0);
    int behind = trio.follower(1);
    int witness = trio.leader();
    trio.nodes.crash(behind);
    trio.simulation.runFor(2_000);
    trio.nodes.crash(moved);
    var image = trio.nodes.image(moved);
    var memory = trio.nodes.disk(moved).memory();
    trio.nodes.disk(moved).reboot();
    trio.nodes.restart(moved);
    trio.nodes.vouch(moved);
    trio.write(6, 20);
    List.of(moved, witness).forEach(trio.nodes::crash);

    trio.nodes.putBack(moved, image);
    trio.nodes.disk(moved).restoreMemory(memory);
    trio.simulation.runFor(301_000);
    List.of(moved, behind).forEach(trio.nodes::restart);

    assertWaitsFor(trio, witness, 20);
  }

  @Story
  void nodeThatWasStoppedForAMinuteServesBesideADeadOne(long seed) {
    var trio = calmTrio(seed);
    trio.simulation.runFor(2_000);
    List.of(1, 2).forEach(trio.nodes::crash);
    trio.simulation.runFor(60_000);

    trio.nodes.restart(2);

    assertThat(trio.read(2)).isEqualTo(numbers(1, 5));
  }

  @Story
  void andSoDoesOneThatRanForLongWithoutMeetingAPeer(long seed) {
    var trio = calmTrio(seed);
    trio.simulation.runFor(2_000);
    List.of(1, 2).forEach(trio.nodes::crash);
    trio.nodes.isolate(2);
    trio.nodes.restart(2);
    trio.simulation.runFor(301_000);

    trio.nodes.crash(2);
    trio.nodes.restart(2);
    trio.nodes.heal();

    assertThat(trio.read(2)).isEqualTo(numbers(1, 5));
  }

  /** Builds before 0.4.0 keep no mark, so the machine's is still that of the snapshot's moment. */
  @Story
  void soDoesAMigratedOneThatAnOldBuildMayHaveRunSinceItsMark(long seed) {
    var trio = new Trio(seed);
    trio.nodes.foundAgain(ClusterVersion.NONE);
    trio.write(1, 5);
    trio.simulation.runFor(1_000);
    int old = trio.follower(0);
    int behind = trio.follower(1);
    trio.nodes.crash(old);
    var image = trio.nodes.image(old);
    var memory = trio.nodes.disk(old).memory();
    trio.nodes.restart(old);
    trio.simulation.runFor(1_000);
    int witness = loseWritesOfNode(trio, old);

    trio.nodes.putBack(old, image);
    trio.nodes.disk(old).restoreMemory(memory);
    List.of(old, behind).forEach(trio.nodes::restart);

    assertWaitsFor(trio, witness, 20);
  }

  private static Trio calmTrio(long seed) {
    var trio = new Trio(seed);
    trio.write(1, 5);
    trio.simulation.runFor(1_000);
    return trio;
  }

  /** Leaves all nodes down, and returns the only one that has 6 to 20. */
  private static int loseWritesOfNode(Trio trio, int old) {
    int witness = trio.leader();
    trio.nodes.crash(6 - witness - old);
    var image = trio.nodes.image(old);
    trio.write(6, 20);
    trio.simulation.runFor(1_500);
    trio.nodes.crash(witness);
    trio.nodes.putBack(old, image);
    return witness;
  }

  private static void assertWaitsFor(Trio trio, int absent, long last) {
    for (int step = 0; step < 200; step++) {
      trio.simulation.runFor(100);
      assertThat(trio.hasLeader()).isFalse();
    }
    trio.nodes.restart(absent);
    for (int node : Trio.FOUNDERS) assertThat(trio.read(node)).isEqualTo(numbers(1, last));
  }
}

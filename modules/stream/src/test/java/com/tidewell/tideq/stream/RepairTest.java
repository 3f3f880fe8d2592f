package com.tidewell.tideq.stream;

import static com.tidewell.tideq.stream.SimulatedStream.body;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.raft.RaftSettings;
import com.tidewell.tideq.stream.Stream.Range;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RepairTest {
  private static final long ORDERS = 7;

  private final SimulatedStream cluster = new SimulatedStream(2);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDamagedBodyIsFetchedFromAPeerEvenWithTheLeaderDown(boolean silent) {
    cluster.appendAll(ORDERS, 1, 20);
    int damaged = damage(cluster.follower(), silent);
    cluster.nodes.crash(cluster.leader());

    for (long sequence = 1; sequence <= 20; sequence++) {
      assertThat(cluster.read(damaged, ORDERS, sequence)).isEqualTo(body(sequence));
    }
    cluster.assertHoldsIntact(damaged, ORDERS, 20);
  }

  @Test
  void mendingWaitsForTheDiskAndSoCannotBackTheLogUp() {
    var slow = new SimulatedStream(9);
    slow.appendAll(1, 1, 2_000);
    int node = slow.follower();
    slow.catchUp(node);
    slow.nodes.get(node).storage().damageAll();
    var faults = slow.faults(node);
    long before = faults.copies;
    var waiting = new ArrayList<Runnable>();
    faults.unsynced = waiting;
    assertThat(slow.on(node).copies().check(1)).isNull();
    slow.simulation.runFor(3_000);
    // A batch has about 33 bodies.
    assertThat(faults.copies - before).isBetween(1L, 70L);

    faults.unsynced = null;
    waiting.forEach(slow.nodes.get(node).loop()::execute);
    slow.simulation.runUntil(() -> faults.copies >= before + 2_000);
  }

  @Test
  void flippedBitsAndLostFilesUnderTheCheckpointAreRepairedUnaided() {
    cluster.appendAll(ORDERS, 1, 2_000);
    int damaged = leave(cluster.follower());
    var disk = cluster.nodes.disk(damaged);
    var files = disk.files("log");
    disk.flipBit(files.get(3), 9_000);
    disk.truncate(files.get(5), 9_000);
    disk.delete(files.get(7));

    cluster.nodes.restart(damaged);
    cluster.catchUp(damaged);
    cluster.nodes.crash(cluster.leader());
    cluster.simulation.runFor(600_000);

    assertThat(cluster.faults(damaged).copies).isPositive();
    cluster.assertHoldsIntact(damaged, ORDERS, 2_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLostOrTruncatedFileIsRepairedWithoutWaitingForTheScrub(boolean truncated) {
    cluster.appendAll(ORDERS, 1, 2_000);
    int damaged = leave(cluster.follower());
    var disk = cluster.nodes.disk(damaged);
    if (truncated) disk.truncate(disk.files("log").get(5), 9_000);
    else disk.delete(disk.files("log").get(5));

    cluster.nodes.restart(damaged);
    assertThat(cluster.nodes.storage(damaged).stats().damagedSegments()).isOne();
    cluster.simulation.runFor(5_000);

    assertThat(cluster.nodes.storage(damaged).stats().damagedSegments()).isZero();
    cluster.assertHoldsIntact(damaged, ORDERS, 2_000);
  }

  @Test
  void aBodyThatIsBadEverywhereIsNeitherServedNorForgotten() {
    cluster.appendAll(ORDERS, 1, 1);
    for (int node : cluster.nodes.ids()) damage(node, true);

    assertThat(cluster.read(1, ORDERS, 1)).isNull();
    assertThat(cluster.on(1).isReleased(ORDERS, 1)).isFalse();

    cluster.faults(3).damagedBelow = 0;
    assertThat(cluster.read(1, ORDERS, 1)).isEqualTo(body(1));
  }

  @Test
  void closingEndsARepairAndKeepsTheData() {
    cluster.appendAll(ORDERS, 1, 6_000);
    int closing = damage(cluster.follower(), false);
    cluster.nodes.isolate(closing);

    Bytes body =
        cluster.call(
            closing,
            (stream, done) -> {
              stream.read(ORDERS, 1, done);
              cluster.nodes.get(closing).loop().schedule(100, stream::close);
            });
    cluster.simulation.runFor(60_000);

    assertThat(body).isNull();
    assertThat(cluster.on(closing).dedupBytes()).isZero();
    cluster.faults(closing).damagedBelow = 0;
    cluster.nodes.heal();
    cluster.nodes.restart(closing);
    cluster.assertHoldsIntact(closing, ORDERS, 6_000);
  }

  @Test
  void theScrubRepairsWhatNobodyReadsAndThenRests() {
    cluster.appendAll(ORDERS, 1, 1_000);
    int damaged = damage(cluster.follower(), false);

    cluster.simulation.runFor(60_000);
    assertThat(cluster.on(damaged).repairedBodies()).isEqualTo(1_000);
    cluster.assertHoldsIntact(damaged, ORDERS, 1_000);

    long reads = cluster.faults(damaged).reads;
    cluster.simulation.runFor(200_000);
    assertThat(cluster.faults(damaged).reads).isEqualTo(reads);
  }

  @Test
  void aSnapshotBringsOnlyTheMissingBodiesAndDropsTheReleased() {
    cluster.appendAll(ORDERS, 1, 1_000);
    int away = leave(cluster.follower());
    cluster.appendAll(ORDERS, 1_001, 3_000);
    cluster.release(List.of(new Range(ORDERS, 1, 400), new Range(ORDERS, 1_001, 2_500)));

    cluster.nodes.restart(away);

    cluster.assertHoldsIntact(away, ORDERS, 1_100);
    assertThat(cluster.faults(away).copies).isEqualTo(500);
    assertThat(cluster.locations(away)).hasSize(1_100);
  }

  @Test
  void pruningAfterASnapshotGoesOnAfterAPowerCut() {
    var everything = new ArrayList<Range>();
    for (long subject = 1; subject <= 5_000; subject++) {
      cluster.appendAll(subject, 1, 1);
      everything.add(new Range(subject, 1, 1));
    }
    int away = leave(cluster.follower());
    cluster.appendAll(0, 1, 1_000);
    cluster.release(everything);
    cluster.nodes.restart(away);
    cluster.simulation.runUntil(() -> cluster.on(away).last(0) == 1_000);
    assertThat(cluster.localRows(away, RowKind.PRUNING_OWED)).hasSize(1);

    cluster.nodes.powerCut(away);
    cluster.nodes.restart(away);
    cluster.simulation.runFor(1_000);

    assertThat(cluster.locations(away)).hasSize(1_000);
  }

  @ParameterizedTest
  @CsvSource({"490, 10", "10, 0"})
  void aReturningReplicaTakesASnapshotOnlyIfMostOfWhatItMissedIsDead(int released, int fetched) {
    var roomy =
        new SimulatedStream(1, RaftSettings.defaults().withBuffers(1 << 20, 16 << 10, 32 << 10));
    int away = roomy.follower();
    roomy.catchUp(away);
    roomy.nodes.crash(away);
    roomy.appendAll(ORDERS, 1, 500);
    roomy.release(ORDERS, 1, released);

    roomy.nodes.restart(away);

    roomy.assertHoldsIntact(away, ORDERS, 500 - released);
    assertThat(roomy.faults(away).copies - roomy.faults(away).copiesByEvacuation)
        .isEqualTo(fetched);
  }

  @Test
  void aRebuildThatOutlastsThePinnedLogEndsThoughWritesGoOn() {
    var narrow = new SimulatedStream(1, RaftSettings.defaults().withWindow(8, 1 << 20));
    narrow.appendAll(ORDERS, 1, 10_000);
    int wiped = narrow.follower();
    narrow.nodes.wipe(wiped);
    var faults = narrow.faults(wiped);
    faults.copies = faults.copiesByEvacuation;
    for (int node : narrow.nodes.ids())
      narrow.nodes.network().delay(node, wiped, node == wiped ? 0 : 40);
    narrow.nodes.restart(wiped);

    long last = 10_000;
    while (narrow.on(wiped).last(ORDERS) < last - 50) {
      assertThat(last).as("messages sent before it is level").isLessThan(15_000);
      narrow.appendAll(ORDERS, last + 1, last + 5);
      last += 5;
      narrow.simulation.runFor(10);
    }

    // More than the pin's 256 entries came by later snapshots, and no body came twice.
    assertThat(faults.copies - faults.copiesByEvacuation).isBetween(10_500L, last);
    narrow.assertHoldsIntact(wiped, ORDERS, (int) last);
  }

  @Test
  void anInterruptedSnapshotKeepsWhatItFetchedAndSkipsWhatIsReleasedMeanwhile() {
    int away = leave(cluster.follower());
    cluster.appendAll(ORDERS, 1, 2_000);
    var faults = cluster.faults(away);
    faults.backedUpAfterCopies = 500;
    cluster.nodes.restart(away);
    cluster.simulation.runUntil(() -> faults.copies >= 500);
    cluster.simulation.runFor(1_000);
    // Two donors' batches may be on their way by then, each of 16 KiB or about 32 bodies.
    assertThat(cluster.locations(away))
        .hasSizeBetween(500, 500 + 2 * StreamSettings.SERVED_BATCHES * 32);

    cluster.nodes.powerCut(away);
    cluster.nodes.restart(away);
    cluster.simulation.runFor(2_000);
    cluster.release(ORDERS, 1_001, 2_000);
    cluster.simulation.runFor(500);
    faults.backedUpAfterCopies = Long.MAX_VALUE;

    cluster.assertHoldsIntact(away, ORDERS, 1_000);
    assertThat(faults.copies - faults.copiesByEvacuation).isEqualTo(1_000);
  }

  @Test
  void newPagesAreLookedUpOnlyWhileASnapshotsBodiesMayLieAheadOfTheIndex() {
    int away = cluster.follower();
    assertThat(cluster.localRows(away, RowKind.NONE_AHEAD)).hasSize(1);
    leave(away);
    cluster.appendAll(ORDERS, 1, 2_000);
    var faults = cluster.faults(away);
    faults.backedUpAfterCopies = 500;
    cluster.nodes.restart(away);
    cluster.simulation.runUntil(() -> faults.copies >= 500);
    assertThat(cluster.localRows(away, RowKind.NONE_AHEAD)).isEmpty();

    cluster.nodes.powerCut(away);
    cluster.nodes.restart(away);
    assertThat(cluster.localRows(away, RowKind.NONE_AHEAD)).isEmpty();

    faults.backedUpAfterCopies = Long.MAX_VALUE;
    cluster.assertHoldsIntact(away, ORDERS, 2_000);
    cluster.simulation.runFor(1_000);
    assertThat(cluster.localRows(away, RowKind.NONE_AHEAD)).hasSize(1);
  }

  @Test
  void aSnapshotFromADamagedDonorTakesItsBodiesFromTheThirdReplica() {
    cluster.appendAll(ORDERS, 1, 1_000);
    int wiped = cluster.follower();
    cluster.nodes.followers(SimulatedStream.GROUP).forEach(cluster::catchUp);
    damage(cluster.leader(), true);
    cluster.nodes.wipe(wiped);
    cluster.nodes.restart(wiped);

    cluster.assertHoldsIntact(wiped, ORDERS, 1_000);
  }

  @Test
  void bodiesLostEverywhereDoNotKeepAReplicaOut() {
    int away = leave(cluster.follower());
    cluster.appendAll(ORDERS, 1, 10);
    for (int node : cluster.nodes.ids()) {
      if (node != away) damage(node, false);
    }
    cluster.appendAll(8, 1, 1_000);

    cluster.nodes.restart(away);

    cluster.assertHoldsIntact(away, 8, 1_000);
    assertThat(cluster.held(away, ORDERS)).hasSize(10);
  }

  @Test
  void aFullReplicaDropsWhatTheSnapshotReleasedBeforeItFetchesMore() {
    cluster.appendAll(ORDERS, 1, 500);
    int away = leave(cluster.follower());
    cluster.appendAll(ORDERS, 501, 1_500);
    cluster.release(ORDERS, 1, 1_000);
    cluster.faults(away).full = true;
    cluster.faults(away).backedUpAfterCopies = 0;

    cluster.nodes.restart(away);
    cluster.simulation.runFor(5_000);

    assertThat(cluster.locations(away)).isEmpty();
    cluster.faults(away).backedUpAfterCopies = Long.MAX_VALUE;
    cluster.assertHoldsIntact(away, ORDERS, 500);
  }

  @CanIgnoreReturnValue
  private int damage(int node, boolean silent) {
    cluster.catchUp(node);
    cluster.faults(node).silent = silent;
    cluster.nodes.get(node).storage().damageAll();
    return node;
  }

  /** Stops the node once it has a checkpoint of all that is committed. */
  private int leave(int node) {
    cluster.catchUp(node);
    assertThat(cluster.localRows(node, RowKind.PRUNING_OWED)).isEmpty();
    cluster.nodes.crash(node);
    return node;
  }
}

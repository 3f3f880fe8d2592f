package com.tidewell.tideq.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Bytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReclaimTest {
  private static final StorageSettings SETTINGS = StorageSettings.tiny();

  private final TestNode node = TestNode.started(1);

  @Test
  void diskUseLevelsOffUnderSteadyLoadWithSurvivorsAllOverTheLog() {
    var workload = new Workload(1);
    workload.start();
    for (int round = 0; round < 20; round++) {
      workload.run(500);
      assertThat(workload.node.disk.usedBytes()).isLessThan(1 << 20);
    }

    assertThat(workload.node.storage.stats().writtenBytes()).isGreaterThan(15 << 20);
    workload.verifyBodies();
  }

  @Test
  void stuckRecordPinsNothingOnceEvacuated() {
    var shelf = new Shelf(node.group(1), new Shelf.History());
    shelf.add();
    node.churn(2, 1_000_000);

    node.simulation.runFor(10_000);

    assertThat(node.storage.stats().segments()).isEqualTo(1);
    var unread = shelf.verifyBodies();
    node.simulation.runUntil(() -> unread.get() == 0);
  }

  @Test
  void releaseFreesNothingUntilItsCheckpointIsDurable() {
    var record = node.commit(1, "a");
    node.group(1).retain(record);
    node.churn(2, 100_000);
    node.simulation.runFor(5_000);
    node.group(1).release(record);
    node.simulation.runFor(1);

    node.cutPowerAndStart();
    node.churn(2, 100_000);
    node.simulation.runFor(5_000);

    assertThat(node.read(1, record)).isNotNull();
  }

  @Test
  void freedRecordReadsAsNullThoughItsFileLivesOn() {
    var record = node.commit(1, "a");

    node.churn(2, 1_000_000);

    assertThat(node.read(1, record)).isNull();
  }

  @Test
  void readOfAFreedRecordIsNoSignOfDamage() {
    var record = node.commit(1, "a");
    node.churn(2, 1_000_000);

    assertThat(node.read(1, record)).isNull();

    assertThat(node.storage.stats().damagedSegments()).isZero();
  }

  @Test
  void claimedLogTakesTheRoomOfSendsButLeavesMostOfTheReserve() {
    var wanted = node.commit(1, "wanted");
    node.group(1).claimFrom(wanted.address());
    node.disk.leaveFree(SETTINGS.reserveBytes() * 3 / 2);
    node.simulation.runFor(1_000);
    while (!node.group(1).isFull()) node.churn(2, 4_000);
    node.simulation.runFor(5_000);
    assertThat(node.read(1, wanted)).isNotNull();

    for (int i = 0; i < 100; i++) {
      node.churn(2, 4_000);
      node.simulation.runFor(100);
      assertThat(node.group(1).isExhausted()).isFalse();
    }

    assertThat(node.read(1, wanted)).isNull();
    assertThat(node.group(1).isFull()).as("a claim with a hole holds nothing").isFalse();
  }

  @Test
  void logIsKeptForLaggingPeersWithinItsBound() {
    var wanted = node.commit(1, "wanted");
    node.group(1).keepFrom(wanted.address());
    node.churn(2, (int) SETTINGS.keepBytes() / 2);
    node.simulation.runFor(5_000);
    assertThat(node.read(1, wanted)).isNotNull();

    node.churn(2, (int) SETTINGS.keepBytes());
    node.simulation.runFor(5_000);

    assertThat(node.read(1, wanted)).isNull();
  }

  @Test
  void pinnedLogOutlastsTheUsualBoundButNotItsOwn() {
    var wanted = node.commit(1, "wanted");
    node.group(1).pinFrom(wanted.address());
    node.churn(2, 2 * (int) SETTINGS.keepBytes());
    node.simulation.runFor(5_000);
    assertThat(node.read(1, wanted)).isNotNull();

    node.churn(2, (int) SETTINGS.pinBytes());
    node.simulation.runFor(5_000);

    assertThat(node.read(1, wanted)).isNull();
  }

  @Test
  void logIsNotKeptForPeersWhenRoomIsShort() {
    var wanted = node.commit(1, "wanted");
    node.group(1).keepFrom(wanted.address());
    node.churn(2, 200_000);

    node.disk.setCapacity(node.disk.usedBytes() + SETTINGS.reserveBytes());
    node.simulation.runFor(5_000);

    assertThat(node.read(1, wanted)).isNull();
  }

  @ParameterizedTest(name = "limited by the device: {0}")
  @ValueSource(booleans = {true, false})
  void fullDiskGetsRoomBackFromScatteredRemovals(boolean byDevice) {
    long limitBytes = 4 << 20;
    var small = TestNode.started(1, byDevice ? SETTINGS : SETTINGS.withMaxDiskBytes(limitBytes));
    if (byDevice) small.disk.setCapacity(limitBytes);
    var first = new Shelf(small.group(1), new Shelf.History());
    var second = new Shelf(small.group(2), new Shelf.History());
    while (!small.group(1).isFull()) {
      first.add();
      second.add();
      small.simulation.runFor(5);
    }
    assertThat(small.disk.usedBytes()).isBetween(limitBytes * 3 / 4, limitBytes);

    while (first.size() > 0) first.remove(small.simulation.random());
    small.simulation.runFor(20_000);

    assertThat(small.group(1).isFull()).isFalse();
    assertThat(small.storage.stats().roomBytes()).isGreaterThan(SETTINGS.reserveBytes() * 5 / 4);
    var unread = second.verifyBodies();
    small.simulation.runUntil(() -> unread.get() == 0);
  }

  @Test
  void fullDiskGetsBackATenthThatIsSpreadOverAllFilesAndThenRests() {
    var small = TestNode.started(1, SETTINGS.withMaxDiskBytes(16 << 20));
    var shelf = new Shelf(small.group(1), new Shelf.History());
    for (int round = 0; round < 5; round++) {
      while (!small.group(1).isFull()) {
        shelf.add();
        small.simulation.runFor(20);
      }
      small.simulation.runFor(10_000);
    }
    long liveBytes = small.storage.stats().liveBytes();

    shelf.removeOneIn(10);
    small.simulation.runFor(60_000);

    assertThat(small.group(1).roomBytes()).isGreaterThan(liveBytes / 20);
    long copiedBytes = small.storage.stats().evacuatedBytes();
    small.simulation.runFor(60_000);
    assertThat(small.storage.stats().evacuatedBytes()).isEqualTo(copiedBytes);
    var unread = shelf.verifyBodies();
    small.simulation.runUntil(() -> unread.get() == 0);
  }

  @Test
  void fullDiskWithNothingDeadStopsCopying() {
    var small = TestNode.started(1, SETTINGS.withMaxDiskBytes(4 << 20));
    var shelf = new Shelf(small.group(1), new Shelf.History());
    while (!small.group(1).isFull()) {
      shelf.add();
      small.simulation.runFor(20);
    }
    small.simulation.runFor(120_000);
    long copiedBytes = small.storage.stats().evacuatedBytes();

    small.simulation.runFor(60_000);

    assertThat(small.storage.stats().evacuatedBytes()).isEqualTo(copiedBytes);
  }

  /** In the later cases, one old segment has more survivors than a new one holds. */
  @ParameterizedTest
  @CsvSource({"4096, 2048, 4", "560, 512, 2", "560, 512, 1"})
  void nodeThatStartsPastALoweredLimitGetsRoomBack(int logKb, int limitKb, int removedPerKept) {
    var history = fillAndPurge(logKb, removedPerKept);

    node.startWith(SETTINGS.withMaxDiskBytes(limitKb << 10));

    assertThat(node.storage.isExhausted()).isTrue();
    assertGetsRoomBack(history);
  }

  @Test
  void nodeWhoseOldSegmentsDoNotFitItsReserveGetsRoomBack() {
    node.startWith(withSegmentsOf(256 << 10));
    var history = fillAndPurge(512, 1);

    node.startWith(SETTINGS.withMaxDiskBytes(node.storage.stats().logBytes() * 6 / 5));

    assertThat(node.storage.stats().full()).isTrue();
    assertThat(node.storage.isExhausted()).isFalse();
    assertGetsRoomBack(history);
  }

  @Test
  void soDoesOneThatIsOnlyShortOfRoom() {
    node.startWith(withSegmentsOf(256 << 10));
    var history = fillAndPurge(512, 1);
    // Three old segments leave a little over the reserve.
    node.startWith(SETTINGS.withMaxDiskBytes(1_000 << 10));

    assertGetsRoomBack(history);

    assertThat(node.storage.stats().shortOfRoom()).isFalse();
  }

  private static StorageSettings withSegmentsOf(int bytes) {
    return new StorageSettings(
        SETTINGS.blockBytes(),
        SETTINGS.chunkBytes(),
        SETTINGS.logCacheBytes(),
        SETTINGS.pageCacheBytes(),
        SETTINGS.unsavedPageBytes(),
        bytes,
        SETTINGS.checkpointMillis(),
        SETTINGS.checkpointBytes(),
        SETTINGS.keepBytes(),
        SETTINGS.reserveBytes(),
        SETTINGS.maxDiskBytes(),
        SETTINGS.evacuateAfterMillis(),
        SETTINGS.readers(),
        SETTINGS.directWrites());
  }

  /** Gives the history of the group whose records are kept. */
  private Shelf.History fillAndPurge(int logKb, int removedPerKept) {
    var history = new Shelf.History();
    var kept = new Shelf(node.group(1), history);
    var purged = new Shelf(node.group(2), new Shelf.History());
    while (node.storage.stats().logBytes() < logKb << 10) {
      kept.add();
      for (int i = 0; i < removedPerKept; i++) purged.add();
      node.simulation.runFor(50);
    }
    while (purged.size() > 0) purged.remove(node.simulation.random());
    node.checkpoint(2);
    return history;
  }

  private void assertGetsRoomBack(Shelf.History history) {
    var kept = new Shelf(node.group(1), history);
    node.group(2).replay((_, _) -> {});
    node.simulation.runFor(120_000);

    assertThat(node.group(1).isFull()).as("%s", node.storage.stats()).isFalse();
    var unread = kept.verifyBodies();
    node.simulation.runUntil(() -> unread.get() == 0);
  }

  @Test
  void deviceThatIsEnlargedUnderARunningNodeGivesItRoom() {
    var small = new TestNode(1, SETTINGS);
    small.disk.setCapacity(4 << 20);
    small.format();
    small.start();

    small.disk.setCapacity(20 << 20);
    small.simulation.runFor(3_000);

    assertThat(small.storage.stats().roomBytes()).isGreaterThan(16 << 20);
  }

  @Test
  void shortDiskThatIsAllLiveIsNotCopiedRoundAndRound() {
    var small = TestNode.started(1, SETTINGS.withMaxDiskBytes(4 << 20));
    var shelf = new Shelf(small.group(1), new Shelf.History());
    while (!small.group(1).isFull()) {
      shelf.add();
      small.simulation.runFor(5);
    }
    small.simulation.runFor(60_000);
    long writtenBytes = small.storage.stats().writtenBytes();

    small.simulation.runFor(60_000);

    assertThat(small.storage.stats().writtenBytes()).isEqualTo(writtenBytes);
  }

  @Test
  void writerWaitsOnADeviceWithNoRoomAndGoesOnWhenThereIsSome() {
    node.disk.setCapacity(node.disk.usedBytes());
    int wholeSegment = StorageSettings.tiny().segmentBytes() - 1_000;
    for (int i = 0; i < Reserve.SEGMENTS; i++)
      node.group(1).retain(node.commit(1, "takes what the node owns", wholeSegment));
    node.group(1).append(Bytes.utf8("a"), TestNode.body("a", wholeSegment));
    node.simulation.runFor(1_000);
    assertThat(node.group(1).stalledMillis()).isEqualTo(1_000);

    node.disk.setCapacity(1 << 30);
    node.await(node.group(1)::whenSynced);
    // A checkpoint's note has waited behind it, in a batch of its own.
    node.simulation.runFor(1);

    assertThat(node.group(1).stalledMillis()).isZero();
  }
}

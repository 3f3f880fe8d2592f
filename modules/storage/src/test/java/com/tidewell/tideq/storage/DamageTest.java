package com.tidewell.tideq.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.disk.CorruptPagesException;
import com.tidewell.tideq.base.disk.UnreadableException;
import com.tidewell.tideq.storage.LogScan.BadBatch;
import com.tidewell.tideq.storage.Storage.Condition;
import java.io.UncheckedIOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamageTest {
  private final TestNode node = TestNode.started(1);

  @Test
  void badLastBatchIsATornTail() {
    node.commit(1, "a");
    long syncedBefore = node.storage.syncedAddress();
    node.flipBitIn(node.commit(1, "b"));

    node.start();

    assertThat(node.storage.condition()).isEqualTo(Condition.SOUND);
    assertThat(node.replay(1)).containsExactly("a");
    assertThat(node.storage.syncedAddress()).as("which lets a peer tell").isEqualTo(syncedBefore);
  }

  @Test
  void badBatchBeforeAnotherIsDamageAndNothingPastItIsReplayed() {
    node.commit(1, "a");
    node.flipBitIn(node.commit(1, "b"));
    node.commit(1, "c");

    node.start();

    assertThat(node.storage.condition()).isEqualTo(Condition.DAMAGED);
    assertThat(node.replay(1)).containsExactly("a");
  }

  @Test
  void damageIsReportedUntilAcknowledgedAndLaterRecordsSurvive() {
    node.flipBitIn(node.commit(1, "a"));
    node.churn(1, 100_000);
    node.start();
    node.commit(1, "repair");

    node.cutPowerAndStart();
    assertThat(node.storage.condition()).isEqualTo(Condition.DAMAGED);
    assertThat(node.replay(1)).containsExactly("repair");
    node.acknowledge();
    node.commit(1, "later");

    node.cutPowerAndStart();
    assertThat(node.storage.condition()).isEqualTo(Condition.SOUND);
    assertThat(node.replay(1)).containsExactly("later");
  }

  @Test
  void readErrorThatPassesStopsOneStartAndCostsNothing() {
    node.commit(1, "a");
    var last = node.commit(1, "b");
    node.disk.failReadsOf(TestNode.file(last), Addresses.offset(last.address()));

    assertThatThrownBy(node::start).isInstanceOf(UncheckedIOException.class);

    node.disk.failReadsOf(TestNode.file(last), -1);
    node.start();
    assertThat(node.storage.condition()).isEqualTo(Condition.SOUND);
    assertThat(node.replay(1)).containsExactly("a", "b");
  }

  @Test
  void unreadableOldSegmentOfAnotherSizeStopsNoStart() {
    var old = node.commit(1, "old");
    node.group(1).retain(old);
    node.churn(1, 100_000);
    node.checkpoint(1);
    node.disk.failReadsOf(TestNode.file(old), 0);

    node.startWith(StorageSettings.tiny().withMaxDiskBytes(1 << 20));

    assertThat(node.storage.condition()).isEqualTo(Condition.SOUND);
    node.disk.failReadsOf(TestNode.file(old), -1);
    assertThat(node.read(1, old)).isNotNull();
  }

  @Test
  void inspectorPromisesNoRepairOfWhatStopsAStart() {
    var last = node.commit(1, "a");
    node.disk.failReadsOf(TestNode.file(last), Addresses.offset(last.address()));

    var inspector = new Inspector(node.mount());

    assertThatThrownBy(inspector::report).isInstanceOf(UncheckedIOException.class);
  }

  @Test
  void unreadableLastBatchIsDamageThatTheNodeLeavesBehind() {
    node.commit(1, "a");
    node.commit(1, "x".repeat(9_000));
    var last = node.commit(1, "b");
    node.disk.failReadsOf(TestNode.file(last), Addresses.offset(last.address()));

    assertThatThrownBy(node::start).isInstanceOf(UnreadableException.class);

    node.storage = NodeStorage.open(node.mount(), StorageSettings.tiny(), FailedReads.ARE_DAMAGE);

    assertThat(node.storage.condition()).isEqualTo(Condition.DAMAGED);
    assertThat(node.replay(1)).startsWith("a").doesNotContain("b");
    node.acknowledge();
    node.commit(1, "later");

    node.cutPowerAndStart();
    assertThat(node.storage.condition()).isEqualTo(Condition.SOUND);
    assertThat(node.replay(1)).containsExactly("later");
  }

  @Test
  void fileWithABadSectorDoesNotComeBackAsALaterSegment() {
    var last = node.commit(1, "a");
    node.disk.failReadsOf(TestNode.file(last), StorageSettings.tiny().segmentBytes() - 1);
    node.storage = NodeStorage.open(node.mount(), StorageSettings.tiny(), FailedReads.ARE_DAMAGE);
    node.replay(1);
    node.acknowledge();

    for (int start = 0; start < 10; start++) {
      node.commit(1, "later");
      node.checkpoint(1);
      node.start();
      node.replay(1);
    }

    assertThat(node.storage.condition()).isEqualTo(Condition.SOUND);
  }

  @Test
  void batchWhoseSyncFailedIsNotTakenFromThePageCache() {
    node.commit(1, "a");
    node.disk.failNextSync();
    assertThatThrownBy(() -> node.commit(1, "b")).hasMessageContaining("fsync");

    node.start();

    assertThat(node.storage.condition()).isEqualTo(Condition.SOUND);
    assertThat(node.replay(1)).containsExactly("a");
  }

  @Test
  void truncatedLastSegmentIsDamage() {
    node.commit(1, "a");
    var last = node.commit(1, "b");
    node.disk.truncate(TestNode.file(last), Addresses.offset(last.address()) - BatchHeader.BYTES);

    node.start();

    assertThat(node.storage.condition()).isEqualTo(Condition.DAMAGED);
  }

  @Test
  void lostLogIsDamageAndThePagesStay() {
    var key = Bytes.utf8("key");
    node.group(1).pages(16).put(key, key);
    var record = node.commit(1, "a");
    node.checkpoint(1);
    node.disk.delete(TestNode.file(record));

    node.start();

    assertThat(node.storage.condition()).isEqualTo(Condition.DAMAGED);
    assertThat(node.group(1).pages(16).get(key)).isEqualTo(key);
    assertThat(node.commit(1, "b").address()).isGreaterThan(record.end());
  }

  @Test
  void harmBelowTheCheckpointOnlyFailsThoseReads() {
    var flipped = retained("flipped");
    var neighbour = retained("neighbour");
    node.churn(2, 100_000);
    var deleted = retained("deleted");
    node.churn(2, 100_000);
    node.checkpoint(1);
    node.flipBitIn(flipped);
    node.disk.delete(TestNode.file(deleted));

    node.start();

    assertThat(node.storage.condition()).isEqualTo(Condition.SOUND);
    assertThat(node.read(1, flipped)).isNull();
    assertThat(node.read(1, deleted)).isNull();
    assertThat(node.read(1, neighbour)).isNotNull();
  }

  @Test
  void whatARecycledFileHeldBeforeIsNotTakenForALostWrite() {
    var old = retained("old");
    node.start();
    var lost = retained("new");
    var disk = node.mount();
    try (var from = disk.openToRead(TestNode.file(old));
        var to = disk.openToWrite(TestNode.file(lost), false)) {
      int offset = Addresses.offset(lost.address());
      to.write(offset, from.read(offset, lost.length()).asBuffer());
    }

    node.start();

    assertThat(node.replay(1)).containsExactly("old");
    assertThat(node.read(1, lost)).isNull();
  }

  @Test
  void damagedIdentityCostsNoData() {
    node.commit(1, "a");
    node.disk.flipBit(Identity.NAME, 10);

    node.start();

    assertThat(node.storage.condition()).isEqualTo(Condition.DAMAGED);
    assertThat(node.replay(1)).containsExactly("a");
  }

  @Test
  void damagedIdentityDoesNotTakeTheVersionBack() {
    node.disk.flipBit(Identity.NAME, 10);

    node.start();

    assertThat(node.storage.version().atLeast(ClusterVersion.CURRENT)).isTrue();
  }

  @Test
  void damagedPagesAreSetAsideWithTheLogWhereverRecoveryIsInterrupted() {
    retained("a");
    node.checkpoint(1);
    node.process.kill();
    node.disk.corruptPages(true);
    var damaged = node.disk.image();

    for (int step = 0; step < 25; step++) {
      node.disk.rollBack(damaged);
      node.disk.crashAfter(step, true);
      node.startUnlessItCrashes();
      node.disk.cancelCrash();
      node.cutPowerAndStart();

      assertThat(node.storage.condition()).isEqualTo(Condition.DAMAGED);
      assertThat(node.storage.groups()).isEmpty();
      assertThat(node.disk.files("damaged")).anyMatch(name -> name.endsWith(".log"));
      node.process.kill();
    }
  }

  @Test
  void pageDamageMetWhileRunningStopsTheNodeAndIsReportedAtTheNextStart() {
    node.commit(1, "a");
    node.disk.corruptPages(false);
    assertThatThrownBy(() -> node.checkpoint(1)).hasCauseInstanceOf(CorruptPagesException.class);

    node.start();

    assertThat(node.storage.condition()).isEqualTo(Condition.DAMAGED);
  }

  @Test
  void pagesThatFallBackToAnEarlierCheckpointAreDamage() {
    var earlier = node.disk.image();
    node.group(1).pages(0).put(Bytes.EMPTY, Bytes.utf8("a promise that no record holds"));
    node.checkpoint(1);
    node.process.kill();
    node.disk.rollBackPages(earlier);

    node.start();

    assertThat(node.storage.condition()).isEqualTo(Condition.DAMAGED);
  }

  @Test
  void wipedDiskIsEmptyUntilAcknowledged() {
    node.process.kill();
    node.disk.wipe();
    node.start();
    node.commit(1, "a");

    node.cutPowerAndStart();
    assertThat(node.storage.condition()).isEqualTo(Condition.EMPTY);
    node.acknowledge();

    node.cutPowerAndStart();
    assertThat(node.storage.condition()).isEqualTo(Condition.SOUND);
    assertThat(node.replay(1)).containsExactly("a");
  }

  @Test
  void copyIsReportedAtEveryStartWithItsData() {
    node.commit(1, "a");
    node.process.kill();
    node.disk.copyFrom(node.disk.image());

    node.start();
    node.cutPowerAndStart();

    assertThat(node.storage.condition()).isEqualTo(Condition.COPIED);
    assertThat(node.replay(1)).containsExactly("a");
  }

  @Test
  void usedDiskIsNotFormatted() {
    assertThatThrownBy(node::format).hasMessageContaining("not empty");
  }

  @Test
  void newerFormatIsRefusedAndNothingIsChanged() {
    try (var file = node.mount().openToWrite(Identity.NAME, false)) {
      var magic = file.read(0, Integer.BYTES);
      var newer =
          Format.withChecksum(new Encoder(16).raw(magic).fixed32(ClusterVersion.CURRENT + 1));
      file.resize(0);
      file.write(0, newer.asBuffer());
    }
    long steps = node.disk.steps();

    assertThatThrownBy(node::start).hasMessageContaining("run a newer Tideq");
    assertThat(node.disk.steps()).isEqualTo(steps);
  }

  @Test
  void inspectorPointsAtTheBadBatch() {
    node.commit(1, "a");
    var bad = node.commit(1, "b");
    node.flipBitIn(bad);
    node.commit(1, "c");

    var inspector = new Inspector(node.mount());

    assertThat(inspector.report().condition()).isEqualTo(Condition.DAMAGED);
    assertThat(inspector.report().problems()).singleElement().asString().contains("goes on after");
    assertThat(scan(bad)).containsExactly(new BadBatch(batchOf(bad), true));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void scanDoesNotTakeASegmentsSyncedLastBatchForATornOne(boolean inHeader) {
    retained("a");
    var last = retained("b");
    node.start();
    node.commit(1, "c");
    node.checkpoint(1);

    if (inHeader) node.disk.flipBit(TestNode.file(last), Addresses.offset(batchOf(last)));
    else node.flipBitIn(last);

    assertThat(scan(last)).containsExactly(new BadBatch(batchOf(last), true));
  }

  @Test
  void scanTakesATornTailForNoDamageEvenAfterALaterRun() {
    retained("a");
    var torn = node.commit(1, "b");
    node.flipBitIn(torn);
    assertThat(scan(torn)).containsExactly(new BadBatch(batchOf(torn), false));

    node.start();
    node.commit(1, "c");

    assertThat(scan(torn)).containsExactly(new BadBatch(batchOf(torn), false));
  }

  @Test
  void inspectorNamesDamageThatAnEarlierStartHasLeftBehind() {
    node.flipBitIn(node.commit(1, "a"));
    node.commit(1, "b");
    node.start();
    node.commit(1, "c");

    var report = new Inspector(node.mount()).report();

    assertThat(report.condition()).isEqualTo(Condition.DAMAGED);
    assertThat(report.problems()).singleElement().asString().contains("an earlier start");
  }

  private List<BadBatch> scan(Location within) {
    var inspector = new Inspector(node.mount());
    return inspector.scan(inspector.report()).badBatches(Addresses.segment(within.address()));
  }

  private static long batchOf(Location onlyRecord) {
    return onlyRecord.address() - BatchHeader.BYTES;
  }

  private Location retained(String head) {
    var location = node.commit(1, head);
    node.group(1).retain(location);
    return location;
  }
}

package com.tidewell.tideq.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.base.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ColdFilesTest {
  private static final StorageSettings SETTINGS = StorageSettings.tiny();
  private static final long SETTLED_MILLIS = 8 * SETTINGS.evacuateAfterMillis();
  private static final Bytes BODY = TestNode.body("cold", 1_000);

  private TestNode node = TestNode.started(1);
  private final Shelf.History history = new Shelf.History();

  @ParameterizedTest(name = "one record in {0} stays")
  @ValueSource(ints = {1, 3, 20})
  void backlogBesideLiveTrafficIsCopiedOnceAndTakesLittleMoreThanItsSize(int every) {
    var shelf = new Shelf(node.group(1), history);
    for (int i = 0; i < 400 * every; i++) {
      if (i % every == 0) shelf.add();
      else node.commit(2, "live", 3_000);
      node.simulation.runFor(30);
    }
    node.simulation.runFor(SETTLED_MILLIS);

    var stats = node.storage.stats();
    assertThat(stats.logBytes()).isLessThan(stats.liveBytes() * 11 / 10);
    assertThat(stats.evacuatedBytes())
        .isBetween(stats.liveBytes() * 9 / 10, stats.liveBytes() * 11 / 10);
    assertThat((long) stats.cold().files())
        .isLessThan(stats.liveBytes() / SETTINGS.segmentBytes() * 5 / 4);
    assertIntact(shelf);
  }

  @ParameterizedTest(name = "pinned: {0}")
  @ValueSource(booleans = {true, false})
  void backlogThatGathersQuicklyIsCopiedWhileThereIsRoomForThat(boolean isPinned) {
    node = TestNode.started(1, SETTINGS.withMaxDiskBytes(4 << 20));
    var shelf = new Shelf(node.group(1), history);
    if (isPinned) node.group(2).pinFrom(0);

    while (node.storage.stats().liveBytes() < (4 << 20) * 3 / 4) {
      gather(shelf);
      assertThat(node.group(1).isFull()).isFalse();
    }
    assertIntact(shelf);
  }

  @Test
  void fullNodeWinsItsRoomBackThoughTheBacklogGoesOnGathering() {
    var shelf = new Shelf(node.group(1), history);
    node.group(2).pinFrom(0);
    while (node.storage.stats().logBytes() < 3_500_000) gather(shelf);
    long usedBytes = node.storage.stats().logBytes() + node.storage.stats().pagesBytes();
    node.startWith(SETTINGS.withMaxDiskBytes(usedBytes + SETTINGS.reserveBytes()));
    shelf = new Shelf(node.group(1), history);
    shelf.verifyRecovered();
    node.replay(2);
    assertThat(node.group(1).isFull()).isTrue();

    for (int i = 0; i < 200; i++) {
      gather(shelf);
      node.simulation.runFor(18);
    }

    assertThat(node.group(1).isFull()).isFalse();
    assertIntact(shelf);
  }

  /** Half of it stays, which is about half of what can be copied meanwhile. */
  private void gather(Shelf shelf) {
    shelf.add();
    node.commit(2, "live", 3_000);
    node.simulation.runFor(18);
  }

  @Test
  void groupThatLeavesFreesWholeFilesWithoutACopy() {
    var staying = new Shelf(node.group(1), history);
    var leaving = new Shelf(node.group(2), new Shelf.History());
    for (int i = 0; i < 300; i++) {
      staying.add();
      leaving.add();
      node.simulation.runFor(10);
    }
    node.simulation.runFor(SETTLED_MILLIS);
    var before = node.storage.stats();

    node.group(2).drop();
    node.simulation.runFor(3_000);

    var after = node.storage.stats();
    assertThat(after.logBytes()).isLessThan(before.logBytes() * 55 / 100);
    assertThat(after.evacuatedBytes()).isEqualTo(before.evacuatedBytes());
    assertIntact(staying);
  }

  @Test
  void deadBytesCountAsRoomForMoves() {
    node = TestNode.started(1, SETTINGS.withMaxDiskBytes(8 << 20));
    var shelf = new Shelf(node.group(1), history);
    while (node.storage.stats().logBytes() < 5 << 20) {
      shelf.add();
      node.churn(2, 40_000);
    }
    node.simulation.runFor(1_500);

    assertThat(node.storage.roomBytes()).isLessThan(7 << 19);
    assertThat(node.storage.roomForMovesBytes()).isGreaterThan(5 << 20);
  }

  @ParameterizedTest(name = "power cut: {0}")
  @ValueSource(booleans = {true, false})
  void crashAtEveryStepOfAConversionLosesNothingAndLeavesNoFile(boolean cutPower) {
    for (int step = 0; ; step++) {
      node = TestNode.started(step);
      var steps = new Shelf.History();
      var shelf = new Shelf(node.group(1), steps);
      for (int i = 0; i < 30; i++) shelf.add();
      node.simulation.runFor(3 * SETTINGS.evacuateAfterMillis());
      node.disk.crashAfter(step, cutPower);
      node.simulation.runFor(SETTLED_MILLIS);
      if (node.process.isAlive()) {
        assertThat(coldFiles()).isNotEmpty();
        return;
      }

      node.start();
      assertThat(node.storage.stats().damagedSegments()).as("step %d", step).isZero();
      shelf = new Shelf(node.group(1), steps);
      shelf.verifyRecovered();
      assertIntact(shelf);
      while (shelf.size() > 0) shelf.remove(node.simulation.random());
      node.simulation.runFor(3_000);
      assertThat(coldFiles()).as("step %d", step).isEmpty();
    }
  }

  @Test
  void fileIsNotFreedBetweenAWriteAndTheCheckpointThatNamesIt() {
    var group = node.group(1);
    var first = copy(BODY);
    node.checkpoint(1);
    group.release(first);
    var second = new ArrayList<Location>();
    // This checkpoint shows the file as empty, and ends after the next copy has gone there.
    group.beforeCheckpoint(() -> {
      if (second.isEmpty()) group.copy(List.of(BODY), places -> group.retain(add(second, places)));
    });
    node.checkpoint(1);
    node.simulation.runFor(3_000);

    assertThat(TestNode.file(second.getFirst())).isEqualTo(TestNode.file(first));
    assertThat(node.read(1, second.getFirst())).isNotNull().returns(BODY, LogRecord::body);
  }

  @Test
  void syncedBlockIsNotWrittenAgain() {
    var first = copy(BODY);
    assertThat(copy(BODY).address()).isEqualTo(first.end());
    node.checkpoint(1);
    assertThat(copy(BODY).address() % SETTINGS.blockBytes()).isZero();
  }

  @Test
  void copyGoesToTheLogIfTheDeviceHasNoRoomForIt() {
    node.simulation.runFor(100);
    node.disk.withholdRoom();

    var place = copy(BODY);

    assertThat(TestNode.file(place)).endsWith(".log");
    node.disk.freeUp();
    node.checkpoint(1);
    node.cutPowerAndStart();
    assertThat(node.read(1, place)).isNotNull().returns(BODY, LogRecord::body);
  }

  @ParameterizedTest(name = "cut short: {0}")
  @ValueSource(booleans = {true, false})
  void startNoticesAFileThatIsGoneOrCutShort(boolean isCutShort) {
    var place = copy(BODY);
    node.checkpoint(1);
    node.process.kill();
    if (isCutShort) node.disk.truncate(TestNode.file(place), place.length() - 1);
    else node.disk.delete(TestNode.file(place));

    node.start();

    assertThat(node.storage.stats().damagedSegments()).isOne();
    assertThat(TestNode.file(copy(BODY))).isNotEqualTo(TestNode.file(place));
  }

  @Test
  void scanOfAStoppedNodeFindsAFlippedBit() {
    copy(BODY);
    node.checkpoint(1);
    var place = copy(BODY);
    node.checkpoint(1);
    assertThat(scan(place)).isEmpty();

    node.flipBitIn(place);

    assertThat(scan(place)).containsExactly(new LogScan.BadBatch(place.address(), true));
  }

  @Test
  void scanDoesNotTakeAFileOfZerosForPadding() {
    var place = copy(BODY);
    node.checkpoint(1);

    node.disk.truncate(TestNode.file(place), 0);
    node.disk.truncate(TestNode.file(place), 2 * place.length());

    assertThat(scan(place)).containsExactly(new LogScan.BadBatch(place.address(), true));
  }

  @Test
  void copyThatWasReadAheadDoesNotHideDamageOnTheDisk() {
    var group = node.group(1);
    var place = copy(BODY);
    node.checkpoint(1);
    node.await(done -> group.readAhead(place.address(), place.end(), done));

    node.flipBitIn(place);

    assertThat(node.read(1, place)).isNotNull();
    assertThat(node.simulation.<LogRecord>await(done -> group.readFromDisk(place, done))).isNull();
  }

  private List<LogScan.BadBatch> scan(Location place) {
    var inspector = new Inspector(node.mount());
    return inspector.scan(inspector.report()).badBatches(Addresses.segment(place.address()));
  }

  @CanIgnoreReturnValue
  private Location copy(Bytes body) {
    var copies = new ArrayList<Location>();
    node.group(1).copy(List.of(body), places -> node.group(1).retain(add(copies, places)));
    node.simulation.runUntil(() -> !copies.isEmpty());
    return copies.getFirst();
  }

  private static Location add(List<Location> all, List<Location> places) {
    all.addAll(places);
    return places.getFirst();
  }

  private List<String> coldFiles() {
    return node.disk.files("log").stream().filter(name -> name.endsWith(".cold")).toList();
  }

  private void assertIntact(Shelf shelf) {
    var unread = shelf.verifyBodies();
    node.simulation.runUntil(() -> unread.get() == 0);
  }
}

package com.tidewell.tideq.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.disk.NoSpaceException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The room goes to another program, or to what recovery has set aside. */
class FullDeviceTest {
  private static final StorageSettings SETTINGS = StorageSettings.tiny();

  private final TestNode node = TestNode.started(1);

  @Test
  void smallRecordsAndCheckpointsGoOnAfterAnotherProgramHasTakenEveryByte() {
    node.churn(1, 50_000);
    node.disk.leaveFree(0);

    long writtenBytes = node.storage.stats().writtenBytes();
    while (node.storage.stats().writtenBytes() < writtenBytes + 5 * SETTINGS.ballastBytes()) {
      node.commit(1, "a delete");
      node.simulation.runFor(50);
    }
    node.checkpoint(1);
    assertThat(node.group(1).isExhausted()).isTrue();

    node.disk.freeUp();
    node.simulation.runFor(1_000);
    assertThat(node.group(1).isFull()).isFalse();
    assertThat(node.disk.usedBytes(Ballast.NAME)).isEqualTo(SETTINGS.ballastBytes());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void nothingIsLostToAProgramThatTakesEachByteAsItIsFreed(long seed) {
    var victim = TestNode.started(seed);
    var history = new Shelf.History();
    var shelf = new Shelf(victim.group(1), history);
    int calmSteps = victim.simulation.random().nextInt(1, 60);
    for (int step = 0; step < 200; step++) {
      shelf.add();
      if (step % 3 == 0) shelf.remove(victim.simulation.random());
      for (int millis = 0; millis < 20; millis++) {
        if (step >= calmSteps) victim.disk.leaveFree(0);
        victim.simulation.runFor(1);
      }
    }
    assertThat(history.acknowledged).isLessThan(history.steps.size());

    victim.disk.freeUp();
    victim.checkpoint(1);
    victim.simulation.runUntil(() -> history.acknowledged == history.steps.size());
    victim.cutPowerAndStart();

    assertThat(victim.storage.condition()).isEqualTo(Storage.Condition.SOUND);
    var recovered = new Shelf(victim.group(1), history);
    recovered.verifyRecovered();
    var unread = recovered.verifyBodies();
    victim.simulation.runUntil(() -> unread.get() == 0);
  }

  @Test
  void nodeStartsOnADeviceThatWasFilledWhileItWasDown() {
    node.commit(1, "kept");
    node.process.kill();
    node.disk.leaveFree(0);

    node.start();

    assertThat(node.replay(1)).containsExactly("kept");
    node.commit(1, "a delete");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void nodeStartsAgainAndAgainOnADeviceThatGivesNothingBack(long seed) {
    var victim = TestNode.started(seed);
    var history = new Shelf.History();
    var shelf = new Shelf(victim.group(1), history);
    while (shelf.size() < 150) add(victim, shelf);
    victim.simulation.runFor(2_000);
    victim.disk.withholdRoom();

    for (int start = 0; start < 6; start++) {
      if (start == 5) victim.disk.freeUp();
      victim.cutPowerAndStart();

      assertThat(victim.storage.condition()).isEqualTo(Storage.Condition.SOUND);
      var recovered = new Shelf(victim.group(1), history);
      recovered.verifyRecovered();
      var unread = recovered.verifyBodies();
      victim.simulation.runUntil(() -> unread.get() == 0);
      for (int step = 0; step < 20; step++) {
        recovered.remove(victim.simulation.random());
        victim.await(victim.group(1)::whenSynced);
        victim.simulation.runFor(100);
      }
    }
  }

  @Test
  void butNotIfItCannotSaveThatItsLogIsDamaged() {
    node.commit(1, "first");
    node.commit(1, "second");
    node.commit(1, "third");
    node.process.kill();
    var place = node.disk.find("log", Bytes.utf8("second")).getFirst();
    node.disk.flipBit(place.file(), place.position());
    node.disk.withholdRoom();

    assertThatThrownBy(node::start).isInstanceOf(NoSpaceException.class);

    node.disk.freeUp();
    node.start();
    assertThat(node.storage.condition()).isEqualTo(Storage.Condition.DAMAGED);
  }

  @Test
  void smallRecordIsSyncedBesideAProgramThatTakesEachByteAsItIsFreed() {
    var synced = new AtomicInteger();
    for (int record = 0; record < 500; record++) {
      node.group(1).append(Bytes.utf8("a delete"), Bytes.EMPTY);
      node.group(1).whenSynced(synced::incrementAndGet);
      for (int millis = 0; millis < 20; millis++) {
        node.disk.leaveFree(0);
        node.simulation.runFor(1);
      }
    }

    assertThat(synced).hasValue(500);
  }

  /** As after a fill by root: the node gets nothing of what it frees, and is then started again. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void checkpointsInOwnedRoomOutlastAPowerCutAndReachTheDatabaseLater(long seed) {
    var victim = TestNode.started(seed);
    var random = victim.simulation.random();
    var history = new Shelf.History();
    var shelf = new Shelf(victim.group(1), history);
    while (shelf.size() < 150) add(victim, shelf);
    victim.simulation.runFor(2_000);
    victim.disk.withholdRoom();

    long freedSegments = victim.storage.stats().freedSegments();
    for (int step = random.nextInt(600, 700); step > 0; step--) {
      if (step % 5 == 0) shelf.remove(random);
      victim.commit(2, "a delete");
      victim.simulation.runFor(20);
    }
    assertThat(victim.storage.stats().freedSegments()).isGreaterThan(freedSegments + 5);

    victim.disk.crashAfter(random.nextInt(8), random.nextBoolean());
    victim.group(1).checkpoint(() -> {});
    victim.simulation.runFor(100);
    victim.disk.cancelCrash();
    victim.disk.freeUp();
    for (int start = 0; start < 2; start++) {
      victim.cutPowerAndStart();
      assertThat(victim.storage.condition()).isEqualTo(Storage.Condition.SOUND);
      var recovered = new Shelf(victim.group(1), history);
      recovered.verifyRecovered();
      var unread = recovered.verifyBodies();
      victim.simulation.runUntil(() -> unread.get() == 0);
      recovered.add();
      victim.checkpoint(1);
    }
  }

  @Test
  void logWaitsForAStalledCheckpointBeforeChangedPagesFillTheHeap() {
    node.commit(1, "first");
    node.simulation.runFor(100);
    node.disk.withholdRoom();
    var group = node.group(1);
    var page = TestNode.body("page", (int) SETTINGS.unsavedPageBytes() / 8);
    int pages = 0;
    for (; pages < 100 && group.stalledMillis() == 0; pages++) {
      group.pages(16).put(Bytes.utf8("key " + pages), page);
      group.append(Bytes.utf8("a change"), Bytes.EMPTY);
      node.simulation.runFor(50);
    }

    // One share is spilled, one is being saved, and two have gathered since.
    assertThat(pages).isLessThanOrEqualTo(4 * 8);
    node.disk.freeUp();
    node.await(group::whenSynced);
  }

  @Test
  void pagesThatWereSpilledMeanNothingToADatabaseThatIsMadeAnew() {
    node.commit(1, "first");
    node.simulation.runFor(100);
    node.disk.withholdRoom();
    node.group(1).pages(16).put(Bytes.utf8("key"), Bytes.utf8("value"));
    node.checkpoint(1);
    node.disk.freeUp();
    node.disk.corruptPages(true);

    node.start();

    assertThat(node.storage.condition()).isEqualTo(Storage.Condition.DAMAGED);
    assertThat(node.group(1).pages(16).get(Bytes.utf8("key"))).isNull();
  }

  @Test
  void setAsideLogGoesOnlyWhenAskedAndOnlyAsFarAsItsRoomIsNeeded() {
    var small = TestNode.started(1, SETTINGS.withMaxDiskBytes(4 << 20));
    var old = new Shelf(small.group(1), new Shelf.History());
    while (small.storage.logBytes() < 5 << 19) add(small, old);
    small.disk.corruptPages(true);
    small.start();
    int files = small.disk.files("damaged").size();

    small.storage.discardSetAsideIfShort();
    var refill = new Shelf(small.group(1), new Shelf.History());
    while (!small.group(1).isFull()) add(small, refill);
    assertThat(small.storage.logBytes()).isLessThan(1 << 20);
    assertThat(small.disk.files("damaged")).hasSize(files);

    small.storage.discardSetAsideIfShort();
    small.simulation.runFor(100);
    assertThat(small.group(1).isFull()).isFalse();
    assertThat(small.disk.files("damaged").size()).isBetween(files / 2, files - 1);
  }

  private static void add(TestNode node, Shelf shelf) {
    shelf.add();
    node.simulation.runFor(5);
  }
}

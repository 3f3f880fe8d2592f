package com.tidewell.tideq.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.storage.Storage.Condition;
import java.util.ArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class LogTest {
  private final TestNode node = TestNode.started(1);

  /** A stopping node measures its heap then. */
  @Test
  void aNodesCheckpointEndsOnlyAfterItsGroupsHaveHeardOfIt() {
    var order = new ArrayList<String>();
    node.group(1).pages(16).put(Bytes.EMPTY, Bytes.utf8("a page"));

    node.storage.checkpoint(() -> order.add("node"));
    node.group(1).checkpoint(() -> order.add("group"));
    node.simulation.runUntil(() -> order.size() == 2);

    assertThat(order).containsExactly("group", "node");
  }

  @Test
  void eachGroupReplaysItsOwnSyncedRecordsInOrder() {
    node.commit(1, "a");
    node.commit(-1, "b");
    node.commit(1, "c");

    node.cutPowerAndStart();

    assertThat(node.storage.condition()).isEqualTo(Condition.SOUND);
    assertThat(node.storage.groups()).containsExactly(-1, 1);
    assertThat(node.replay(1)).containsExactly("a", "c");
    assertThat(node.replay(-1)).containsExactly("b");
  }

  @Test
  void recordsThatACheckpointCoversAreNotReplayed() {
    node.commit(1, "a");
    node.checkpoint(1);
    node.commit(1, "b");

    node.cutPowerAndStart();

    assertThat(node.replay(1)).containsExactly("b");
  }

  @Test
  void groupsThatAppendInOneTurnShareOneSync() {
    for (int group = 0; group < 20; group++) node.group(group).append(Bytes.utf8("a"), Bytes.EMPTY);
    node.await(node.group(19)::whenSynced);

    assertThat(node.storage.stats().syncs()).isEqualTo(1);
  }

  @Test
  void waitForOneRecordEndsBeforeLaterOnesAreSynced() {
    node.commit(1, "opens the segment");
    node.disk.setLatency(10_000, 10_000);
    var group = node.group(1);
    var first = group.append(Bytes.utf8("first"), Bytes.EMPTY);
    node.simulation.runFor(12);
    var second = group.append(Bytes.utf8("second"), Bytes.EMPTY);
    group.whenSynced(() -> {});

    node.await(done -> group.whenSynced(first.end(), done));

    assertThat(group.syncedAddress()).isBetween(first.end(), second.address());
  }

  @Test
  void cachedBodyIsReadInPlaceOnlyByItsGroupAndAtItsLength() {
    var at = node.commit(1, "spans chunks", 9_000);
    var body = new Decoder();

    assertThat(node.group(2).readCached(at.address(), at.length(), body)).isFalse();
    assertThat(node.group(1).readCached(at.address(), at.length() - 1, body)).isFalse();
    assertThat(node.group(1).readCached(at.address(), at.length(), body)).isTrue();
    assertThat(body.rest()).isEqualTo(TestNode.body("spans chunks", 9_000));
  }

  @Test
  void smallBatchesOfANewSegmentLandInBlocksThatAreWrittenAlready() {
    var file = TestNode.file(node.commit(1, "a"));
    int used = node.disk.usedBytes(file);

    var last = node.commit(1, "b");

    assertThat(used).isGreaterThan(Addresses.offset(last.end()));
    assertThat(node.disk.usedBytes(file)).isEqualTo(used);
  }

  @Test
  void recordLargerThanASegmentAndTheCacheSurvives() {
    node.commit(1, "before");
    var large = node.commit(1, "large", 100_000);
    node.commit(1, "after");

    node.cutPowerAndStart();

    assertThat(node.replay(1)).containsExactly("before", "large", "after");
    assertThat(node.read(1, large).body()).isEqualTo(TestNode.body("large", 100_000));
  }

  @Test
  void recordThatHasLeftMemoryIsReadFromDisk() {
    var old = node.commit(1, "old");
    node.group(1).retain(old);
    assertThat(node.group(1).readCached(old)).isNotNull();

    node.churn(2, 200_000);

    assertThat(node.group(1).readCached(old)).isNull();
    assertThat(node.read(1, old).body()).isEqualTo(TestNode.body("old", 100));
    assertThat(node.read(2, old)).as("another group's record").isNull();
  }

  @Test
  void oneRecordIsNoBacklogHoweverLargeButTwoAre() {
    var group = node.group(1);
    var body = TestNode.body("large", (int) StorageSettings.tiny().logCacheBytes());
    node.disk.stall(500);

    group.append(Bytes.utf8("first"), body);
    assertThat(group.isBackedUp()).isFalse();
    group.append(Bytes.utf8("second"), body);
    assertThat(group.isBackedUp()).isTrue();

    node.await(group::whenSynced);
    for (int i = 0; i < 10; i++) group.append(Bytes.utf8("bulk"), TestNode.body("bulk", 4000));
    assertThat(group.isBackedUp()).as("a synced one excuses no others").isTrue();
  }

  @Test
  void stalledDiskBacksUpWithoutLosingOrRefusingRecords() {
    var group = node.group(1);
    node.disk.stall(500);
    var first = group.append(Bytes.utf8("first"), Bytes.EMPTY);
    for (int i = 0; i < 40; i++) group.append(Bytes.utf8("bulk"), TestNode.body("bulk", 4000));
    node.simulation.runFor(400);

    assertThat(group.isBackedUp()).isTrue();
    assertThat(group.stalledMillis()).isEqualTo(400);
    assertThat(group.readCached(first).head().asUtf8()).isEqualTo("first");

    node.await(group::whenSynced);
    assertThat(group.isBackedUp()).isFalse();
    assertThat(group.stalledMillis()).isZero();
    node.cutPowerAndStart();
    assertThat(node.replay(1)).hasSize(41);
  }

  @Test
  void groupWithNothingUnsyncedDoesNotWaitForAStalledDisk() {
    node.disk.stall(5_000);
    node.group(1).append(Bytes.utf8("stuck"), Bytes.EMPTY);
    var told = new ArrayList<Integer>();
    node.group(1).whenSynced(() -> told.add(1));
    node.group(2).whenSynced(() -> told.add(2));

    node.simulation.runFor(1);

    assertThat(told).containsExactly(2);
  }

  @Test
  void failedSyncStopsTheNodeAndAcknowledgesNothing() {
    var told = new AtomicBoolean();
    node.disk.failNextSync();
    node.group(1).append(Bytes.utf8("a"), Bytes.EMPTY);
    node.group(1).whenSynced(() -> told.set(true));

    assertThatThrownBy(() -> node.simulation.runFor(100)).hasMessageContaining("fsync");
    assertThat(told).isFalse();
  }

  @Test
  void idleNodeWritesNothing() {
    node.group(1).beforeCheckpoint(() -> node.group(1).pages(0).put(Bytes.EMPTY, Bytes.EMPTY));
    node.churn(1, 500_000);
    node.simulation.runFor(10_000);
    long steps = node.disk.steps();

    node.simulation.runFor(600_000);

    assertThat(node.disk.steps()).isEqualTo(steps);
    var unwrittenSpares = node.disk.files("reserve").stream().filter(f -> f.contains("/log-"));
    assertThat(node.disk.files("log").size() + unwrittenSpares.count()).isLessThanOrEqualTo(3);
  }

  @Test
  void groupThatIsAttachedLateHasLostNothing() {
    node.commit(1, "a");
    node.start();
    node.churn(2, 500_000);
    node.checkpoint(2);

    node.cutPowerAndStart();

    assertThat(node.replay(1)).containsExactly("a");
  }

  @Test
  void newReplicaAfterADropNeverMeetsTheOldOnesData() {
    var key = Bytes.utf8("key");
    node.group(1).pages(16).put(key, key);
    node.group(1).retain(node.commit(1, "retained"));
    node.checkpoint(1);
    node.commit(1, "old");
    node.group(1).drop();
    assertThat(node.storage.groups()).isEmpty();
    assertThat(node.group(1).pages(16).get(key)).isNull();
    node.commit(1, "new");

    node.cutPowerAndStart();

    assertThat(node.replay(1)).containsExactly("new");
    assertThat(node.group(1).pages(16).get(key)).isNull();
    assertThat(node.storage.stats().liveBytes()).isZero();
  }
}

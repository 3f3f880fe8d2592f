package com.tidewell.tideq.cluster.hosting;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three nodes with disks of 8 MB, of which a fifth is the reserve. */
class FullDisksTest {
  private static final long DISK_BYTES = 8 << 20;
  private static final String LARGE = "x".repeat(8_000);

  private TestCluster cluster;

  private void start(long seed, int shards) {
    cluster = new TestCluster(seed, 3, shards);
    cluster.kill(1, 2, 3);
    for (int node = 1; node <= 3; node++) cluster.disk(node).setCapacity(DISK_BYTES);
    cluster.start(1, 2, 3);
    cluster.awaitReady();
  }

  private boolean trySend(Queue queue, String body) {
    var sent = cluster.call(1, queue, cluster.sendOf(body));
    cluster.simulation.runUntil(sent::isDone);
    cluster.simulation.runFor(20);
    if (!sent.isCompletedExceptionally()) return true;
    assertThat(cluster.refusal(sent)).isEqualTo(Refusal.DISK_FULL);
    return false;
  }

  /** Goes on until it has been refused for two seconds. Returns the bytes that were taken. */
  private long flood(Queue queue) {
    long bytes = 0;
    for (int refusals = 0; refusals < 100; refusals++) {
      for (; trySend(queue, LARGE); refusals = 0) bytes += LARGE.length();
    }
    return bytes;
  }

  private Queue fillAndDamageNodeThree() {
    var queue = cluster.create(1, "orders");
    for (long bytes = 0; bytes < DISK_BYTES * 55 / 100; bytes += LARGE.length())
      assertThat(trySend(queue, LARGE)).isTrue();
    cluster.kill(3);
    cluster.disk(3).corruptPages(true);
    return queue;
  }

  private boolean isWhole(int node) {
    var replicas = cluster.node(node).replicas().values();
    return replicas.size() == 3 && replicas.stream().noneMatch(each -> each.status().suspect());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void tenantThatFloodsEveryShardIsRefusedAloneAndCanStillEmptyItsQueues(long seed) {
    start(seed, 3);
    var floods = cluster.queueOnEachShard(1);
    var invoices =
        cluster.on(1, node -> node.directory().create(ACCOUNT + 1, "invoices", SETTINGS));

    assertThat(flood(floods.getFirst())).isGreaterThan(DISK_BYTES * 65 / 100);
    for (var queue : floods) assertThat(flood(queue)).isLessThan(DISK_BYTES / 100);
    for (int i = 0; i < 100; i++) assertThat(trySend(invoices, "invoice " + i)).isTrue();

    var held = cluster.finish(cluster.poll(2, floods.getFirst(), 0)).messages().getFirst();
    var delete = new Call.Delete(List.of(new Receipt(held.sequence(), held.claim())));
    assertThat(cluster.finish(cluster.call(2, floods.getFirst(), delete)).verdicts())
        .containsExactly(Reply.Verdict.OK);
    purge(floods.getFirst());
    cluster.eventually(20_000, () -> trySend(floods.getLast(), LARGE));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void damagedNodeRefillsInThePlaceOfItsOldLogWhileSendsGoOn(long seed) {
    start(seed, 1);
    var queue = fillAndDamageNodeThree();

    cluster.start(3);

    cluster.eventually(
        60_000,
        () -> {
          assertThat(trySend(queue, "meanwhile")).isTrue();
          return isWhole(3);
        });
    assertThat(cluster.disk(3).files("damaged")).as("what was not in the way").isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void backlogThatHasFilledTheDisksPassesThroughItsDeadLetterQueue(int neighbours) {
    start(1, 2);
    var dead = cluster.create(1, "dead");
    var settings =
        SETTINGS.withDeadLetter("dead", new Rules.DeadLetter(dead.parts().getFirst(), 1));
    var jobs = cluster.on(1, node -> node.directory().create(ACCOUNT, "jobs", settings));
    var invoices =
        cluster.on(1, node -> node.directory().create(ACCOUNT + 1, "invoices", SETTINGS));
    long sent = flood(jobs) / LARGE.length();
    for (int i = 0; i < sent; i++) cluster.finish(cluster.poll(1, jobs, 0));
    cluster.simulation.runFor(601_000);
    for (int i = 0; i < neighbours; i++) {
      long account = ACCOUNT + 2 + i;
      var _ = flood(cluster.on(1, node -> node.directory().create(account, "pings", SETTINGS)));
    }
    cluster.simulation.runFor(1_000);

    for (int i = 0; i < sent; i++) cluster.finish(cluster.poll(1, jobs, 0));
    cluster.simulation.runFor(10_000);

    if (neighbours == 1) assertThat(trySend(invoices, "invoice")).isTrue();
    var drained = new ArrayList<String>();
    for (int second = 0; second < 600 && drained.size() < sent; second++) {
      var letters = cluster.finish(cluster.poll(1, dead, 1_000)).messages();
      for (var letter : letters) {
        var receipt = new Receipt(letter.sequence(), letter.claim());
        cluster.finish(cluster.call(1, dead, new Call.Delete(List.of(receipt))));
        drained.add(letter.payload().asUtf8());
      }
    }
    assertThat((long) drained.size()).isEqualTo(sent);
    cluster.eventually(20_000, () -> trySend(jobs, LARGE));
  }

  @Test
  void oldLogIsKeptWhileItHasTheLastGoodCopyOfABody() {
    start(1, 1);
    var victim = Bytes.utf8("the only invoice");
    cluster.send(1, cluster.create(1, "invoices"), "the only invoice");
    fillAndDamageNodeThree();
    cluster.simulation.runFor(40_000);
    for (int node = 1; node <= 2; node++) {
      var disk = cluster.disk(node);
      disk.find("log", victim).forEach(place -> disk.flipBit(place.file(), place.position()));
    }

    cluster.start(3);
    cluster.simulation.runFor(60_000);

    assertThat(cluster.disk(3).find("damaged", victim)).isNotEmpty();
  }

  @Test
  void oldLogIsNotGivenUpOnTheWordOfAnEmptyReplica() {
    cluster = new TestCluster(1, 3, 1);
    var victim = Bytes.utf8("the only invoice");
    var queue = cluster.create(1, "invoices");
    cluster.send(1, queue, "the only invoice");
    for (int i = 0; i < 100; i++) cluster.send(1, queue, LARGE);
    cluster.simulation.runFor(40_000);
    cluster.kill(3);
    cluster.disk(3).corruptPages(true);
    for (int node = 1; node <= 2; node++) {
      var disk = cluster.disk(node);
      disk.find("log", victim).forEach(place -> disk.flipBit(place.file(), place.position()));
    }
    cluster.start(3);
    cluster.eventually(60_000, () -> isWhole(3));

    cluster.wipe(2);
    cluster.starve(2, Groups.stream(0));
    cluster.start(2);
    cluster.simulation.runFor(5_000);
    cluster.disk(3).leaveFree(100_000);
    cluster.simulation.runFor(30_000);

    assertThat(cluster.disk(3).find("damaged", victim)).isNotEmpty();
  }

  @Test
  void oldLogIsKeptWhileItMayBeTheLastCopy() {
    start(1, 1);
    fillAndDamageNodeThree();
    cluster.start(3);
    cluster.starve(3, Groups.stream(0));
    cluster.simulation.runFor(5_000);
    var kept = cluster.disk(3).files("damaged");

    cluster.kill(2);
    cluster.simulation.runFor(5_000);
    cluster.disk(3).leaveFree(100_000);
    cluster.simulation.runFor(30_000);
    assertThat(cluster.disk(3).files("damaged")).isNotEmpty().isEqualTo(kept);

    cluster.start(2);
    cluster.eventually(30_000, () -> cluster.disk(3).files("damaged").size() < kept.size());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void whenAnotherProgramFillsEveryDeviceOnlySendsStop(long seed) {
    start(seed, 2);
    var queue = cluster.create(1, "orders");
    for (int i = 0; i < 50; i++) cluster.send(1, queue, "order " + i);

    for (int node = 1; node <= 3; node++) cluster.disk(node).leaveFree(0);
    cluster.simulation.runFor(3_000);

    assertThat(trySend(queue, "refused")).isFalse();
    assertThat(cluster.drain(2, queue)).hasSize(50);
    purge(queue);
    assertThat(cluster.running()).hasSize(3);

    for (int node = 1; node <= 3; node++) cluster.disk(node).freeUp();
    cluster.simulation.runFor(1_000);
    assertThat(trySend(queue, "resumed")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void nearAFullDiskOnlyTheTenantThatLeftManyMarkersIsRefused(long seed) {
    start(seed, 3);
    var invoices =
        cluster.on(1, node -> node.directory().create(ACCOUNT + 1, "invoices", SETTINGS));
    for (int i = 0; i < 400; i++) assertThat(tryTemporaryQueue()).as("with ample room").isTrue();

    // Simulated pages take no room on the device, so another program takes it in their place.
    for (long freeBytes = DISK_BYTES / 4; tryTemporaryQueue(); freeBytes -= 10_000) {
      assertThat(freeBytes).isPositive();
      for (int node = 1; node <= 3; node++) cluster.disk(node).leaveFree(freeBytes);
    }

    assertThat(trySend(invoices, "invoice")).isTrue();
    cluster.on(1, node -> node.directory().create(ACCOUNT + 1, "refunds", SETTINGS));

    for (int node = 1; node <= 3; node++) cluster.disk(node).freeUp();
    cluster.eventually(5_000, this::tryTemporaryQueue);
  }

  @Test
  @KnownBug("Each deleted queue takes a little disk for ever")
  void queuesThatWereDeletedLongAgoCostTheirTenantNothing() {
    start(1, 3);
    var invoices =
        cluster.on(1, node -> node.directory().create(ACCOUNT + 1, "invoices", SETTINGS));
    for (int i = 0; i < 400; i++) tryTemporaryQueue();
    cluster.simulation.runFor(600_000);

    for (long freeBytes = DISK_BYTES / 4;
        trySend(invoices, "invoice");
        freeBytes -= freeBytes / 8) {
      assertThat(tryTemporaryQueue()).isTrue();
      for (int node = 1; node <= 3; node++) cluster.disk(node).leaveFree(freeBytes);
      cluster.simulation.runFor(2_000);
    }
  }

  /** It is wide, so that few of them leave many markers. */
  private boolean tryTemporaryQueue() {
    var created =
        cluster.begin(2, node -> node.directory().create(ACCOUNT, "reply", SETTINGS.withWidth(16)));
    cluster.simulation.runUntil(created::isDone);
    if (created.isCompletedExceptionally()) {
      assertThat(cluster.refusal(created)).isEqualTo(Refusal.DISK_FULL);
      return false;
    }
    cluster.on(2, node -> node.directory().delete(ACCOUNT, "reply"));
    cluster.simulation.runFor(100);
    return true;
  }

  private void purge(Queue queue) {
    var key = cluster.sendOf("").messages().getFirst().key();
    cluster.finish(cluster.call(2, queue, new Call.Purge(key)));
  }
}

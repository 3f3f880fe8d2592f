package com.tidewell.tideq.cluster;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** What becomes of messages, moves and delays when their shard's loss is accepted. */
class SalvageTest extends LostShardScenario {
  private static final long DISK_BYTES = 8 << 20;

  @Test
  void deadLettersThatWaitedForTheLostShardArriveInTheirSalvagedQueue() {
    link(healthy, lost);
    cluster.kill(4, 5);
    var poison = send(healthy, 5);
    failAll(healthy);

    acceptLoss();
    awaitSalvage();

    awaitVisible(lost, 5);
    assertThat(cluster.drain(2, queue(lost))).isEqualTo(poison);
    assertThat(call(healthy, new Call.Count()).inFlight()).isZero();
  }

  @Test
  void redriveToTheLostShardGoesOnToTheSalvagedQueue() {
    var jobs = send(healthy, 100);
    startRedrive(healthy, lost, 20);
    loseFirstDisk();

    acceptLoss();
    awaitSalvage();

    awaitVisible(lost, 100);
    assertThat(cluster.drain(2, queue(lost))).isEqualTo(jobs);
    cluster.simulation.runFor(2_000);
    var task = call(healthy, new Call.ListRedrives()).tasks().getFirst();
    assertThat(task.status()).isEqualTo(Redrive.Status.COMPLETED);
    assertThat(task.moved()).isEqualTo(100);
  }

  @Test
  void deadLettersFromBeforeTheLossAreRedrivenToTheirSalvagedSource() {
    link(lost, healthy);
    var jobs = send(lost, 5);
    failAll(lost);
    awaitVisible(healthy, 5);
    acceptLoss();
    awaitSalvage();

    startRedrive(healthy, null, 0);

    awaitVisible(lost, 5);
    assertThat(cluster.drain(2, queue(lost))).isEqualTo(jobs);
  }

  @Test
  void delaysEndWhenTheyWouldHaveAlsoAfterARestart() {
    var due = send(lost, 3, 20, " due");
    send(lost, 10, 600, "");
    cluster.simulation.runFor(25_000);
    acceptLoss();
    awaitSalvage();
    assertThat(cluster.drain(2, queue(lost))).isEqualTo(due);

    cluster.simulation.runFor(30_000);
    cluster.kill(1, 4, 5);
    cluster.start(1, 4, 5);
    cluster.awaitReady();

    assertThat(call(lost, new Call.Count()).delayed()).isEqualTo(10);
    cluster.simulation.runFor(560_000);
    assertThat(call(lost, new Call.Count()).delayed()).isZero();
  }

  @Test
  void salvagedDeadLetterIsFoundByItsId() {
    link(healthy, lost);
    var poison = send(healthy, 1);
    failAll(healthy);
    awaitVisible(lost, 1);
    acceptLoss();
    awaitSalvage();

    Message.Origin origin = call(lost, new Call.ListMessages(0, 1)).messages().getFirst().origin();

    assertThat(
            TestCluster.bodies(
                call(lost, new Call.FindDeadLetter(origin.idSubject(), origin.idSequence()))))
        .isEqualTo(poison);
  }

  private List<String> fillDisks() {
    restartWithDisksOf(DISK_BYTES);
    var jobs = new ArrayList<String>();
    for (int refusals = 0; refusals < 50; ) {
      var job = jobs.size() + "x".repeat(8_000);
      if (succeeds(cluster.call(2, queue(lost), cluster.sendOf(job)))) jobs.add(job);
      else refusals++;
      cluster.simulation.runFor(20);
    }
    return jobs;
  }

  private void restartWithDisksOf(long bytes) {
    cluster.kill(1, 4, 5);
    List.of(1, 4, 5).forEach(node -> cluster.disk(node).setCapacity(bytes));
    cluster.start(1, 4, 5);
    cluster.awaitReady();
  }

  @Test
  void queueThatHasFilledItsDisksIsSalvaged() {
    var jobs = fillDisks();

    acceptLoss();
    awaitSalvage();

    assertThat(cluster.drain(2, queue(lost))).hasSizeGreaterThan(600).isEqualTo(jobs);
  }

  @Test
  void queueOnDisksThatAreUnderTheirReserveIsSalvaged() {
    var jobs = fillDisks();
    cluster.simulation.runFor(10_000);
    // With the ballast, this leaves about three quarters of the reserve of 512 KiB.
    restartWithDisksOf(cluster.disk(1).usedBytes() + (320 << 10));

    acceptLoss();
    // There is room for one page at a time, so each of some 30 waits for cleanup.
    cluster.simulation.runFor(180_000);
    awaitSalvage();

    assertThat(cluster.drain(2, queue(lost))).hasSizeGreaterThan(600).isEqualTo(jobs);
  }

  @Test
  @KnownBug("After accept-loss, queues stay closed while a replica has under half of its reserve")
  void queueOnDisksThatAreUnderHalfTheirReserveIsSalvaged() {
    fillDisks();
    cluster.simulation.runFor(10_000);
    restartWithDisksOf(cluster.disk(1).usedBytes() + (128 << 10));

    acceptLoss();
    cluster.simulation.runFor(180_000);

    awaitSalvage();
  }

  @Test
  void secondLossJustAfterTheCopyBringsBackNothingThatItPassedOver() {
    send(lost, 2);
    var last = call(lost, new Call.Receive(2, 600, 0, 7, false)).messages().getLast();
    call(lost, new Call.Delete(List.of(new Receipt(last.sequence(), last.claim()))));
    long old = queue(lost).parts().getFirst().subject();
    cluster.simulation.runFor(100);
    acceptLoss();
    var directory = cluster.node(1).backend(0).directory();
    cluster.simulation.runUntil(() -> directory.queueOf(old) == null);

    acceptLoss();
    awaitSalvage();

    assertThat(cluster.drain(2, queue(lost))).containsExactly(lost + " 0");
  }

  @Test
  void secondLossDuringTheCopyLosesNothingThatTheSurvivorHolds() {
    var jobs = send(lost, 1_600, 0, "x".repeat(20_000));
    long old = queue(lost).parts().getFirst().subject();
    cluster.simulation.runFor(500);
    cluster.disk(1).setLatency(20_000, 20_000);
    acceptLoss();
    var stream = cluster.node(1).shards().getLast().stream();
    cluster.simulation.runUntil(() -> stream.releasedThrough(old) > 0);
    assertThat(cluster.node(1).backend(0).directory().queueOf(old)).isNotNull();

    acceptLoss();
    awaitSalvage();

    assertThat(cluster.drain(2, queue(lost))).isEqualTo(jobs);
  }

  /** Nodes 4 and 5 are rebuilt and go on with the salvage, of which node 1 misses the rest. */
  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void secondLossLosesNothingThatASurvivorWhichMissedTheCopyHolds(
      boolean inBothStores, boolean toItsEnd) {
    var jobs = send(lost, 1_600, 0, "x".repeat(20_000));
    long old = queue(lost).parts().getFirst().subject();
    cluster.simulation.runFor(500);
    acceptLoss();
    letNodeOneMissTheCopy();
    if (inBothStores) cluster.starve(1, Groups.state(SHARD));
    List.of(4, 5).forEach(node -> cluster.disk(node).setLatency(20_000, 20_000));
    cluster.start(1, 2, 3);
    var stream = cluster.node(4).shards().getLast().stream();
    long missedFrom = stream.releasedThrough(old);
    cluster.simulation.runUntil(() -> stream.releasedThrough(old) > missedFrom + 200);
    if (toItsEnd) cluster.simulation.runFor(60_000);
    assertThat(cluster.node(2).backend(0).directory().queueOf(old) == null).isEqualTo(toItsEnd);

    cluster.kill(4, 5);
    cluster.feedAll();
    acceptLoss();
    awaitSalvage();

    assertThat(numbers(cluster.drain(2, queue(lost)))).isEqualTo(numbers(jobs));
    var survivor = cluster.node(1).shards().getLast().stream();
    cluster.eventually(30_000, () -> survivor.releasedThrough(old) == jobs.size());
  }

  private static List<String> numbers(List<String> jobs) {
    return jobs.stream().map(job -> job.replace("x", "")).toList();
  }

  /** The survivor has every entry, so every message must end in just one of the two queues. */
  @ParameterizedTest
  @MethodSource("seeds")
  void lossAmidRedrivesAndDeadLettersKeepsEachMessageOnce(long seed) {
    startCluster(seed);
    var random = cluster.simulation.random();
    var sent = new ArrayList<>(send(lost, 1_500));
    sent.addAll(send(healthy, 300));
    boolean redrivesOut = seed % 2 == 0;
    String failing = redrivesOut ? healthy : lost;
    String dead = redrivesOut ? lost : healthy;
    link(failing, dead);
    loseFirstDisk();
    startRedrive(dead, failing, redrivesOut ? 500 : 100);
    for (int i = random.nextInt(1, 40); i > 0; i--) {
      var _ = cluster.call(2, queue(failing), failingReceive());
      cluster.simulation.runFor(random.nextInt(1, 30));
    }

    acceptLoss();
    for (int cuts = random.nextInt(3); cuts > 0; cuts--) {
      cluster.simulation.runFor(random.nextInt(1, 10_000));
      int leader = cluster.leader(random.nextInt(2));
      cluster.cutPower(leader);
      cluster.start(leader);
    }
    awaitSalvage();

    assertThat(settleAndDrain(failing)).containsExactlyInAnyOrderElementsOf(sent);
  }

  /**
   * Deletions and moves that the survivor missed are undone, so a message may be in both queues.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void survivorThatIsBehindInEitherStoreLeavesNoMoveHangingAndLosesNothingThatItHad(long seed) {
    startCluster(seed);
    var random = cluster.simulation.random();
    var sent = send(lost, 1_500);
    link(lost, healthy);
    startRedrive(lost, healthy, 200);
    cluster.simulation.runFor(random.nextInt(300, 1_000));
    cluster.network.isolate(1);
    cluster.simulation.runFor(3_000);
    cluster.starve(1, seed % 2 == 0 ? Groups.stream(SHARD) : Groups.state(SHARD));
    cluster.network.heal();
    for (int i = random.nextInt(1, 60); i > 0; i--) {
      var _ = cluster.call(2, queue(lost), failingReceive());
      var _ = cluster.call(2, queue(lost), cluster.sendOf("late"));
      cluster.simulation.runFor(random.nextInt(1, 100));
    }

    cluster.kill(4, 5);
    cluster.feedAll();
    acceptLoss();
    awaitSalvage();

    assertThat(settleAndDrain(lost)).containsAll(sent);
  }

  @Test
  void statusCountsTheQueuesThatAreStillClosed() {
    acceptLoss();
    assertThat(cluster.status(2).shards().get(SHARD).closedQueues()).isPositive();

    awaitSalvage();

    cluster.eventually(10_000, () -> cluster.status(2).shards().get(SHARD).closedQueues() == 0);
  }

  /**
   * Ends that queue's dead-lettering, and gives all that the two queues hold once nothing moves.
   */
  private List<String> settleAndDrain(String failing) {
    cluster.on(
        1, node -> node.directory().update(ACCOUNT, failing, old -> old.withDeadLetter("", null)));
    cluster.simulation.runFor(500);
    cluster.eventually(120_000, () -> isAtRest(healthy) && isAtRest(lost));
    var held = new ArrayList<>(cluster.drain(2, queue(healthy)));
    held.addAll(cluster.drain(2, queue(lost)));
    return held;
  }

  private boolean isAtRest(String name) {
    return call(name, new Call.ListRedrives()).tasks().stream()
            .noneMatch(task -> task.status().isActive())
        && call(name, new Call.Count()).inFlight() == 0;
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 8));
  }
}

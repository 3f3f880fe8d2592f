package com.tidewell.tideq.cluster.recovery;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of messages, moves and delays when their shard's loss is accepted. */
class RecoveryTest extends LostShardScenario {
  private static final long DISK_BYTES = 8 << 20;

  @Test
  void deadLettersThatWaitedForTheLostShardArriveOnceItHasRecovered() {
    link(healthy, lost);
    cluster.kill(4, 5);
    var poison = send(healthy, 5);
    failAll(healthy);

    acceptLoss();
    awaitRecovery();

    awaitVisible(lost, 5);
    assertThat(cluster.drain(2, queue(lost))).isEqualTo(poison);
    assertThat(call(healthy, new Call.Count()).inFlight()).isZero();
  }

  /**
   * Node 4 has got the other group back when node 5 loses its disk. Node 1 is behind in this one.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lossOfOneGroupLeavesTheOtherAsItIs(boolean losesStream) {
    int group = losesStream ? Groups.stream(SHARD) : Groups.state(SHARD);
    var early = send(lost, 6);
    starveNodeOne(group);
    var late = send(lost, 3, 0, " late");
    var held = receive(lost, 10, 600);
    for (int i : List.of(0, 2, 6)) delete(lost, held.get(i));
    cluster.simulation.runFor(2_000);
    cluster.wipe(4);
    cluster.starve(4, group);
    cluster.start(4);
    cluster.simulation.runFor(10_000);
    cluster.wipe(5);
    cluster.start(5);
    cluster.simulation.runFor(5_000);
    cluster.feedAll();

    cluster.on(2, node -> node.admin().acceptLoss(SHARD, Set.of()));
    awaitRecovery();
    cluster.eventually(120_000, () -> isRebuilt(4) && isRebuilt(5));

    var shard = cluster.node(4).shards().getLast();
    assertThat(shard.stream().losses() > 0).isEqualTo(losesStream);
    assertThat(shard.state().losses() > 0).isEqualTo(!losesStream);
    var expected = new ArrayList<>(List.of(early.get(1)));
    expected.addAll(early.subList(3, 6));
    if (losesStream) assertThat(call(lost, new Call.Count()).inFlight()).isEqualTo(4);
    else expected.addAll(late.subList(1, 3));
    expected.addAll(send(lost, 5, 0, " after"));
    cluster.simulation.runFor(600_000);
    assertThat(cluster.drain(2, queue(lost))).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void redriveToTheLostShardGoesOnOnceItHasRecovered() {
    var jobs = send(healthy, 100);
    startRedrive(healthy, lost, 20);
    loseFirstDisk();

    acceptLoss();
    awaitRecovery();

    awaitVisible(lost, 100);
    assertThat(cluster.drain(2, queue(lost))).isEqualTo(jobs);
    cluster.simulation.runFor(2_000);
    var task = call(healthy, new Call.ListRedrives()).tasks().getFirst();
    assertThat(task.status()).isEqualTo(Redrive.Status.COMPLETED);
    assertThat(task.moved()).isEqualTo(100);
  }

  @Test
  void deadLettersFromBeforeTheLossAreRedrivenToTheirSource() {
    link(lost, healthy);
    var jobs = send(lost, 5);
    failAll(lost);
    awaitVisible(healthy, 5);
    acceptLoss();
    awaitRecovery();

    startRedrive(healthy, null, 0);

    awaitVisible(lost, 5);
    assertThat(cluster.drain(2, queue(lost))).isEqualTo(jobs);
  }

  /** The state store has finished the numbers that the stream would give out next. */
  @Test
  void leaderThatHasYetToHearOfTheLossFromTheCatalogLosesNoSend() {
    var route = cluster.lookUp(4, lost);
    starveNodeOne(Groups.stream(SHARD));
    send(lost, 10);
    purge(lost);
    cluster.simulation.runFor(1_000);
    cluster.kill(4, 5);
    cluster.feedAll();
    loseBothDisks();
    List.of(4, 5).forEach(node -> cluster.starvePort(node, Ports.CATALOG));
    cluster.on(2, node -> node.admin().acceptLoss(SHARD, Set.of()));
    cluster.kill(2, 3);
    cluster.simulation.runUntil(() -> isRebuilt(4) && isRebuilt(5));
    cluster.kill(1);
    cluster.simulation.runFor(5_000);

    boolean isAcknowledged = succeeds(cluster.call(4, route, cluster.sendOf("job")));

    cluster.feedAll();
    cluster.start(1, 2, 3);
    awaitRecovery();
    assertThat(cluster.drain(2, queue(lost)))
        .isEqualTo(isAcknowledged ? List.of("job") : List.of());
  }

  @Test
  void delaysEndWhenTheyWouldHaveAlsoAfterARestart() {
    var due = send(lost, 3, 20, " due");
    send(lost, 10, 600, "");
    cluster.simulation.runFor(25_000);
    acceptLoss();
    awaitRecovery();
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
  void deadLetterIsStillFoundByItsId() {
    link(healthy, lost);
    var poison = send(healthy, 1);
    failAll(healthy);
    awaitVisible(lost, 1);
    acceptLoss();
    awaitRecovery();

    Message.Origin origin = call(lost, new Call.ListMessages(0, 1)).messages().getFirst().origin();

    assertThat(
            TestCluster.bodies(
                call(lost, new Call.FindDeadLetter(origin.idSubject(), origin.idSequence()))))
        .isEqualTo(poison);
  }

  private List<String> fillDisks() {
    // The shard would move to larger ones.
    List.of(2, 3).forEach(node -> cluster.disk(node).setCapacity(DISK_BYTES));
    restartWithDisksOf(DISK_BYTES);
    var jobs = new ArrayList<String>();
    for (int refusals = 0; refusals < 50; ) {
      assertThat(jobs).as("sends before the disks are full").hasSizeLessThan(5_000);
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
  void queueThatHasFilledItsDisksRecovers() {
    var jobs = fillDisks();

    acceptLoss();
    awaitRecovery();

    assertThat(cluster.drain(2, queue(lost))).hasSizeGreaterThan(600).isEqualTo(jobs);
  }

  @ParameterizedTest
  @ValueSource(ints = {320 << 10, 128 << 10})
  void queueOnDisksThatAreUnderTheirReserveRecovers(int freeBytes) {
    var jobs = fillDisks();
    cluster.simulation.runFor(10_000);
    // With the ballast, that is three quarters of the reserve of 512 KiB, or under half.
    restartWithDisksOf(cluster.disk(1).usedBytes() + freeBytes);

    acceptLoss();
    awaitRecovery();

    assertThat(cluster.drain(2, queue(lost))).hasSizeGreaterThan(600).isEqualTo(jobs);
  }

  @Test
  void queueKeepsItsSubjectIdsLeasesReceiveCountsAndDedupKeys() {
    var parts = queue(lost).parts();
    send(lost, 2);
    var order = cluster.sendOf("order");
    var id = call(lost, order).sequences();
    var held = receive(lost, 1, 600).getFirst();
    var failed = receive(lost, 1, 0).getFirst();
    loseFirstDisk();

    acceptLoss();
    awaitRecovery();
    cluster.eventually(120_000, () -> isRebuilt(4) && isRebuilt(5));

    assertThat(queue(lost).parts()).isEqualTo(parts);
    assertThat(call(lost, order).sequences()).isEqualTo(id);
    var next = receive(lost, 10, 600);
    assertThat(next).map(Message::serial).containsExactly(failed.serial(), id.getFirst());
    assertThat(next).map(Message::receiveCount).containsExactly(2, 1);
    assertThat(delete(lost, held)).isEqualTo(Reply.Verdict.OK);
  }

  @Test
  void receiveAfterALossIsReplayedThoughItsMessagesHaveLeftTheWindow() {
    loseTheOthersAndRecover();
    send(lost, 100);
    var receive = new Call.Receive(10, 600, 0, 7, false);
    var first = TestCluster.bodies(call(lost, receive));
    while (!receive(lost, 10, 600).isEmpty()) {}

    var retry = call(lost, new Call.Receive(10, 600, 0, 7, true));

    assertThat(TestCluster.bodies(retry)).hasSize(10).isEqualTo(first);
  }

  @Test
  void delaysAndDeadLettersThatOnlyTheStreamKnowsOfAreFound() {
    link(healthy, lost);
    starveNodeOne(Groups.state(SHARD));
    send(lost, 10, 600, "");
    var poison = send(healthy, 1);
    failAll(healthy);
    awaitVisible(lost, 1);
    cluster.simulation.runFor(500);

    loseTheOthersAndRecover();

    assertThat(call(lost, new Call.Count()).delayed()).isEqualTo(10);
    var origin = call(lost, new Call.ListMessages(0, 11)).messages().getLast().origin();
    var found = call(lost, new Call.FindDeadLetter(origin.idSubject(), origin.idSequence()));
    assertThat(TestCluster.bodies(found)).isEqualTo(poison);
  }

  @Test
  void queuesThatTheSurvivorNeverSawCreatedOrChangedHaveTheirSettings() {
    starveNodeOne(Groups.stream(SHARD), Groups.state(SHARD));
    link(lost, healthy);
    var created =
        IntStream.range(0, 200)
            .mapToObj(i -> cluster.create(2, "late-" + i))
            .filter(queue -> TestCluster.shardOf(queue) == SHARD)
            .toList();

    loseTheOthersAndRecover();

    assertThat(created).hasSizeGreaterThan(64);
    for (var queue : created) {
      cluster.sendFirstAttempt(2, queue, "job");
      assertThat(cluster.drain(2, queue)).containsExactly("job");
    }
    send(lost, 1);
    failAll(lost);
    awaitVisible(healthy, 1);
  }

  @Test
  void purgeThatOnlyTheStreamKnowsOfHoldsThoughNothingWasReleasedYet() {
    send(lost, 500);
    starveNodeOne(Groups.state(SHARD));
    purge(lost);
    var newer = send(lost, 1, 0, " newer");
    cluster.simulation.runFor(50);

    loseTheOthersAndRecover();

    assertThat(cluster.drain(2, queue(lost))).isEqualTo(newer);
  }

  @Test
  void sendToAQueueThatWasEmptyOnTheSurvivorIsNotTakenForOneThatWasDeleted() {
    starveNodeOne(Groups.stream(SHARD));
    send(lost, 5);
    receive(lost, 5, 600).forEach(held -> delete(lost, held));
    cluster.simulation.runFor(500);
    loseTheOthersAndRecover();

    var jobs = send(lost, 5, 0, " again");

    assertThat(cluster.drain(2, queue(lost))).isEqualTo(jobs);
  }

  @Test
  void statusCountsTheQueuesThatAreStillClosed() {
    acceptLoss();
    // Without the catalog the recovery waits.
    cluster.kill(2, 3);
    cluster.eventually(10_000, () -> cluster.status(1).shards().get(SHARD).closedQueues() == 1);

    cluster.start(2, 3);
    awaitRecovery();

    assertThat(cluster.status(1).shards().get(SHARD).closedQueues()).isZero();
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
    awaitRecovery();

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
    awaitRecovery();

    assertThat(settleAndDrain(lost)).containsAll(sent);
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

package com.tidewell.tideq.queue.view;

import static com.tidewell.tideq.queue.SimulatedShards.FIFO;
import static com.tidewell.tideq.queue.SimulatedShards.STANDARD;
import static com.tidewell.tideq.queue.TestQueue.numbered;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.queue.SimulatedShards;
import com.tidewell.tideq.queue.SimulatedShards.Sizes;
import com.tidewell.tideq.queue.TestQueue;
import com.tidewell.tideq.queue.TestQueue.Tally;
import com.tidewell.tideq.queue.support.ViewCaps;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A greedy tenant grows all that it can in the engine, beside a neighbour that must be served. */
class QueueMemoryTest {
  private static final long LIMIT_BYTES = 128 << 10;
  private static final long AMPLE_BYTES = 1 << 30;
  private static final int HOURS = 43_200;
  private static final Reply REFUSED = new Reply.Refused(Refusal.MEMORY_SHARE_SPENT);

  private SimulatedShards shards;
  private long memoryBytes = LIMIT_BYTES;

  @Test
  void tenantThatHoardsLeasesIsRefusedAndGetsRoomBackByDeleting() {
    start(_ -> LIMIT_BYTES);
    var queue = greedyQueue(0, STANDARD);
    queue.send(numbered("job", 4_000));

    var held = hoard(queue);

    assertThat(held).hasSizeGreaterThan(1_000);
    assertThat(queue.reply(queue.receiveCall(1, 30, 20_000))).isEqualTo(REFUSED);
    assertNeighbourIsServed();
    queue.deleteAll(held.subList(0, 500));
    assertThat(queue.receive(10, 30)).hasSize(10);
    queue.purge();
    assertNothingStaysCharged();
  }

  @Test
  void leasesThatCanNoLongerBeReplayedAreNotCharged() {
    start(_ -> LIMIT_BYTES);
    var abandoned = greedyQueue(0, STANDARD);
    abandoned.send(numbered("job", 1_000));
    abandoned.receiveAll(30);
    shards.simulation.runFor(280_000);
    assertThat(shards.chargedBytes()).isGreaterThan(900L * ReceiveAttempts.ENTRY_BYTES);

    shards.simulation.runFor(35_000);
    assertThat(shards.chargedBytes()).as("on any replica").isLessThan(4_000);

    abandoned.send("moves the log's time on");
    abandoned.receiveOne(30);
    shards.restartAll();
    abandoned.tally();
    shards.simulation.runFor(10_000);
    assertThat(shards.chargedBytes()).as("after a restart").isLessThan(4_000);
  }

  @Test
  void claimsThatFoundNoRoomInTheIndexAreNeverDenied() {
    memoryBytes = AMPLE_BYTES;
    start(_ -> memoryBytes);
    var deep = greedyQueue(0, STANDARD);
    var shallow = greedyQueue(0, STANDARD);
    claimInTens(deep, 600);
    claimInTens(shallow, 300);

    memoryBytes = LIMIT_BYTES;
    shards.restartAll();

    assertThat(IntStream.rangeClosed(1, 600)).allMatch(attempt -> mayHaveClaimed(deep, attempt));
    assertThat(IntStream.rangeClosed(1, 300)).allMatch(attempt -> mayHaveClaimed(shallow, attempt));
    assertThat(mayHaveClaimed(shallow, 301)).isFalse();
  }

  private static void claimInTens(TestQueue queue, int attempts) {
    queue.send(numbered("job", 10 * attempts));
    for (int attempt = 1; attempt <= attempts; attempt++)
      queue.reply(new Call.Receive(10, HOURS, 0, attempt, false));
  }

  private static boolean mayHaveClaimed(TestQueue queue, long attempt) {
    return ((Reply.Found) queue.reply(Call.FindClaim.ofAnyAge(attempt))).has(0);
  }

  @Test
  void shareCoversAllOfATenantsQueuesAndShards() {
    start(_ -> LIMIT_BYTES);
    var held = new ArrayList<Integer>();
    for (int i = 0; i < 12; i++) {
      var queue = greedyQueue(i % 2, i % 3 == 0 ? FIFO : STANDARD);
      queue.sendAll(IntStream.range(0, 300).mapToObj(n -> queue.outgoing("m", 0, n + 1)).toList());
      held.add(hoard(queue).size());
    }

    assertThat(held).startsWith(300).endsWith(1, 1, 1, 1);
    assertNeighbourIsServed();
  }

  @Test
  void tenantPastItsShareStillEmptiesAQueueOneMessageAtATime() {
    start(_ -> LIMIT_BYTES);
    var hoarded = greedyQueue(0, STANDARD);
    hoarded.send(numbered("job", 4_000));
    hoard(hoarded);
    var other = greedyQueue(1, FIFO);
    other.sendToGroup(1, numbered("order", 20));

    assertThat(other.drain()).isEqualTo(numbered("order", 20));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tenantPastItsShareEmptiesAQueueWhoseDeadLettersCannotLeave(boolean fifo) {
    start(_ -> LIMIT_BYTES);
    var rules = fifo ? FIFO : STANDARD;
    var dead = greedyQueue(1, rules);
    var queue = greedyQueue(0, rules);
    queue.deadLetterTo(dead.part, 1);
    queue.sendAll(IntStream.range(0, 50).mapToObj(n -> queue.outgoing("bad", 0, n + 2)).toList());
    assertThat(queue.receiveAll(30)).hasSize(50);
    var hoarded = greedyQueue(0, STANDARD);
    hoarded.send(numbered("job", 6_000));
    shards.simulation.runFor(31_000);
    hoard(hoarded);
    shards.courierIsCut = true;
    queue.reply(queue.receiveCall(1, 30, 0));
    queue.sendToGroup(1, numbered("order", 20));

    for (var body : numbered("order", 20)) {
      var message = queue.receiveOne(30);
      assertThat(message.payload().asUtf8()).isEqualTo(body);
      queue.delete(message);
    }

    assertThat(queue.tally()).as("no more moves, which take memory").isEqualTo(new Tally(49, 1, 0));
    shards.courierIsCut = false;
    for (int i = 0; i < 100; i++) {
      queue.reply(queue.receiveCall(1, 30, 0));
      shards.simulation.runFor(100);
    }
    assertThat(dead.tally()).isEqualTo(new Tally(50, 0, 0));
  }

  @Test
  void receivesThatArriveTogetherAreChargedBeforeTheyCommit() {
    start(_ -> LIMIT_BYTES);
    var queue = greedyQueue(0, STANDARD);
    queue.send(numbered("job", 10_000));
    var replies = new ArrayList<Reply>();

    for (int i = 0; i < 1_000; i++) queue.start(queue.receiveCall(10, HOURS, 0), replies::add);
    shards.simulation.runUntil(() -> replies.size() == 1_000);

    assertThat(replies).contains(REFUSED);
    assertThat(queue.tally().inFlight() * ReceiveAttempts.ENTRY_BYTES).isLessThan(LIMIT_BYTES);
  }

  @Test
  void smallFollowerMakesALargeLeaderRefuse() {
    start(node -> node == 3 ? LIMIT_BYTES : AMPLE_BYTES);
    shards.steer(SimulatedShards.stateGroup(0), 1);
    var queue = greedyQueue(0, STANDARD);
    queue.send(numbered("job", 4_000));

    var held = hoard(queue);
    shards.simulation.runFor(30_000);

    assertThat(queue.reply(queue.receiveCall(1, 30, 0))).isEqualTo(REFUSED);
    assertThat(held.size() * ReceiveAttempts.ENTRY_BYTES).isLessThan((int) LIMIT_BYTES);
    assertNeighbourIsServed();
    queue.deleteAll(held.subList(0, 500));
    shards.simulation.runFor(5_000);
    assertThat(queue.receive(10, 30)).hasSize(10);
  }

  @Test
  void nodesStartOnFarMoreLeasesThanTheirBudgetWouldHaveAllowed() {
    memoryBytes = AMPLE_BYTES;
    start(_ -> memoryBytes);
    var queue = greedyQueue(0, STANDARD);
    queue.send(numbered("job", 20_010));
    var held = new ArrayList<Message>();
    while (held.size() < 20_000) held.addAll(queue.receive(10, HOURS));

    memoryBytes = LIMIT_BYTES;
    shards.restartAll();

    assertThat(queue.tally()).isEqualTo(new Tally(10, 20_000, 0));
    assertThat(shards.chargedBytes()).isLessThan(LIMIT_BYTES + (32 << 10));
    assertThat(queue.reply(queue.receiveCall(1, 30, 0))).isEqualTo(REFUSED);
    queue.deleteAll(held);
    assertThat(queue.drain()).hasSize(10);
    assertNothingStaysCharged();
  }

  @Test
  void longPollsPastTheShareAreRefusedAndANeighboursStillWait() {
    start(_ -> LIMIT_BYTES);
    var queue = greedyQueue(0, STANDARD);
    var neighbour = shards.queue(STANDARD);
    var refused = new ArrayList<Reply>();
    var served = new ArrayList<Reply>();

    for (int i = 0; i < 500; i++) queue.start(queue.receiveCall(1, 30, 20_000), refused::add);
    shards.simulation.runFor(1_000);
    for (int i = 0; i < 3; i++) neighbour.start(neighbour.receiveCall(1, 30, 20_000), served::add);
    shards.simulation.runFor(1_000);

    assertThat(refused).hasSizeBetween(372, 420).containsOnly(REFUSED);
    assertThat(served).isEmpty();
    shards.simulation.runFor(20_000);
    assertThat(served).hasSize(3).containsOnly(new Reply.Messages(List.of()));
    assertNothingStaysCharged();
  }

  @Test
  void delayedSendsPastTheShareAreRefusedButResendsAndPlainSendsGoOn() {
    start(_ -> LIMIT_BYTES);
    var queue = greedyQueue(0, STANDARD);
    var first = new Call.Send(List.of(queue.outgoing("first", 900, 0)));
    var firstReply = queue.reply(first);
    int stored = 1;
    while (true) {
      var batch = IntStream.range(0, 200).mapToObj(n -> queue.outgoing("m", 900 - n, 0)).toList();
      if (queue.reply(new Call.Send(batch)).equals(REFUSED)) break;
      stored += batch.size();
      assertThat(stored).isLessThan(300_000);
    }

    assertThat(queue.reply(first)).isEqualTo(firstReply);
    queue.send("plain");
    assertThat(queue.tally()).isEqualTo(new Tally(1, 0, stored));
    assertNeighbourIsServed();
    shards.simulation.runFor(900_000);
    assertThat(queue.tally()).isEqualTo(new Tally(stored + 1, 0, 0));
    queue.sendDelayed("again", 1);
    queue.purge();
    assertNothingStaysCharged();
  }

  @ParameterizedTest
  @CsvSource({"4, 40000", "160, 150000"})
  void fifoGroupsBehindTheirOwnDelaysTakeLittleMemoryOrTime(int megabytes, int groups) {
    start(_ -> (long) megabytes << 20);
    var queue = greedyQueue(0, FIFO);
    for (int delaySeconds : List.of(900, 0))
      queue.sendAll(
          IntStream.rangeClosed(1, groups)
              .mapToObj(group -> queue.outgoing("m", delaySeconds, group))
              .toList());
    queue.sendToGroup(groups + 1L, List.of("free"));
    long beganMillis = shards.simulation.nowMillis();

    assertThat(TestQueue.bodies(queue.receive(10, 30))).containsExactly("free");

    assertThat(shards.simulation.nowMillis() - beganMillis).isLessThan(1_000);
    assertThat(shards.chargedBytes()).isLessThan(10L * groups);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "4200, 3000"})
  void idleFifoQueuesBehindADelayLeaveTheirTenantItsMemory(int delayed, int pauseMillis) {
    start(_ -> 8L << 20);
    var queues = IntStream.range(0, 48).mapToObj(_ -> greedyQueue(0, FIFO)).toList();
    for (var queue : queues) {
      sendToGroups(queue, 10_000, delayed, 900);
      sendToGroups(queue, 1, 4_200, 0);
    }

    for (var queue : queues) {
      queue.delete(queue.receiveOne(30));
      shards.simulation.runFor(pauseMillis);
    }

    assertThat(shards.chargedBytes()).isLessThan(2 << 20);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 10", "0, 10"})
  void soDoHundredsOfThem(int delayed, int max) {
    start(_ -> 8L << 20);
    var queues = IntStream.range(0, 400).mapToObj(_ -> greedyQueue(0, FIFO)).toList();

    for (var queue : queues) {
      sendToGroups(queue, 10_000, delayed, 900);
      sendToGroups(queue, 1, 140, 0);
      var got = queue.receive(max, 30);
      assertThat(got).hasSize(max);
      queue.deleteAll(got);
    }

    assertThat(shards.chargedBytes()).isLessThan(4 << 20);
  }

  @Test
  void longSearchesOfManyQueuesAtOnceAllEndAndLeaveTheirTenantItsMemory() {
    start(_ -> 1L << 20);
    var queues = IntStream.range(0, 40).mapToObj(_ -> greedyQueue(0, FIFO)).toList();
    for (var queue : queues) {
      sendToGroups(queue, 10_000, 4_200, 900);
      sendToGroups(queue, 1, 200, 0);
    }
    var replies = new ArrayList<Reply>();

    for (var queue : queues) queue.start(queue.receiveCall(1, 30, 0), replies::add);
    shards.simulation.runUntil(() -> replies.size() == queues.size());

    assertThat(replies)
        .allMatch(each -> each instanceof Reply.Messages(var got, _) && got.size() == 1);
    assertThat(shards.chargedBytes()).isLessThan(512 << 10);
  }

  /** With the fewer steps, a round of the search outlasts one attempt at a receive. */
  @ParameterizedTest
  @ValueSource(ints = {8192, 512})
  void receivesAreAnsweredWhileTheDelaysBeforeVeryManyGroupsEnd(int sieveSteps) {
    var caps = new ViewCaps(Long.SIZE, 5, 32, 128, 3 << 17, sieveSteps, 128, 64);
    shards = new SimulatedShards(1, new Sizes(200_000, 8192, _ -> 8L << 20, caps));
    var queue = greedyQueue(0, FIFO);
    // The second of each stays in flight, so that the end of the delay behind it frees nothing.
    for (int group = 1; group <= 400; group++) queue.sendToGroup(group, numbered("held", 2));
    var held = queue.receiveAll(HOURS);
    long dueMillis = shards.simulation.nowMillis() + 300_100;
    for (int group = 1; group <= 400; group++) {
      sendToGroups(queue, group, 1, 300);
      shards.simulation.runFor(40);
    }
    sendToGroups(queue, 401, 200_000, 900);
    sendToGroups(queue, 1, 200_400, 0);
    shards.simulation.runFor(dueMillis - shards.simulation.nowMillis());

    // Each of these deletes is of a group that a delay holds.
    for (int i = 0; i < 400; i++) {
      var delete = new Call.Delete(List.of(TestQueue.receipt(held.get(2 * i))));
      shards.simulation.afterMillis(40L * i, () -> queue.start(delete, _ -> {}));
    }

    assertThat(queue.receive(10, 30)).isEmpty();

    assertThat(shards.simulation.nowMillis() - dueMillis).isLessThan(5_000);
    queue.delete(held.get(1));
    assertThat(queue.drain()).hasSize(2);
  }

  @Test
  void deletesOfOtherGroupsDoNotRestartTheSearchBehindDelays() {
    start(_ -> 4L << 20);
    var queue = greedyQueue(0, FIFO);
    sendToGroups(queue, 1, 40_000, 900);
    sendToGroups(queue, 1, 40_000, 0);
    sendToGroups(queue, 50_000, 10, 0);
    long beganMillis = shards.simulation.nowMillis();
    var free = queue.receive(10, 30);
    long searchMillis = shards.simulation.nowMillis() - beganMillis;
    assertThat(free).hasSize(10);

    for (var message : free) {
      queue.delete(message);
      beganMillis = shards.simulation.nowMillis();
      assertThat(queue.receive(10, 30)).isEmpty();
      assertThat(shards.simulation.nowMillis() - beganMillis).isLessThan(searchMillis / 4);
    }
  }

  @Test
  void deletesFromBehindManyGroupsWhoseDelaysHaveEndedTakeNoMemory() {
    start(_ -> 4L << 20);
    var queue = greedyQueue(0, FIFO);
    sendToGroups(queue, 1, 40_000, 60);
    sendToGroups(queue, 50_000, 10, 0);
    var held = queue.receive(10, HOURS);
    shards.simulation.runFor(70_000);
    assertThat(queue.tally()).isEqualTo(new Tally(40_000, 10, 0));

    queue.deleteAll(held);

    shards.simulation.runFor(1_000);
    assertThat(shards.chargedBytes()).isLessThan(64 << 10);
    assertThat(List.of(queue.receive(10, 30), queue.receive(10, 30)))
        .allMatch(batch -> batch.size() == 10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void moveTaskBehindManyGroupsOfOtherMessagesLeavesItsTenantItsMemory(boolean oneStaysDelayed) {
    start(_ -> 4L << 20);
    var dead = greedyQueue(0, FIFO);
    var jobs = shards.queueOn(1, FIFO);
    if (oneStaysDelayed) sendToGroups(dead, 60_000, 1, 900);

    runATaskBehindEndingDelays(dead, jobs);

    assertThat(shards.chargedBytes()).isLessThan(2 << 20);
    for (int taken = 0; taken < 40_000; taken += 10) {
      var batch = dead.receive(10, 30);
      assertThat(batch).hasSize(10);
      dead.deleteAll(batch);
      if (jobs.tally().visible() == 40) break;
    }
    shards.simulation.runFor(60_000);
    assertThat(dead.newestRedrive().status()).isEqualTo(Redrive.Status.COMPLETED);
    assertThat(jobs.tally()).isEqualTo(new Tally(40, 0, 0));
  }

  @Test
  @KnownBug("A FIFO redrive can wait behind very many groups that were delayed when it began")
  void thatTaskEndsThoughNobodyReceivesThem() {
    start(_ -> 4L << 20);
    var dead = greedyQueue(0, FIFO);

    runATaskBehindEndingDelays(dead, shards.queueOn(1, FIFO));

    assertThat(dead.newestRedrive().status()).isEqualTo(Redrive.Status.COMPLETED);
  }

  private void runATaskBehindEndingDelays(TestQueue dead, TestQueue jobs) {
    sendToGroups(dead, 1, 40_000, 20);
    sendToGroups(dead, 50_000, 40, 0);
    dead.call(new Call.StartTask(7, jobs.part, 1));
    shards.simulation.runFor(90_000);
  }

  private static void sendToGroups(TestQueue queue, int first, int count, int delaySeconds) {
    queue.sendAll(
        IntStream.range(first, first + count)
            .mapToObj(group -> queue.outgoing("m", delaySeconds, group))
            .toList());
  }

  @Test
  void blockedGroupsBacklogCostsBitsAndLoadsOverManyTurns() {
    shards = new SimulatedShards(1, new Sizes(200_000, 100, _ -> LIMIT_BYTES));
    var queue = greedyQueue(0, FIFO);
    queue.sendToGroup(1, List.of("head"));
    var head = queue.receiveOne(HOURS);
    queue.sendAll(
        IntStream.range(0, 20_000).mapToObj(n -> queue.outgoing("m", 0, 1 + n % 2)).toList());
    assertThat(queue.drain()).hasSize(10_000);
    shards.simulation.runFor(400_000);
    assertThat(queue.recordKeys()).containsExactly(1L);
    assertThat(shards.chargedBytes()).isLessThan(16 << 10);

    shards.restartAll();
    shards.simulation.runFor(20);
    long partlyLoadedBytes = shards.chargedBytes();

    assertThat(queue.tally()).isEqualTo(new Tally(10_000, 1, 0));
    assertThat(partlyLoadedBytes).isPositive().isLessThan(shards.chargedBytes());
    queue.delete(head);
    assertThat(queue.drain()).hasSize(10_000);
    assertNothingStaysCharged();
  }

  @Test
  void deletedQueueLeavesMemoryWithinSeconds() {
    start(_ -> LIMIT_BYTES);
    var queue = greedyQueue(0, STANDARD);
    queue.send(numbered("job", 100));
    queue.deleteAll(queue.receiveAll(HOURS).subList(10, 20));

    queue.call(new Call.Drop());
    shards.simulation.runFor(5_000);

    assertThat(queue.recordKeys()).isEmpty();
    assertThat(shards.chargedBytes()).isZero();
  }

  private void start(IntToLongFunction memoryBytesOfNode) {
    shards = new SimulatedShards(1, new Sizes(200_000, 8192, memoryBytesOfNode));
  }

  private TestQueue greedyQueue(int shard, Rules rules) {
    var queue = shards.queueOn(shard, rules);
    shards.accounts.put(queue.part.subject(), 7);
    return queue;
  }

  /** Receives until it is refused, or has all. */
  private static List<Message> hoard(TestQueue queue) {
    var held = new ArrayList<Message>();
    while (true) {
      var reply = queue.reply(queue.receiveCall(10, HOURS, 0));
      if (reply.equals(REFUSED) || !held.addAll(((Reply.Messages) reply).messages())) return held;
    }
  }

  private void assertNeighbourIsServed() {
    var neighbour = shards.queue(STANDARD);
    neighbour.send(numbered("order", 50));
    var batches = IntStream.range(0, 5).mapToObj(_ -> neighbour.receive(10, 30)).toList();
    assertThat(batches).allMatch(batch -> batch.size() == 10);
    batches.forEach(neighbour::deleteAll);
  }

  private void assertNothingStaysCharged() {
    shards.simulation.runFor(10_000);
    assertThat(shards.chargedBytes()).isZero();
  }
}

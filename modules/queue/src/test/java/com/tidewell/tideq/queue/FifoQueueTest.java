package com.tidewell.tideq.queue;

import static com.tidewell.tideq.queue.SimulatedShards.FIFO;
import static com.tidewell.tideq.queue.TestQueue.bodies;
import static com.tidewell.tideq.queue.TestQueue.numbered;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Reply.Verdict;
import com.tidewell.tideq.queue.TestQueue.Tally;
import com.tidewell.tideq.queue.recovery.Discarded;
import com.tidewell.tideq.queue.view.GroupOrder;
import com.tidewell.tideq.simkit.Simulation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FifoQueueTest {
  private final SimulatedShards shards = new SimulatedShards(3);
  private final Simulation simulation = shards.simulation;
  private final TestQueue queue = shards.queue(FIFO);

  /** They are a group's first, one near it, and one beyond what the group remembers. */
  @Test
  void aGroupGoesOnInOrderOnceItsUnreadableMessagesAreDiscarded() {
    var lost = List.of(1L, 5L, 70L);
    var expected = new ArrayList<>(numbered("m", 100));
    queue.sendToGroup(1, expected);
    shards.unreadable.addAll(lost);
    shards.restartAll();
    assertThat(queue.receive(10, 60)).isEmpty();

    var leader = shards.local(shards.leader(0), 0);
    Discarded discarded =
        shards.simulation.await(done ->
            leader.loop().execute(() -> leader.engine().discard(queue.part.subject(), lost, done)));
    shards.simulation.runFor(1_100);

    assertThat(discarded).isEqualTo(new Discarded(3, Discarded.Ending.FINISHED));
    expected.removeAll(List.of("m0", "m4", "m69"));
    var first = queue.receive(10, 60);
    assertThat(bodies(first)).isEqualTo(expected.subList(0, 10));
    queue.deleteAll(first);
    shards.failOver(0);
    assertThat(queue.drain()).isEqualTo(expected.subList(10, 97));
    assertThat(queue.tally()).isEqualTo(Tally.EMPTY);
  }

  @Test
  void groupWaitsWhileAnEarlierMessageIsInFlight() {
    queue.sendToGroup(1, List.of("a1", "a2", "a3"));
    queue.sendToGroup(2, List.of("b1"));
    var first = queue.receive(2, 30);

    assertThat(bodies(first)).containsExactly("a1", "a2");
    assertThat(bodies(queue.receive(10, 30))).containsExactly("b1");
    queue.delete(first.getFirst());
    assertThat(queue.receive(10, 30)).isEmpty();
    var wait = new ArrayList<Reply.Messages>();
    queue.start(queue.receiveCall(10, 30, 20_000), reply -> wait.add((Reply.Messages) reply));
    queue.delete(first.getLast());
    simulation.runUntil(100, () -> !wait.isEmpty());
    assertThat(bodies(wait.getFirst().messages())).containsExactly("a3");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 10, 100})
  void eachWorkerGetsOneGroupOfThoseThatWereSentInTurn(int groups) {
    sendInTurn(groups, 70);

    // A group remembers 32 messages, so later rounds must search for it again.
    for (int round = 0; round < 7; round++) {
      var batches = new ArrayList<List<Message>>();
      for (int group = 1; group <= groups; group++) {
        batches.add(queue.receive(10, 600));
        assertThat(bodies(batches.getLast()))
            .isEqualTo(numbered(group + ":", 70).subList(10 * round, 10 * round + 10));
      }
      batches.forEach(batch -> batch.forEach(queue::delete));
      if (round == 4) shards.failOver(0);
    }
  }

  /** A follower keeps no groups for so few leases, unless they slide out of its window. */
  @ParameterizedTest
  @CsvSource({"1, 0", "2, 0", "3, 0", "1, 70", "2, 70"})
  void newLeaderKnowsTheFewGroupsThatAreBlocked(int blocked, int finishedSince) {
    var heads = new ArrayList<Message>();
    for (int group = 1; group <= blocked; group++) {
      queue.sendToGroup(group, List.of("head"));
      heads.add(queue.receiveOne(600));
    }
    for (int i = 0; i < finishedSince; i++) {
      queue.sendToGroup(100, List.of("other"));
      queue.delete(queue.receiveOne(600));
    }
    for (int group = 1; group <= blocked; group++) queue.sendToGroup(group, List.of("of " + group));

    shards.failOver(0);

    assertThat(queue.receive(1, 600)).isEmpty();
    queue.delete(heads.getLast());
    assertThat(bodies(queue.receive(10, 600))).containsExactly("of " + blocked);
  }

  /** Their claims alone back the small log of a test up, which must hold back only sends. */
  @Test
  void workersThatAskAtOnceAllGetWork() {
    sendInTurn(100, 10);
    var replies = new ArrayList<Reply>();
    for (int i = 0; i < 100; i++) queue.start(queue.receiveCall(10, 30, 0), replies::add);
    simulation.runUntil(5_000, () -> replies.size() == 100);

    assertThat(replies)
        .allSatisfy(reply ->
            assertThat(reply)
                .isInstanceOfSatisfying(
                    Reply.Messages.class, got -> assertThat(got.messages()).hasSize(10)));
  }

  @Test
  void receiveGoesOnToTheNextGroupWhenOneHasNoMore() {
    queue.sendToGroup(1, List.of("a1"));
    queue.sendToGroup(2, List.of("b1", "b2"));
    queue.sendToGroup(1, List.of("a2"));

    assertThat(bodies(queue.receive(3, 30))).containsExactly("a1", "a2", "b1");
  }

  @Test
  void searchForMoreOfAGroupRemembersFewOthers() {
    sendInTurn(5_000, 1);
    assertThat(queue.receive(10, 30)).hasSize(10);

    assertThat(shards.chargedBytes()).isLessThan(500L * GroupOrder.GROUP_BYTES);
  }

  @Test
  void releasedHeadComesAgainWhileItsSuccessorIsInFlight() {
    queue.sendToGroup(1, List.of("1", "2", "3"));
    var first = queue.receive(2, 30);
    queue.changeVisibility(first.getFirst(), 0);

    assertThat(bodies(queue.receive(10, 30))).containsExactly("1");
    queue.changeVisibility(first.getLast(), 0);
    assertThat(queue.receive(10, 30)).isEmpty();
  }

  @Test
  void receiptEndsWithItsTimeout() {
    queue.sendToGroup(1, List.of("1"));
    var message = queue.receiveOne(1);
    simulation.runFor(1100);

    assertThat(queue.delete(message)).isEqualTo(Verdict.LAPSED);
    assertThat(queue.drain()).containsExactly("1");
  }

  @Test
  void deleteIsNotRefusedAsLapsedWhileItsEarlierAttemptCanStillWin() {
    queue.sendToGroup(1, List.of("1"));
    var message = queue.receiveOne(1);
    simulation.runFor(900);
    shards.nodes.ids().forEach(node -> shards.nodes.disk(node).stall(500));
    queue.start(new Call.Delete(List.of(TestQueue.receipt(message))), _ -> {});
    simulation.runFor(200);

    assertThat(queue.delete(message)).isEqualTo(Verdict.OK);
    assertThat(queue.drain()).isEmpty();
  }

  @Test
  void replayDoesNotOvertakeAHeadThatAnotherWorkerHolds() {
    queue.sendToGroup(1, List.of("1", "2"));
    queue.call(new Call.Receive(2, 1, 0, 77, true));
    simulation.runFor(1100);
    queue.receiveOne(30);

    assertThat(queue.call(new Call.Receive(2, 1, 0, 77, true)).messages()).isEmpty();
  }

  @Test
  void shorterDelayDoesNotOvertake() {
    queue.sendAll(List.of(queue.outgoing("1", 10, 1), queue.outgoing("2", 0, 1)));
    assertThat(queue.receive(10, 30)).isEmpty();

    assertThat(bodies(queue.call(queue.receiveCall(10, 30, 20_000)).messages()))
        .containsExactly("1", "2");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 127, 20_000})
  void aDelayHoldsUpItsOwnGroupAlone(int delayedGroups) {
    queue.sendAll(
        IntStream.rangeClosed(1, delayedGroups)
            .mapToObj(i -> queue.outgoing("late", 900, i))
            .toList());
    queue.sendToGroup(1, List.of("behind"));
    queue.sendAll(List.of(queue.outgoing("soon", 20, 30_000), queue.outgoing("next", 0, 30_000)));
    queue.sendToGroup(30_001, numbered("free", 50));

    assertThat(queue.drain()).isEqualTo(numbered("free", 50));
    assertThat(shards.chargedBytes()).isLessThan(1_000L * GroupOrder.GROUP_BYTES);
    simulation.runFor(21_000);
    assertThat(queue.drain()).containsExactly("soon", "next");
    simulation.runFor(900_000);
    // A full batch is promised only for up to 128 groups.
    if (delayedGroups > 128) {
      var first = queue.receiveOne(3_600);
      assertThat(queue.drain()).isEqualTo(Collections.nCopies(delayedGroups - 1, "late"));
      queue.changeVisibility(first, 0);
    }
    assertThat(bodies(queue.receive(2, 30))).containsExactly("late", "behind");
  }

  @Test
  void aGroupIsDeliveredAfterItsRedriveFailedAndTheNodesRestarted() {
    var gone = shards.queueOn(1, FIFO);
    gone.call(new Call.Drop());
    queue.sendToGroup(1, numbered("m", 100));
    queue.call(new Call.StartTask(7, gone.part, 0));
    simulation.runFor(5_000);
    assertThat(queue.recordKeys()).hasSizeGreaterThanOrEqualTo(32);

    shards.restartAll();

    assertThat(queue.drain()).isEqualTo(numbered("m", 100));
  }

  @Test
  void blockedGroupWithADeepBacklogHoldsUpNoOther() {
    queue.sendToGroup(1, numbered("a", 20_000));
    var head = queue.receiveOne(3600);
    queue.sendToGroup(2, numbered("b", 50));

    assertThat(bodies(queue.receive(1, 0))).containsExactly("b0");
    shards.restartAll();
    assertThat(queue.drain()).isEqualTo(numbered("b", 50));
    shards.failOver(0);
    queue.delete(head);
    assertThat(queue.drain()).isEqualTo(numbered("a", 20_000).subList(1, 20_000));
  }

  @Test
  void purgeUnblocksEveryGroup() {
    queue.sendToGroup(1, numbered("old", 100));
    queue.receiveAll(3600);
    queue.purge();
    queue.sendToGroup(1, List.of("new"));

    assertThat(queue.drain()).containsExactly("new");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void eachGroupIsFinishedInOrderByCarelessWorkersThroughFailovers(long seed) {
    var world = new SimulatedShards(seed);
    var jobs = world.queue(FIFO);
    var random = world.simulation.random();
    var sent = new TreeMap<Integer, ArrayDeque<String>>();
    var messages = new ArrayList<Call.Outgoing>();
    for (int i = 0; i < 1500; i++) {
      int group = 1 + random.nextInt(1 + random.nextInt(12));
      sent.computeIfAbsent(group, _ -> new ArrayDeque<>()).add(group + ":" + i);
      messages.add(jobs.outgoing(group + ":" + i, 0, group));
    }
    jobs.sendAll(messages);

    var held = new ArrayList<List<Message>>();
    for (int step = 0; sent.values().stream().anyMatch(group -> !group.isEmpty()); step++) {
      assertThat(step).isLessThan(5000);
      if (random.nextInt(100) == 0) world.failOver(0);
      if (random.nextInt(300) == 0) world.restartAll();
      var batch = jobs.receive(1 + random.nextInt(10), 3600);
      if (!batch.isEmpty()) held.add(batch);
      if (held.isEmpty() || random.nextInt(3) == 0) continue;
      boolean givesUp = false;
      for (var message : held.remove(random.nextInt(held.size()))) {
        givesUp |= random.nextInt(20) == 0;
        var body = message.payload().asUtf8();
        assertThat(givesUp ? jobs.changeVisibility(message, 0) : jobs.delete(message))
            .isIn(Verdict.OK, Verdict.LAPSED);
        if (givesUp) continue;
        assertThat(sent.get(Integer.parseInt(body.substring(0, body.indexOf(':')))).poll())
            .isEqualTo(body);
      }
    }
    assertThat(jobs.tally()).isEqualTo(Tally.EMPTY);
  }

  private void sendInTurn(int groups, int each) {
    var messages = new ArrayList<Call.Outgoing>();
    for (int i = 0; i < each; i++) {
      for (int group = 1; group <= groups; group++)
        messages.add(queue.outgoing(group + ":" + i, 0, group));
    }
    queue.sendAll(messages);
  }

  @Test
  void replayOfALargeReplyHasAllOfItInItsOrder() {
    var large = "x".repeat(1_000_000);
    queue.sendToGroup(1, List.of("small"));
    queue.sendToGroup(2, Collections.nCopies(5, large));
    queue.sendToGroup(1, List.of("last"));
    var call = queue.receiveCall(10, 30, 0);
    var first = queue.call(call).messages().stream().map(TestQueue::receipt).toList();

    var again = queue.call(call.again(0, true)).messages();

    assertThat(again.stream().map(TestQueue::receipt)).hasSize(7).isEqualTo(first);
  }

  @Test
  void redriveWaitsForAGroupWhoseFirstMessageIsInFlight() {
    var destination = shards.queueOn(1, FIFO);
    queue.sendToGroup(1, numbered("m", 5));
    var head = queue.receiveOne(60);
    queue.call(new Call.StartTask(7, destination.part, 0));
    simulation.runFor(30_000);
    assertThat(queue.newestRedrive().status()).isEqualTo(Redrive.Status.RUNNING);

    queue.delete(head);
    simulation.runFor(2_000);

    assertThat(queue.newestRedrive().status()).isEqualTo(Redrive.Status.COMPLETED);
    assertThat(destination.drain()).containsExactly("m1", "m2", "m3", "m4");
  }

  @Test
  void heldUpRedriveSpendsItsCountOnNoNewerMessage() {
    var destination = shards.queueOn(1, FIFO);
    queue.sendToGroup(1, numbered("m", 5));
    var head = queue.receiveOne(60);
    queue.call(new Call.StartTask(7, destination.part, 0));
    queue.sendToGroup(2, numbered("other", 4));
    queue.sendToGroup(1, numbered("later", 2));
    simulation.runFor(10_000);

    queue.delete(head);
    simulation.runFor(2_000);

    assertThat(queue.newestRedrive().status()).isEqualTo(Redrive.Status.COMPLETED);
    assertThat(destination.drain()).containsExactly("m1", "m2", "m3", "m4");
    assertThat(queue.drain()).hasSize(6);
  }
}

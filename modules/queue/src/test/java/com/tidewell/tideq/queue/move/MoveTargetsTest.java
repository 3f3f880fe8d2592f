package com.tidewell.tideq.queue.move;

import static com.tidewell.tideq.queue.SimulatedShards.FIFO;
import static com.tidewell.tideq.queue.SimulatedShards.STANDARD;
import static com.tidewell.tideq.queue.TestQueue.bodies;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Allowance;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Redrive.Status;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.queue.SimulatedShards;
import com.tidewell.tideq.queue.TestQueue;
import com.tidewell.tideq.queue.TestQueue.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves whose target is no queue, is not one yet, or does not answer. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class MoveTargetsTest {
  private final SimulatedShards shards = new SimulatedShards(1);
  private final TestQueue source = shards.queue(STANDARD);

  private static void exhaust(TestQueue queue, List<String> bodies) {
    queue.send(bodies);
    queue.receive(bodies.size(), 0);
  }

  MoveTargetsTest(boolean failsAmidABatch) {
    shards.silentShardsAnswerChecks = failsAmidABatch;
  }

  @Test
  void messageThatOneTargetSentBackStaysWhileItsRulePointsNowhere() {
    var deleted = shards.queueOn(1, STANDARD);
    deleted.call(new Call.Drop());
    source.deadLetterTo(deleted.part, 1);
    exhaust(source, List.of("poison"));
    source.receiveOne(0);

    source.deadLetterTo(Part.NOWHERE, 1);

    assertThat(source.drain()).containsExactly("poison");
  }

  @Test
  void receiptOutlastsAMoveThatComesBack() {
    var deleted = shards.queueOn(1, STANDARD);
    deleted.call(new Call.Drop());
    source.deadLetterTo(deleted.part, 1);
    source.send("slow");
    var held = source.receiveOne(0);
    source.send("other");

    assertThat(bodies(source.receive(1, 30))).containsExactly("other");
    shards.simulation.runFor(2_000);
    shards.failOver(0);

    assertThat(source.delete(held)).isEqualTo(Reply.Verdict.OK);
    assertThat(source.tally()).isEqualTo(new Tally(0, 1, 0));
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aReceiptIsJudgedOnlyOnceItsMessagesMoveHasEnded(boolean deletes, boolean comesBack) {
    var dead = shards.queueOn(1, STANDARD);
    if (comesBack) dead.call(new Call.Drop());
    source.deadLetterTo(dead.part, 1);
    source.send("slow");
    var held = source.receiveOne(0);
    source.send("other");
    var other = source.receiveOne(30);
    assertThat(source.ownTally().inFlight()).as("the move is under way").isEqualTo(2);

    var receipts = List.of(TestQueue.receipt(held), TestQueue.receipt(other));
    var changes = receipts.stream().map(receipt -> new Call.Change(receipt, 60)).toList();
    var reply =
        source.call(deletes ? new Call.Delete(receipts) : new Call.ChangeVisibility(changes));

    assertThat(reply.verdicts())
        .containsExactly(
            comesBack ? Reply.Verdict.OK : Reply.Verdict.STALE_RECEIPT, Reply.Verdict.OK);
  }

  @Test
  void moveToNowhereComesBack() {
    source.send("poison");

    source.call(new Call.StartTask(7, Part.NOWHERE, 0));

    shards.simulation.runFor(2_000);
    assertThat(source.drain()).containsExactly("poison");
  }

  @Test
  void deadLetterWaitsForItsQueueToBeConfiguredAndIsThenFoundByItsId() {
    var dead = new TestQueue(shards, new Part(1, shards.freshNumber()));
    source.deadLetterTo(dead.part, 1);
    exhaust(source, List.of("poison"));
    source.receive(1, 30);

    dead.configure(STANDARD);
    shards.simulation.runFor(2_000);

    var found = dead.call(new Call.FindDeadLetter(source.part.subject(), 1));
    assertThat(bodies(found.messages())).containsExactly("poison");
  }

  @Test
  void deadLettersForASilentShardTakeNoMemoryFromOthers() {
    var away = shards.queueOn(1, STANDARD);
    shards.silentShards.add(1);
    var waiting = Stream.generate(() -> shards.queue(STANDARD)).limit(12).toList();
    for (var queue : waiting) {
      queue.deadLetterTo(away.part, 1);
      exhaust(queue, List.of("x".repeat(1 << 20)));
    }
    shards.coldReadMillis = 1;
    shards.restartAll();
    waiting.forEach(queue -> queue.start(queue.receiveCall(10, 30, 0), _ -> {}));
    shards.simulation.runFor(10_000);

    shards.mostColdReads = 0;
    shards.simulation.runFor(20_000);
    assertThat(shards.mostColdReads).as("bodies read for a shard that does not answer").isZero();

    shards.silentShards.clear();
    shards.simulation.runFor(10_000);
    assertThat(away.tally().visible()).isEqualTo(12);
  }

  @Test
  void redriveCountsNoMessageThatCameBack() {
    var dead = shards.queueOn(1, STANDARD);
    var sources = List.of(source, shards.queueOn(1, STANDARD));
    for (var queue : sources) {
      queue.deadLetterTo(dead.part, 1);
      exhaust(queue, List.of("poison"));
      queue.receive(1, 30);
    }
    source.call(new Call.Drop());
    sources.getLast().call(new Call.Drop());
    // The two answers come far apart, so the first ends the task.
    shards.silentShards.add(1);
    dead.call(new Call.StartTask(7, null, 0));
    shards.simulation.runFor(500);
    shards.silentShards.clear();
    shards.simulation.runFor(5_000);

    assertThat(dead.newestRedrive())
        .extracting(Redrive::status, Redrive::moved)
        .containsExactly(Status.FAILED_DESTINATION_GONE, 0L);
    assertThat(dead.tally()).isEqualTo(new Tally(2, 0, 0));
  }

  @Test
  void redriveGoesOnToOneSourceWhileAnothersShardIsDown() {
    var dead = shards.queue(STANDARD);
    for (var queue : List.of(shards.queueOn(1, STANDARD), source)) {
      queue.deadLetterTo(dead.part, 1);
      exhaust(queue, List.of("poison"));
      queue.receive(1, 30);
    }
    shards.silentShards.add(1);

    dead.call(new Call.StartTask(7, null, 1));
    shards.simulation.runFor(20_000);

    assertThat(source.tally().visible()).isEqualTo(1);
  }

  @Test
  void messagesThatATaskHasPassedOverStayVisibleAndMoveOnceTheirShardIsBack() {
    var away = shards.queueOn(1, STANDARD);
    var dead = deadLettersInTurns(STANDARD, away, source, 30);
    shards.silentShards.add(1);

    dead.call(new Call.StartTask(7, null, 100));
    shards.simulation.runFor(20_000);

    assertThat(source.tally().visible()).isEqualTo(300);
    assertThatAllButABatchUnderWayAreVisible(dead);
    assertThat(dead.newestRedrive().status()).isEqualTo(Status.RUNNING);

    shards.restartAll();
    shards.simulation.runFor(20_000);
    assertThatAllButABatchUnderWayAreVisible(dead);
    shards.silentShards.clear();
    shards.simulation.runFor(20_000);

    assertThat(away.drain()).hasSize(300).doesNotHaveDuplicates();
    assertThat(source.drain()).hasSize(300).doesNotHaveDuplicates();
    assertThat(dead.newestRedrive())
        .extracting(Redrive::status, Redrive::moved)
        .containsExactly(Status.COMPLETED, 600L);
  }

  private void assertThatAllButABatchUnderWayAreVisible(TestQueue dead) {
    if (shards.silentShardsAnswerChecks) {
      assertThat(dead.ownTally()).isEqualTo(new Tally(290, 10, 0));
      shards.courierIsCut = true;
      assertThat(dead.reply(new Call.Count())).isEqualTo(new Reply.Refused(Refusal.UNAVAILABLE));
      shards.courierIsCut = false;
    } else {
      assertThat(dead.tally()).isEqualTo(new Tally(300, 0, 0));
    }
  }

  @Test
  void taskDoesNotEndWhileItsLastMovesWaitForASilentShard() {
    var dead = deadLettersInTurns(STANDARD, shards.queueOn(1, STANDARD), source, 1);
    shards.silentShards.add(1);

    dead.call(new Call.StartTask(7, null, 100));
    shards.simulation.runFor(20_000);

    assertThat(dead.newestRedrive())
        .extracting(Redrive::status, Redrive::moved)
        .containsExactly(Status.RUNNING, 10L);
  }

  @Test
  void fifoRedriveGoesOnToOneSourceWhileAnothersShardIsDown() {
    var near = shards.queue(FIFO);
    var dead = deadLettersInTurns(FIFO, shards.queueOn(1, FIFO), near, 1);
    shards.silentShards.add(1);

    dead.call(new Call.StartTask(7, null, 100));
    shards.simulation.runFor(20_000);

    assertThat(near.tally().visible()).isEqualTo(10);
  }

  @Test
  void messagesThatWereInFlightAsATaskWentByMoveWhileAnotherSourcesShardIsDown() {
    var dead = deadLettersInTurns(STANDARD, shards.queueOn(1, STANDARD), source, 2);
    shards.silentShards.add(1);
    dead.call(new Call.StartTask(7, null, 100));
    shards.simulation.runFor(200);

    // The first ten wait for the silent shard, so these are the other source's.
    assertThat(dead.receive(10, 20)).hasSize(10);
    shards.simulation.runFor(60_000);

    assertThat(source.tally().visible()).as("returned to the sound source").isEqualTo(20);
  }

  @ParameterizedTest
  @ValueSource(ints = {3_300, 3_700, 4_100, 4_500, 20_000})
  void fifoRedriveKeepsEachSourcesOrderWheneverTheSilentShardReturns(int silentMillis) {
    var away = shards.queueOn(1, FIFO);
    var near = shards.queue(FIFO);
    var dead = deadLettersInTurns(FIFO, away, near, 10);
    shards.silentShards.add(1);

    dead.call(new Call.StartTask(7, null, 100));
    shards.simulation.runFor(silentMillis);
    shards.silentShards.clear();
    shards.simulation.runFor(20_000);

    assertThat(away.drain()).isEqualTo(TestQueue.numbered("job ", 100));
    assertThat(near.drain()).isEqualTo(TestQueue.numbered("job ", 100));
    assertThat(dead.newestRedrive().status()).isEqualTo(Status.COMPLETED);
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, false", "true, true"})
  void purgeEndsATaskThatWaitsForASilentShard(boolean fifo, boolean namesItsDestination) {
    var rules = fifo ? FIFO : STANDARD;
    var away = shards.queueOn(1, rules);
    var dead = deadLettersInTurns(rules, away, shards.queue(rules), 2);
    shards.silentShards.add(1);
    dead.call(new Call.StartTask(7, namesItsDestination ? away.part : null, 100));
    shards.simulation.runFor(20_000);
    assertThat(dead.newestRedrive().status()).isEqualTo(Status.RUNNING);

    dead.purge();
    shards.simulation.runFor(20_000);

    assertThat(dead.newestRedrive().status()).isEqualTo(Status.COMPLETED);
  }

  @Test
  void fifoSourceThatIsCreatedAgainAmidATaskGetsWhatWasPassedOverFirst() {
    var deleted = shards.queueOn(1, FIFO);
    var near = shards.queue(FIFO);
    var dead = deadLettersInTurns(FIFO, deleted, near, 3);
    deleted.call(new Call.Drop());
    shards.silentShards.add(1);
    dead.call(new Call.StartTask(7, null, 1));
    for (int i = 0; i < 60 && near.tally().visible() == 0; i++) shards.simulation.runFor(1_000);
    assertThat(near.tally().visible()).isBetween(1L, 9L);

    var again = shards.queue(FIFO);
    shards.successors.put(deleted.part, again.part);
    shards.simulation.runFor(100_000);
    shards.silentShards.clear();
    shards.simulation.runFor(60_000);
    // A batch that the deleted queue sends back fails the first task.
    dead.call(new Call.StartTask(8, null, 0));
    shards.simulation.runFor(10_000);

    assertThat(again.drain()).isEqualTo(TestQueue.numbered("job ", 30));
  }

  @Test
  void fifoSourceThatOnceLivedOnASilentShardDoesNotWaitForIt() {
    var deleted = shards.queueOn(1, FIFO);
    var dead = deadLettersInTurns(FIFO, shards.queueOn(1, FIFO), deleted, 3);
    deleted.call(new Call.Drop());
    var again = shards.queue(FIFO);
    shards.successors.put(deleted.part, again.part);
    shards.silentShards.add(1);

    dead.call(new Call.StartTask(7, null, 1));
    shards.simulation.runFor(100_000);

    assertThat(again.drain()).isEqualTo(TestQueue.numbered("job ", 30));
  }

  @Test
  void movesToAFifoSourcesFormerQueueHoldUpNoOtherSource() {
    var deleted = shards.queueOn(1, FIFO);
    var near = shards.queue(FIFO);
    var dead = deadLettersInTurns(FIFO, deleted, near, 3);
    deleted.call(new Call.Drop());
    shards.silentShards.add(1);
    dead.call(new Call.StartTask(7, null, 1));
    shards.simulation.runFor(5_000);

    shards.successors.put(deleted.part, shards.queue(FIFO).part);
    shards.simulation.runFor(100_000);

    assertThat(near.drain()).isEqualTo(TestQueue.numbered("job ", 30));
  }

  @Test
  void cancellationWaitsOnlyForAShardThatMayHaveTakenABatch() {
    var dead = deadLettersInTurns(STANDARD, shards.queueOn(1, STANDARD), source, 1);
    shards.silentShards.add(1);
    dead.call(new Call.StartTask(7, null, 100));
    shards.simulation.runFor(1_000);

    dead.call(new Call.CancelRedrive(7));
    shards.simulation.runFor(60_000);

    assertThat(dead.newestRedrive().status())
        .isEqualTo(shards.silentShardsAnswerChecks ? Status.CANCELLING : Status.CANCELLED);
    shards.silentShards.clear();
    shards.simulation.runFor(10_000);
    assertThat(dead.newestRedrive().status()).isEqualTo(Status.CANCELLED);
    assertThat(dead.tally().visible() + dead.newestRedrive().moved()).isEqualTo(20);
  }

  @Test
  void taskToOneDestinationWaitsForItsShardAndThenMovesAll() {
    var away = shards.queueOn(1, STANDARD);
    var dead = deadLettersInTurns(STANDARD, away, source, 1);
    shards.silentShards.add(1);
    dead.call(new Call.StartTask(7, away.part, 100));
    shards.simulation.runFor(20_000);
    assertThat(dead.newestRedrive().status()).isEqualTo(Status.RUNNING);

    shards.silentShards.clear();
    shards.simulation.runFor(10_000);
    assertThat(dead.newestRedrive().status()).isEqualTo(Status.COMPLETED);
    assertThat(away.drain()).hasSize(20);
  }

  @Test
  void redriveCountsNoMessageThatWasPurgedWhileItWaitedForASilentShard() {
    var away = shards.queueOn(1, STANDARD);
    var dead = deadLettersInTurns(STANDARD, away, source, 1);
    shards.silentShards.add(1);
    dead.call(new Call.StartTask(7, null, 100));
    shards.simulation.runFor(20_000);

    dead.purge();
    shards.simulation.runFor(20_000);
    shards.silentShards.clear();
    shards.simulation.runFor(20_000);

    long arrived = away.tally().visible() + source.tally().visible();
    assertThat(dead.newestRedrive())
        .extracting(Redrive::status, Redrive::moved)
        .containsExactly(Status.COMPLETED, arrived);
  }

  /** Gives a queue that has ten dead letters of each source for every turn. */
  private TestQueue deadLettersInTurns(Rules rules, TestQueue first, TestQueue second, int turns) {
    var dead = shards.queue(rules);
    for (var queue : List.of(first, second)) queue.deadLetterTo(dead.part, 1);
    for (int turn = 0; turn < turns; turn++) {
      for (var queue : List.of(first, second)) {
        exhaust(
            queue, IntStream.range(turn * 10, turn * 10 + 10).mapToObj(i -> "job " + i).toList());
        queue.receive(10, 30);
        shards.simulation.runFor(200);
      }
    }
    return dead;
  }

  @Test
  void hurriedReceiveDoesNotStayForItsMove() {
    source.deadLetterTo(shards.queueOn(1, STANDARD).part, 1);
    exhaust(source, List.of("poison"));
    shards.silentShards.add(1);
    var replies = new ArrayList<Reply>();

    source.start(new Call.Receive(1, 30, 0, 77, false, Allowance.ANY, true, 1), replies::add);
    shards.simulation.runFor(100);

    assertThat(replies).containsExactly(new Reply.Messages(List.of()));
  }

  @Test
  void fullTargetIsOfferedOneMessageAtATimeAndGetsAllOnceItHasRoom() {
    var dead = shards.queueOn(1, STANDARD);
    source.deadLetterTo(dead.part, 1);
    exhaust(source, IntStream.range(0, 10).mapToObj(i -> "poison " + i).toList());
    shards.fullShards.add(1);
    source.receive(10, 30);
    shards.simulation.runFor(2_000);

    shards.refusedMoves = 0;
    shards.simulation.runFor(10_000);
    assertThat(shards.refusedMoves).isBetween(1, 11);

    shards.fullShards.clear();
    shards.simulation.runFor(2_000);
    assertThat(dead.tally().visible()).isEqualTo(10);
  }

  @Test
  void batchThatItsTargetCanNeverTakeIsHalved() {
    var dead = shards.queueOn(1, STANDARD);
    source.deadLetterTo(dead.part, 1);
    exhaust(source, TestQueue.numbered("poison ", 10));
    shards.largestBatch = 3;

    source.receive(10, 30);
    shards.simulation.runFor(10_000);

    assertThat(dead.drain()).isEqualTo(TestQueue.numbered("poison ", 10));
  }
}

package com.tidewell.tideq.queue.task;

import static com.tidewell.tideq.queue.SimulatedShards.FIFO;
import static com.tidewell.tideq.queue.SimulatedShards.STANDARD;
import static com.tidewell.tideq.queue.TestQueue.numbered;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Redrive.Start;
import com.tidewell.tideq.api.Redrive.Status;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Reply.Started;
import com.tidewell.tideq.api.Reply.Started.Decision;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.api.retry.TaskRequest;
import com.tidewell.tideq.queue.SimulatedShards;
import com.tidewell.tideq.queue.TestQueue;
import com.tidewell.tideq.queue.retry.TaskRequests;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which messages a redrive may take. */
class RedriveScopeTest {
  private final SimulatedShards shards = new SimulatedShards(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newerMessagesDoNotStandInForThoseThatWereDeleted(boolean fifo) {
    var dead = shards.queueOn(0, fifo ? FIFO : STANDARD);
    var jobs = shards.queueOn(1, dead.rules);
    long group = fifo ? 1 : 0;
    dead.sendToGroup(group, numbered("old", 10));
    dead.call(new Call.StartTask(7, jobs.part, 1));
    shards.simulation.runFor(500);

    dead.drain();
    dead.sendToGroup(group, numbered("new", 3));
    shards.simulation.runFor(10_000);

    assertThat(dead.newestRedrive().status()).isEqualTo(Status.COMPLETED);
    assertThat(dead.drain()).isEqualTo(numbered("new", 3));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatWasHiddenAtTheStartStaysAndTheRestMoves(boolean fifo) {
    var dead = shards.queueOn(0, fifo ? FIFO : STANDARD);
    var jobs = shards.queueOn(1, dead.rules);
    dead.sendAll(List.of(dead.outgoing("delayed", 2, fifo ? 1 : 0)));
    dead.sendToGroup(fifo ? 2 : 0, numbered("held", 3));
    dead.receive(3, 2);
    dead.sendToGroup(fifo ? 3 : 0, numbered("visible", 12));
    dead.call(new Call.StartTask(7, jobs.part, 1));
    shards.simulation.runFor(4_500);
    assertThat(dead.receive(10, 0)).hasSizeGreaterThan(4);
    shards.failOver(0);
    shards.simulation.runFor(20_000);

    assertThat(dead.newestRedrive().status()).isEqualTo(Status.COMPLETED);
    assertThat(jobs.drain()).isEqualTo(numbered("visible", 12));
    assertThat(dead.drain()).containsExactly("delayed", "held0", "held1", "held2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void allThatWasInFlightStaysThoughItIsReceivedAgain(boolean inALaterPart) {
    var dead = shards.queueOn(0, STANDARD);
    var first = inALaterPart ? shards.queueOn(1, STANDARD) : dead;
    var jobs = shards.queueOn(1, STANDARD);
    dead.send(numbered("held", 300));
    var held = dead.receiveAll(600);
    dead.send(numbered("free", 20));
    first.send(numbered("free", 20));
    var others = inALaterPart ? List.of(dead.call(new Call.Measure())) : List.<Reply.Extent>of();
    first.call(new Call.StartTask(new TaskRequest(7), jobs.part, "", 1, others, true));

    dead.call(
        new Call.ChangeVisibility(
            held.stream().map(each -> new Call.Change(TestQueue.receipt(each), 0)).toList()));
    for (int round = 0; round < 2; round++) {
      dead.receiveAll(600).forEach(message -> dead.changeVisibility(message, 0));
      shards.restartAll();
    }
    shards.simulation.runFor(400_000);

    assertThat(first.newestRedrive().status()).isEqualTo(Status.COMPLETED);
    assertThat(dead.drain()).isEqualTo(numbered("held", 300));
  }

  @Test
  void whatWasVisibleMovesThoughItsLapsedLeaseIsRenewedForAWhile() {
    var dead = shards.queueOn(0, STANDARD);
    var jobs = shards.queueOn(1, STANDARD);
    dead.send(numbered("m", 10));
    var last = dead.receiveAll(1).getLast();
    shards.simulation.runFor(2_000);
    dead.call(new Call.StartTask(7, jobs.part, 1));

    dead.changeVisibility(last, 1);
    shards.simulation.runFor(20_000);

    assertThat(jobs.drain()).isEqualTo(numbered("m", 10));
  }

  @Test
  void deadLettersThatWereOnTheirWayStayWhenTheyComeBack() {
    var dead = shards.queueOn(0, STANDARD);
    var jobs = shards.queueOn(0, STANDARD);
    var last = shards.queueOn(1, STANDARD);
    dead.deadLetterTo(last.part, 1);
    dead.send(numbered("letter", 200));
    dead.receiveAll(600).forEach(message -> dead.changeVisibility(message, 0));
    shards.silentShards.add(1);
    dead.receiveAll(600);
    dead.send(numbered("free", 30));
    dead.call(new Call.StartTask(7, jobs.part, 1));

    last.call(new Call.Drop());
    shards.silentShards.clear();
    shards.simulation.runFor(300_000);

    assertThat(jobs.drain()).isEqualTo(numbered("free", 30));
  }

  @Test
  void whatWasHiddenBehindTheLastVisibleMessageOfItsFifoGroupStays() {
    var dead = shards.queueOn(0, FIFO);
    var jobs = shards.queueOn(1, FIFO);
    dead.sendToGroup(1, List.of("ahead", "visible", "behind"));
    var held = dead.receiveAll(2);
    dead.changeVisibility(held.get(1), 0);
    dead.sendAll(List.of(dead.outgoing("delayed", 1, 1)));

    dead.call(new Call.StartTask(7, jobs.part, 0));
    shards.simulation.runFor(10_000);

    assertThat(jobs.drain()).containsExactly("ahead", "visible");
    assertThat(dead.drain()).containsExactly("behind", "delayed");
  }

  @Test
  void aTaskOutwaitsAWorkerThatHoldsItsMessagesForAMomentButNotOneThatKeepsThem() {
    var dead = shards.queueOn(0, STANDARD);
    var jobs = shards.queueOn(1, STANDARD);
    dead.send(numbered("m", 10));
    dead.call(new Call.StartTask(7, jobs.part, 2));

    var held = dead.receiveAll(600);
    shards.simulation.runFor(2_000);
    held.subList(0, held.size() - 1).forEach(message -> dead.changeVisibility(message, 0));
    shards.simulation.runFor(15_000);

    assertThat(dead.newestRedrive().status()).isEqualTo(Status.COMPLETED);
    assertThat(jobs.drain()).isEqualTo(numbered("m", 9));
  }

  @Test
  void aFifoTaskOutwaitsAWorkerAfterALongWaitForItsGroup() {
    var dead = shards.queueOn(0, FIFO);
    var jobs = shards.queueOn(1, FIFO);
    dead.sendToGroup(1, List.of("head"));
    var head = dead.receiveOne(600);
    dead.sendToGroup(1, numbered("own", 10));
    dead.call(new Call.StartTask(7, jobs.part, 0));
    shards.simulation.runFor(6_300);

    dead.delete(head);
    holdTenForAMoment(dead);

    assertThat(jobs.drain()).isEqualTo(numbered("own", 10));
  }

  @Test
  void aFifoTaskOutwaitsAWorkerThoughWhatItTookAlongHasFilledItsCount() {
    var dead = shards.queueOn(0, FIFO);
    var jobs = shards.queueOn(1, FIFO);
    dead.sendToGroup(1, numbered("head", 10));
    var heads = dead.receive(10, 600);
    dead.sendToGroup(2, List.of("gate"));
    var gate = dead.receiveOne(600);
    dead.sendToGroup(1, List.of("tail"));
    dead.sendToGroup(2, numbered("own", 10));
    dead.call(new Call.StartTask(7, jobs.part, 0));
    heads.forEach(message -> dead.changeVisibility(message, 0));
    shards.simulation.runFor(2_300);
    assertThat(jobs.drain()).hasSize(11);

    dead.delete(gate);
    holdTenForAMoment(dead);

    assertThat(jobs.drain()).isEqualTo(numbered("own", 10));
  }

  private void holdTenForAMoment(TestQueue queue) {
    var held = queue.receive(10, 600);
    assertThat(held).hasSize(10);
    shards.simulation.runFor(2_000);
    held.forEach(message -> queue.changeVisibility(message, 0));
    shards.simulation.runFor(10_000);
  }

  @Test
  void whatIsLookedAtBetweenTwoInFlightMovesAllTheSame() {
    var dead = shards.queueOn(0, STANDARD);
    var jobs = shards.queueOn(1, STANDARD);
    dead.send(numbered("m", 12));
    dead.receiveAll(600).subList(1, 11).forEach(message -> dead.changeVisibility(message, 0));
    dead.call(new Call.StartTask(7, jobs.part, 1));
    shards.simulation.runFor(500);

    dead.receive(10, 0);
    shards.simulation.runFor(20_000);

    assertThat(jobs.drain()).isEqualTo(numbered("m", 12).subList(1, 11));
  }

  @Test
  void aLongHiddenRunOfAFifoGroupMovesOnlyAheadOfOneThatWasVisible() {
    var dead = shards.queueOn(0, FIFO);
    var jobs = shards.queueOn(1, FIFO);
    for (long group : List.of(1L, 2L))
      dead.sendAll(
          numbered(group + ":", 100).stream().map(body -> dead.outgoing(body, 2, group)).toList());
    dead.sendToGroup(2, List.of("2:100"));

    dead.call(new Call.StartTask(7, jobs.part, 0));
    shards.simulation.runFor(20_000);

    assertThat(dead.newestRedrive().status()).isEqualTo(Status.COMPLETED);
    assertThat(jobs.drain()).isEqualTo(numbered("2:", 101));
  }

  @Test
  void aFifoGroupWhoseHeadWasInFlightMovesWholeAndInOrder() {
    var dead = shards.queueOn(0, FIFO);
    var jobs = shards.queueOn(1, FIFO);
    dead.sendToGroup(1, numbered("m", 50));
    dead.receive(3, 2);

    dead.call(new Call.StartTask(7, jobs.part, 0));
    shards.simulation.runFor(10_000);

    assertThat(dead.newestRedrive().status()).isEqualTo(Status.COMPLETED);
    assertThat(jobs.drain()).isEqualTo(numbered("m", 50));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 99})
  void aRetriedStartTakesNoNewerMessageAfterManyOtherTasks(long doubtfulCall) {
    var dead = shards.queueOn(0, STANDARD);
    var jobs = shards.queueOn(1, STANDARD);
    runNarrowTask(dead, jobs, 1, doubtfulCall);
    for (long id = 2; id <= 30; id++) runNarrowTask(dead, jobs, id, 0);
    dead.send(numbered("new", 3));

    runNarrowTask(dead, jobs, doubtfulCall == 0 ? 1 : 31, doubtfulCall);

    assertThat(dead.drain()).isEqualTo(numbered("new", 3));
  }

  @Test
  void aRetriedStartUnderADoubtfulIdTakesNoNewerMessageAfterAStepOfTheClocks() {
    var dead = shards.queueOn(0, STANDARD);
    var jobs = shards.queueOn(1, STANDARD);
    runNarrowTask(dead, jobs, 1, 99);
    dead.send(numbered("new", 3));
    shards.nodes.ids().forEach(node -> shards.nodes.process(node).jumpWallClock(400_000));

    runNarrowTask(dead, jobs, 2, 99);

    assertThat(dead.drain()).isEqualTo(numbered("new", 3));
  }

  @Test
  void aRetriedStartUnderADoubtfulIdGetsTheEarlierTaskIfNothingIsLeftToMove() {
    var dead = shards.queueOn(0, STANDARD);
    var jobs = shards.queueOn(1, STANDARD);
    dead.send("old");
    runNarrowTask(dead, jobs, 1, 99);

    assertThat(start(dead, jobs, 2, 99)).isEqualTo(new Started(Decision.STARTED, 1));
    assertThat(dead.call(new Call.ListRedrives()).tasks()).hasSize(1);
  }

  @Test
  void aStartThatMayNotBeginFindsOnlyItsOwnTask() {
    var dead = shards.queueOn(0, STANDARD);
    dead.call(new Call.StartTask(1, null, 0));

    var answers =
        Stream.of(1, 2)
            .map(id ->
                dead.call(new Call.StartTask(new TaskRequest(id), null, "", 0, List.of(), false)));

    assertThat(answers)
        .map(Started::decision)
        .containsExactly(Decision.STARTED, Decision.MAY_BE_RETRY);
  }

  @Test
  void aFloodOfTasksIsRefusedAndNoneIsForgottenWhileARetryCanCome() {
    var dead = shards.queueOn(0, STANDARD);
    var jobs = shards.queueOn(1, STANDARD);
    for (long id = 1; id <= TaskRequests.MOST; id++)
      assertThat(start(dead, jobs, id, 0).decision()).isEqualTo(Decision.STARTED);
    dead.send("new");
    shards.simulation.runFor(1_800_000);

    assertThat(start(dead, jobs, -1, 0).decision()).isEqualTo(Decision.TOO_MANY);
    assertThat(start(dead, jobs, 1, 0).decision()).isEqualTo(Decision.STARTED);
    shards.simulation.runFor(315_000);
    assertThat(dead.tally().visible()).isOne();

    runNarrowTask(dead, jobs, -1, 0);
    assertThat(jobs.drain()).containsExactly("new");
    assertThat(dead.call(new Call.ListRedrives()).tasks()).hasSize(10);
  }

  /** It is signed by the nodes' clock. */
  private Started start(TestQueue dead, TestQueue jobs, long id, long doubtfulCall) {
    long signedSeconds = shards.local(1, 0).loop().wallMillis() / 1000;
    var request = new TaskRequest(id, doubtfulCall, signedSeconds);
    return dead.call(new Call.StartTask(request, jobs.part, "jobs", 0, List.of(), true));
  }

  private void runNarrowTask(TestQueue dead, TestQueue jobs, long id, long doubtfulCall) {
    var _ = start(dead, jobs, id, doubtfulCall);
    shards.simulation.runFor(1_000);
  }

  @Test
  void aDeadLetterThatWaitsForAnotherShardHoldsUpNoTask() {
    var retry = shards.queueOn(0, STANDARD);
    var jobs = shards.queueOn(0, STANDARD);
    retry.deadLetterTo(shards.queueOn(1, STANDARD).part, 1);
    shards.silentShards.add(1);
    retry.send("poison");
    var _ = retry.receiveOne(0);
    assertThat(retry.receive(1, 0)).isEmpty();
    retry.send(numbered("job", 20));

    retry.call(new Call.StartTask(7, jobs.part, 0));
    shards.simulation.runFor(3_000);

    assertThat(jobs.tally().visible()).isEqualTo(20);
    assertThat(retry.newestRedrive().status()).isEqualTo(Status.COMPLETED);
  }

  @Test
  void aTaskDoesNotEndShortWhileADeadLetterMayComeBack() {
    var retry = shards.queueOn(0, STANDARD);
    var jobs = shards.queueOn(0, STANDARD);
    var parked = shards.queueOn(1, STANDARD);
    retry.deadLetterTo(parked.part, 1);
    parked.call(new Call.Drop());
    shards.silentShards.add(1);
    retry.send(numbered("job", 3));
    assertThat(retry.receive(3, 0)).hasSize(3);
    retry.call(new Call.StartTask(7, jobs.part, 1));
    shards.simulation.runFor(300);
    assertThat(retry.receive(3, 0)).isEmpty();
    shards.simulation.runFor(5_000);

    shards.silentShards.clear();
    shards.simulation.runFor(30_000);

    assertThat(jobs.tally().visible()).isEqualTo(3);
    assertThat(retry.newestRedrive().status()).isEqualTo(Status.COMPLETED);
  }

  @Test
  void aLegacyPartWithASmallShareOfTheRateDoesNotSleepOnOnceItIsEmpty() {
    var dead = shards.queueOn(0, STANDARD);
    var jobs = shards.queueOn(1, STANDARD);
    dead.send(numbered("old", 2));
    dead.call(new Call.StartRedrive(7, jobs.part, 1, 1_000, Start.UNKNOWN));
    shards.simulation.runFor(3_000);
    assertThat(jobs.tally().visible()).isOne();

    dead.purge();
    shards.simulation.runFor(3_000);

    assertThat(dead.newestRedrive().status()).isEqualTo(Status.COMPLETED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 1_250, 1_500, 1_750})
  void nothingMovesOnceAShorterRetentionHasExpiredIt(int runMillis) {
    var dead = shards.queueOn(0, STANDARD);
    var jobs = shards.queueOn(1, STANDARD);
    dead.send(numbered("old", 3_000));
    shards.simulation.runFor(65_000);
    dead.call(new Call.StartTask(7, jobs.part, 0));
    shards.simulation.runFor(runMillis);

    dead.configure(new Rules(false, 60, STANDARD.maxInFlight(), null));
    long moved = dead.newestRedrive().moved();
    shards.simulation.runFor(4_000);

    assertThat(jobs.tally().visible()).isPositive().isEqualTo(moved);
    assertThat(dead.newestRedrive().status()).isEqualTo(Status.COMPLETED);
  }
}

package com.tidewell.tideq.queue;

import static com.tidewell.tideq.queue.SimulatedShards.STANDARD;
import static com.tidewell.tideq.queue.TestQueue.bodies;
import static com.tidewell.tideq.queue.TestQueue.numbered;
import static com.tidewell.tideq.queue.TestQueue.receipt;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Reply.Verdict;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.queue.TestQueue.Tally;
import com.tidewell.tideq.simkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StandardQueueTest {
  private static final Reply STALE = new Reply.Refused(Refusal.STALE_ROUTE);

  private final SimulatedShards shards = new SimulatedShards(1);
  private final Simulation simulation = shards.simulation;
  private final TestQueue queue = shards.queue(STANDARD);

  /** To replay the replaced claim would give the message a second valid receipt. */
  @Test
  void withATimeoutOfZeroARetryIsNotGivenAClaimThatAnotherReceiveHasReplaced() {
    var queue = shards.queue(SimulatedShards.STANDARD);
    queue.send("a", "b");
    var lost = queue.call(new Call.Receive(1, 0, 0, 77, false)).messages().getFirst();
    var taken = queue.receiveOne(600);
    assertThat(taken.sequence()).isEqualTo(lost.sequence());

    var retried = queue.call(new Call.Receive(1, 0, 0, 77, true)).messages();

    assertThat(bodies(retried)).containsExactly("b");
    assertThat(queue.delete(lost)).isEqualTo(Verdict.STALE_RECEIPT);
    assertThat(queue.delete(taken)).isEqualTo(Verdict.OK);
  }

  @Test
  void messageGoesFromVisibleThroughInFlightToGone() {
    queue.send("invoice");
    assertThat(queue.tally()).isEqualTo(new Tally(1, 0, 0));

    var message = queue.receiveOne(30);
    assertThat(message.payload().asUtf8()).isEqualTo("invoice");
    assertThat(message.receiveCount()).isEqualTo(1);
    assertThat(queue.tally()).isEqualTo(new Tally(0, 1, 0));
    assertThat(queue.receive(1, 30)).isEmpty();

    assertThat(queue.delete(message)).isEqualTo(Verdict.OK);
    assertThat(queue.tally()).isEqualTo(Tally.EMPTY);
    assertThat(queue.call(new Call.Get(message.sequence())).messages()).isEmpty();
  }

  @Test
  void resendAfterDeleteAndFailoverBringsNothingBack() {
    var send = new Call.Send(List.of(queue.outgoing("invoice", 0, 0)));
    var original = queue.call(send);
    queue.drain();
    shards.failOver(0);

    assertThat(queue.call(send)).isEqualTo(original);
    assertThat(queue.tally()).isEqualTo(Tally.EMPTY);
  }

  @Test
  void nextClaimVoidsTheReceiptForGood() {
    queue.send("job");
    var first = queue.receiveOne(1);
    simulation.runFor(1100);
    assertThat(queue.tally()).isEqualTo(new Tally(1, 0, 0));
    var second = queue.receiveOne(30);

    assertThat(second.receiveCount()).isEqualTo(2);
    assertThat(second.firstReceiveWallMillis()).isEqualTo(first.firstReceiveWallMillis());
    assertThat(queue.changeVisibility(first, 5)).isEqualTo(Verdict.STALE_RECEIPT);
    assertThat(queue.delete(second)).isEqualTo(Verdict.OK);
    assertThat(queue.delete(second)).isEqualTo(Verdict.OK);
    assertThat(queue.delete(first)).isEqualTo(Verdict.STALE_RECEIPT);
    assertThat(queue.changeVisibility(second, 5)).isEqualTo(Verdict.ALREADY_DELETED);
  }

  @Test
  void receiptOutlivesItsTimeoutUntilSomeoneElseReceives() {
    queue.send("slow job");
    var message = queue.receiveOne(1);
    simulation.runFor(5000);

    assertThat(queue.changeVisibility(message, 30)).isEqualTo(Verdict.OK);
    assertThat(queue.tally()).isEqualTo(new Tally(0, 1, 0));
    assertThat(queue.changeVisibility(message, 43_200)).isEqualTo(Verdict.PAST_LIMIT);
    assertThat(queue.changeVisibility(message, 0)).isEqualTo(Verdict.OK);
    assertThat(queue.delete(message)).isEqualTo(Verdict.OK);
    assertThat(queue.receive(1, 30)).isEmpty();
  }

  @Test
  void replayedReceiveGetsTheSameReceiptsFromTheNextLeader() {
    queue.send("a", "b", "c");
    var lost = queue.call(new Call.Receive(2, 30, 0, 77, false)).messages();
    shards.failOver(0);
    simulation.runFor(20_000);

    assertThat(queue.call(new Call.Receive(2, 30, 0, 77, true)).messages()).isEqualTo(lost);
    simulation.runFor(20_000);
    assertThat(queue.tally()).isEqualTo(new Tally(1, 2, 0));
  }

  @Test
  void waitingReceiveIsWokenBySendLapseAndDelay() {
    var wait = new ArrayList<Reply>();
    queue.start(queue.receiveCall(1, 2, 20_000), wait::add);
    simulation.runFor(5000);
    assertThat(wait).isEmpty();
    queue.send("now");
    simulation.runUntil(100, () -> !wait.isEmpty());

    long startMillis = simulation.nowMillis();
    queue.sendDelayed("later", 5);
    assertThat(bodies(queue.call(queue.receiveCall(1, 60, 20_000)).messages()))
        .containsExactly("now");
    assertThat(simulation.nowMillis() - startMillis).isBetween(1900L, 2100L);
    assertThat(bodies(queue.call(queue.receiveCall(1, 60, 20_000)).messages()))
        .containsExactly("later");
    assertThat(simulation.nowMillis() - startMillis).isBetween(4990L, 5100L);
    assertThat(queue.call(queue.receiveCall(1, 60, 20_000)).messages()).isEmpty();
    assertThat(simulation.nowMillis() - startMillis).isBetween(24_990L, 25_200L);
  }

  @Test
  void cancelledReceiveTakesNothing() {
    var replies = new ArrayList<Reply>();
    var call = queue.receiveCall(1, 30, 20_000);
    shards.attempt(shards.leader(0), queue.part, queue.version, call, replies::add).run();
    queue.send("job");
    simulation.runFor(25_000);

    assertThat(replies).isEmpty();
    assertThat(queue.tally()).isEqualTo(new Tally(1, 0, 0));
  }

  @Test
  void delaysAndLeasesAreKeptThroughAFullRestart() {
    queue.send("leased", "deleted");
    var leased = queue.receiveOne(600);
    queue.delete(queue.receiveOne(30));
    queue.sendDelayed("in 100 s", 100);
    queue.sendDelayed("in 10 s", 10);
    queue.send("at once");
    shards.restartAll();

    assertThat(queue.tally()).isEqualTo(new Tally(1, 1, 2));
    assertThat(queue.list())
        .extracting(Reply.Listed::state)
        .containsExactly(
            Message.State.IN_FLIGHT,
            Message.State.DELAYED,
            Message.State.DELAYED,
            Message.State.VISIBLE);
    assertThat(queue.list())
        .as("the tens of seconds for which each is still hidden")
        .extracting(listed -> Math.ceilDiv(listed.hiddenMillis(), 10_000))
        .containsExactly(60L, 10L, 1L, 0L);
    assertThat(queue.drain()).containsExactly("at once");
    simulation.runFor(11_000);
    assertThat(queue.drain()).containsExactly("in 10 s");
    simulation.runFor(90_000);
    assertThat(queue.drain()).containsExactly("in 100 s");
    assertThat(queue.delete(leased)).isEqualTo(Verdict.OK);
  }

  @Test
  void leadersOnDifferentNodesServeAsOne() {
    shards.steer(SimulatedShards.streamGroup(0), 1);
    shards.steer(SimulatedShards.stateGroup(0), 2);
    queue.send(numbered("m", 50));

    assertThat(queue.tally()).isEqualTo(new Tally(50, 0, 0));
    assertThat(queue.drain()).isEqualTo(numbered("m", 50));
  }

  @Test
  void cutOffLeaderGivesNoAnswerOfItsOwn() {
    queue.send("job");
    var message = queue.receiveOne(30);
    queue.delete(message);
    int old = shards.leader(0);
    shards.nodes.isolate(old);
    var replies = new ArrayList<Reply>();
    var calls =
        List.<Call<?>>of(
            new Call.Count(),
            new Call.Get(1),
            new Call.ListMessages(0, 10),
            new Call.Check(),
            queue.receiveCall(1, 30, 0),
            queue.receiveCall(1, 30, 20_000),
            new Call.Delete(List.of(receipt(message))),
            new Call.Delete(List.of(new Receipt(1, 999))));
    for (var call : calls) shards.attempt(old, queue.part, queue.version, call, replies::add);
    simulation.runFor(15_000);

    assertThat(replies).hasSameSizeAs(calls).hasOnlyElementsOfType(Reply.Retry.class);
  }

  @Test
  void newVersionTurnsAwayTheOldRouteEvenWhileItWaits() {
    var wait = new ArrayList<Reply>();
    queue.start(queue.receiveCall(1, 30, 20_000), wait::add);
    simulation.runFor(100);
    queue.configure(STANDARD);
    simulation.runUntil(100, () -> !wait.isEmpty());
    assertThat(wait).containsExactly(STALE);

    queue.version--;
    queue.call(new Call.Configure(new Rules(false, 60, 0, null)));
    assertThat(queue.reply(new Call.Send(List.of(queue.outgoing("late", 0, 0))))).isEqualTo(STALE);
    assertThat(queue.reply(new Call.Count())).isEqualTo(STALE);
    queue.version++;
    queue.send("job");
    assertThat(queue.drain()).containsExactly("job");
  }

  @Test
  void droppedAndUnknownQueuesRefuseEverything() {
    queue.send("job");
    var message = queue.receiveOne(30);
    queue.call(new Call.Drop());
    queue.call(new Call.Drop());
    shards.restartAll();

    assertThat(queue.reply(new Call.Configure(STANDARD))).isEqualTo(STALE);

    assertThat(queue.reply(new Call.Delete(List.of(receipt(message))))).isEqualTo(STALE);
    assertThat(queue.reply(new Call.Send(List.of(queue.outgoing("late", 0, 0))))).isEqualTo(STALE);
    assertThat(new TestQueue(shards, new Part(0, 404)).reply(new Call.Count())).isEqualTo(STALE);
  }

  @Test
  void quotaOfMessagesInFlightRefusesShortPolls() {
    queue.configure(new Rules(false, 600, 2, null));
    queue.send("a", "b", "c");
    var held = queue.receive(10, 30);

    assertThat(held).hasSize(2);
    assertThat(queue.reply(queue.receiveCall(1, 30, 0)))
        .isEqualTo(new Reply.Refused(Refusal.TOO_MANY_IN_FLIGHT));
    queue.delete(held.getFirst());
    assertThat(bodies(queue.receive(10, 30))).containsExactly("c");
  }

  @Test
  void tooManyWaitingReceivesAreRefusedAndSendsGoOn() {
    var small = new SimulatedShards(1, new SimulatedShards.Sizes(2, 8192, _ -> 1 << 20));
    var crowded = small.queue(STANDARD);
    var replies = new ArrayList<Reply>();
    for (int i = 0; i < 4; i++) crowded.start(crowded.receiveCall(1, 30, 20_000), replies::add);
    small.simulation.runFor(100);
    assertThat(replies).containsExactly(new Reply.Refused(Refusal.OVERLOADED));

    crowded.send("a", "b", "c", "d");
    small.simulation.runFor(100);
    assertThat(replies).hasSize(4);
    assertThat(crowded.drain()).containsExactly("d");
  }

  @Test
  void theFirstWaitingReceiveOfEachQueueLeavesItsShardsTableFree() {
    var small = new SimulatedShards(1, new SimulatedShards.Sizes(2, 8192, _ -> 1 << 20));
    var replies = new ArrayList<Reply>();
    for (int i = 0; i < 10; i++) {
      small.queue(STANDARD).start(Call.Receive.watch(20_000), replies::add);
      small.simulation.runFor(100);
    }
    var neighbour = small.queue(STANDARD);
    neighbour.send("job");

    assertThat(replies).isEmpty();
    assertThat(neighbour.drain()).containsExactly("job");
  }

  @Test
  void wildSequenceNumbersFindNothing() {
    queue.send("job");
    for (long sequence : new long[] {Long.MIN_VALUE, -1, 0, 2, Long.MAX_VALUE}) {
      assertThat(queue.call(new Call.Get(sequence)).messages()).isEmpty();
      assertThat(queue.call(new Call.Delete(List.of(new Receipt(sequence, 1)))).verdicts())
          .containsExactly(Verdict.FORGOTTEN);
      assertThat(queue.call(new Call.ListMessages(sequence, 10)).messages())
          .hasSize(sequence < 1 ? 1 : 0);
    }
  }
}

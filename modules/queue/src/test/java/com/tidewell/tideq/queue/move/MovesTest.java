package com.tidewell.tideq.queue.move;

import static com.tidewell.tideq.queue.SimulatedShards.FIFO;
import static com.tidewell.tideq.queue.SimulatedShards.STANDARD;
import static com.tidewell.tideq.queue.TestQueue.bodies;
import static com.tidewell.tideq.queue.TestQueue.numbered;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Redrive.Status;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Reply.Verdict;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.queue.SimulatedShards;
import com.tidewell.tideq.queue.TestQueue;
import com.tidewell.tideq.queue.TestQueue.Tally;
import com.tidewell.tideq.queue.store.Profile;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.simkit.SimNetwork.Weather;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Dead letters and redrives, between a queue on one shard and its dead-letter queue on another. */
class MovesTest {
  private SimulatedShards shards;
  private TestQueue source;
  private TestQueue dead;

  private void createQueues(long seed, Rules rules, int maxReceiveCount) {
    shards = new SimulatedShards(seed);
    dead = shards.queueOn(1, rules);
    source = anotherSource(rules, maxReceiveCount);
  }

  private TestQueue anotherSource(Rules rules, int maxReceiveCount) {
    var deadLetter = new Rules.DeadLetter(dead.part, maxReceiveCount);
    return shards.queue(
        new Rules(rules.fifo(), rules.retentionSeconds(), rules.maxInFlight(), deadLetter));
  }

  /** Sends messages and has each use up its one delivery. The next receive moves them. */
  private void exhaust(TestQueue queue, List<String> bodies) {
    queue.send(bodies);
    queue.receiveAll(10);
    shards.simulation.runFor(10_100);
  }

  private void deadLetter(TestQueue queue, List<String> bodies) {
    exhaust(queue, bodies);
    while (!queue.tally().equals(Tally.EMPTY)) queue.receive(10, 30);
  }

  private Redrive awaitRedrive() {
    for (int seconds = 0; seconds < 120; seconds++) {
      var task = dead.call(new Call.ListRedrives()).tasks().getFirst();
      if (!task.status().isActive()) return task;
      shards.simulation.runFor(1000);
    }
    throw new AssertionError("the redrive does not end");
  }

  @Test
  void deadLetterKeepsItsIdAndItsReceiveCount() {
    createQueues(1, STANDARD, 2);
    source.send("poison");
    var first = source.receiveOne(0);
    var second = source.receiveOne(0);
    var origin = new Message.Origin(source.part.subject(), first.sequence(), source.part);

    assertThat(source.receive(1, 0)).isEmpty();
    assertThat(source.delete(second)).isEqualTo(Verdict.STALE_RECEIPT);
    assertThat(source.tally()).isEqualTo(Tally.EMPTY);
    assertThat(dead.list())
        .containsExactly(
            new Reply.Listed(1, Message.State.VISIBLE, 0, 2, "poison".length(), origin));
    var letter = dead.receiveOne(30);
    assertThat(letter.payload().asUtf8()).isEqualTo("poison");
    assertThat(letter.receiveCount()).isEqualTo(3);
    assertThat(letter.firstReceiveWallMillis()).isEqualTo(first.firstReceiveWallMillis());
    assertThat(letter.origin()).isEqualTo(origin);
  }

  @Test
  void eachDeadLetterIsFoundByItsIdUntilItIsDeleted() {
    createQueues(1, STANDARD, 1);
    deadLetter(source, numbered("m", 300));
    dead.delete(dead.receiveOne(30));

    for (int sequence = 1; sequence <= 301; sequence++) {
      var found = dead.call(new Call.FindDeadLetter(source.part.subject(), sequence)).messages();
      boolean live = sequence > 1 && sequence <= 300;
      assertThat(bodies(found)).isEqualTo(live ? List.of("m" + (sequence - 1)) : List.of());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void eachMessageArrivesOnceThroughPowerCuts(long seed) {
    createQueues(seed, STANDARD, 1);
    exhaust(source, numbered("m", 400));
    var random = shards.simulation.random();
    while (!source.tally().equals(Tally.EMPTY)) {
      source.start(source.receiveCall(10, 30, 0), _ -> {});
      shards.simulation.runFor(random.nextInt(12));
      if (random.nextBoolean()) shards.restartAll();
      else shards.failOver(random.nextInt(2));
    }

    assertThat(dead.drain()).containsExactlyInAnyOrderElementsOf(numbered("m", 400));
  }

  @Test
  void moveRepeatedLongAfterTheDedupWindowAddsNothing() {
    createQueues(1, STANDARD, 1);
    exhaust(source, List.of("poison"));
    shards.courierLosesReplies = true;
    source.receive(1, 30);
    assertThat(dead.drain()).containsExactly("poison");
    shards.courierIsCut = true;
    shards.simulation.runFor(400_000);
    shards.restartAll();
    assertThat(source.ownTally()).isEqualTo(new Tally(0, 1, 0));

    shards.courierIsCut = false;
    shards.courierLosesReplies = false;
    shards.simulation.runFor(5000);
    assertThat(source.tally()).isEqualTo(Tally.EMPTY);
    assertThat(dead.tally()).isEqualTo(Tally.EMPTY);
  }

  @Test
  void purgeWaitsForAMoveWhoseTargetAnswers() {
    createQueues(1, STANDARD, 1);
    exhaust(source, List.of("poison"));
    shards.courierDelayMillis = 2_000;
    source.receive(1, 30);
    source.send("purged");

    source.purge();

    assertThat(dead.tally()).isEqualTo(new Tally(1, 0, 0));
    assertThat(dead.drain()).containsExactly("poison");
    assertThat(source.tally()).isEqualTo(Tally.EMPTY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeTakesAMoveWhoseTargetIsAwayAndSparesLaterOnes(boolean restarts) {
    createQueues(1, STANDARD, 1);
    exhaust(source, List.of("poison"));
    shards.courierIsCut = true;
    source.receive(1, 30);
    var purges = new ArrayList<Reply>();
    source.start(new Call.Purge(source.freshKey()), purges::add);
    shards.simulation.runFor(1_000);
    if (restarts) shards.restartAll();
    shards.simulation.runFor(8_000);
    assertThat(purges).containsExactly(new Reply.Purged(Reply.Purged.Standing.OWN, 0));
    assertThat(source.heldBytes()).isZero();

    exhaust(source, List.of("later"));
    source.receive(1, 30);
    shards.simulation.runFor(10_000);
    shards.courierIsCut = false;
    shards.simulation.runFor(10_000);

    assertThat(dead.drain()).containsExactly("later");
    assertThat(source.tally()).isEqualTo(Tally.EMPTY);
  }

  /** The first of two dead letters loses its body once its move has begun. */
  private void loseTheFirstOfTwoMoves(boolean afterItsArrival) {
    createQueues(1, STANDARD, 1);
    exhaust(source, List.of("lost", "sound"));
    shards.courierIsCut = !afterItsArrival;
    shards.courierLosesReplies = true;
    source.receive(10, 30);
    shards.simulation.runFor(3_000);
    shards.unreadable.add(1L);
    shards.restartAll();
    shards.courierIsCut = false;
    shards.courierLosesReplies = false;
  }

  @Test
  void moveWithoutABodyStepsAsideAndIsMadeOnceItsBodyIsBack() {
    loseTheFirstOfTwoMoves(false);
    shards.simulation.runFor(25_000);
    assertThat(dead.drain()).containsExactly("sound");
    assertThat(source.tally()).isEqualTo(new Tally(1, 0, 0));

    exhaust(source, List.of("later"));
    source.receive(10, 30);
    shards.simulation.runFor(2_000);
    assertThat(dead.drain()).containsExactly("later");

    shards.unreadable.clear();
    assertThat(source.receive(10, 30)).isEmpty();
    assertThat(dead.drain()).containsExactly("lost");
    assertThat(source.tally()).isEqualTo(Tally.EMPTY);
  }

  @Test
  void deadLetterKeepsThousandsOfReceives() {
    shards = new SimulatedShards(1);
    var jobs = shards.queueOn(0, STANDARD);
    var failed = shards.queueOn(1, STANDARD);
    jobs.send("poison");
    for (int i = 0; i < 2_500; i++) jobs.receiveOne(0);

    jobs.deadLetterTo(failed.part, 5);
    jobs.receive(1, 0);
    shards.simulation.runFor(1_000);

    assertThat(failed.list().getFirst().receiveCount()).isEqualTo(2_500);
    assertThat(failed.receiveOne(0).receiveCount()).isEqualTo(2_501);
  }

  @Test
  void deadLetterWithoutABodyStaysListed() {
    shards = new SimulatedShards(1);
    dead = shards.queueOn(0, STANDARD);
    source = anotherSource(STANDARD, 1);
    exhaust(source, List.of("lost", "sound"));
    source.receive(10, 30);
    shards.simulation.runFor(2_000);

    shards.unreadable.add(1L);
    shards.restartAll();

    assertThat(dead.list()).map(listed -> listed.origin() != null).containsExactly(false, true);

    shards.aGoodCopyIsAway = true;
    var replies = new ArrayList<Reply>();
    dead.start(new Call.ListMessages(0, 10), replies::add);
    shards.simulation.runFor(1_000);
    assertThat(replies)
        .as("while its ID may yet be read")
        .noneMatch(Reply.Listing.class::isInstance);
  }

  @Test
  void moveThatLostItsBodyAfterItArrivedIsNotMadeAgain() {
    loseTheFirstOfTwoMoves(true);
    shards.simulation.runFor(25_000);

    assertThat(source.tally()).isEqualTo(Tally.EMPTY);
    assertThat(dead.drain()).containsExactly("lost", "sound");
  }

  @Test
  void purgeTakesAMoveWithoutABody() {
    loseTheFirstOfTwoMoves(false);
    shards.courierIsCut = true;

    source.purge();

    shards.unreadable.clear();
    shards.courierIsCut = false;
    shards.simulation.runFor(25_000);
    assertThat(dead.drain()).isEmpty();
    assertThat(source.heldBytes()).isZero();
  }

  @Test
  void moveKeepsItsBodyThoughItsQueueIsDeleted() {
    createQueues(1, STANDARD, 1);
    exhaust(source, List.of("poison"));
    shards.courierIsCut = true;
    source.receive(1, 30);
    source.send("dropped");
    source.call(new Call.Drop());
    shards.simulation.runFor(10_000);
    shards.restartAll();
    shards.simulation.runFor(10_000);
    assertThat(source.heldBytes()).isEqualTo("poison".length());

    shards.courierIsCut = false;
    shards.simulation.runFor(5_000);
    assertThat(dead.drain()).containsExactly("poison");
  }

  @Test
  void deletedTargetSendsTheMessageBackForGood() {
    createQueues(1, STANDARD, 1);
    exhaust(source, List.of("poison"));
    dead.call(new Call.Drop());

    assertThat(source.receiveOne(0).receiveCount()).isEqualTo(2);
    assertThat(source.receiveOne(0).receiveCount()).isEqualTo(3);
  }

  @Test
  void fifoGroupGoesOnOnceItsHeadHasLeft() {
    createQueues(1, FIFO, 1);
    source.sendToGroup(1, List.of("poison 1", "poison 2", "sound"));
    source.receive(2, 0);

    assertThat(source.drain()).containsExactly("sound");
    assertThat(dead.drain()).containsExactly("poison 1", "poison 2");
  }

  @Test
  void redriveReturnsEachMessageToItsSourceThroughAFailover() {
    createQueues(1, STANDARD, 1);
    var other = anotherSource(STANDARD, 1);
    deadLetter(source, numbered("a", 150));
    deadLetter(other, numbered("b", 150));
    long startMillis = shards.simulation.nowMillis();

    dead.call(new Call.StartTask(7, null, 50));
    assertThat(dead.call(new Call.StartTask(8, null, 50)).decision())
        .isEqualTo(Reply.Started.Decision.BUSY);
    shards.simulation.runFor(2000);
    shards.failOver(1);

    assertThat(awaitRedrive())
        .extracting(Redrive::status, Redrive::moved, Redrive::toMove)
        .containsExactly(Status.COMPLETED, 300L, 300L);
    assertThat(shards.simulation.nowMillis() - startMillis).isGreaterThan(5800);
    var again = source.receiveAll(30);
    assertThat(bodies(again)).isEqualTo(numbered("a", 150));
    assertThat(again)
        .allMatch(m -> m.origin() == null && m.receiveCount() == 1 && m.redrivenWallMillis() != 0);
    assertThat(other.drain()).isEqualTo(numbered("b", 150));
    assertThat(dead.tally()).isEqualTo(Tally.EMPTY);
  }

  @Test
  void redriveKeepsItsRateWhenCommitsAreSlow() {
    createQueues(1, STANDARD, 1);
    deadLetter(source, numbered("m", 1000));
    shards.nodes.network().setWeather(new Weather(40_000, 50_000, 0, 0, 0, 0));
    long startMillis = shards.simulation.nowMillis();

    dead.call(new Call.StartTask(7, null, 100));

    assertThat(awaitRedrive().moved()).isEqualTo(1000);
    assertThat(shards.simulation.nowMillis() - startMillis).isBetween(9_900L, 13_000L);
  }

  @Test
  void cancelledRedriveLeavesTheRestWhereItWas() {
    createQueues(1, STANDARD, 1);
    deadLetter(source, numbered("m", 50));
    var destination = shards.queue(STANDARD);
    dead.call(new Call.StartTask(7, destination.part, 10));
    shards.simulation.runFor(1000);
    dead.call(new Call.CancelRedrive(7));

    var task = awaitRedrive();
    assertThat(task.status()).isEqualTo(Status.CANCELLED);
    assertThat(task.moved()).isBetween(1L, 20L).isEqualTo(destination.tally().visible());
    assertThat(dead.tally()).isEqualTo(new Tally(50 - task.moved(), 0, 0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void redriveGoesPastAnUnreadableMessageAndFailsUnlessItsBodyIsBack(boolean isBack) {
    shards = new SimulatedShards(1);
    dead = shards.queueOn(0, STANDARD);
    var destination = shards.queueOn(1, STANDARD);
    dead.send(List.of("before", "unreadable", "after"));
    shards.unreadable.add(2L);
    shards.restartAll();
    dead.call(new Call.StartTask(7, destination.part, 0));
    shards.simulation.runFor(5_000);
    assertThat(destination.drain()).containsExactly("before", "after");

    if (isBack) shards.unreadable.clear();
    assertThat(awaitRedrive())
        .extracting(Redrive::status, Redrive::moved)
        .containsExactly(isBack ? Status.COMPLETED : Status.FAILED_UNREADABLE, isBack ? 3L : 2L);
    shards.unreadable.clear();
    assertThat((isBack ? destination : dead).drain()).containsExactly("unreadable");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void redriveEndsThoughPollsKeepTryingAnUnreadableMessage(boolean isBack) {
    shards = new SimulatedShards(1);
    dead = shards.queueOn(0, STANDARD);
    var destination = shards.queueOn(1, STANDARD);
    dead.send("unreadable");
    shards.unreadable.add(1L);
    shards.restartAll();
    var received = new ArrayList<Reply>();
    keepPolling(received);
    keepPolling(received);
    shards.simulation.runFor(1_000);
    dead.call(new Call.StartTask(7, destination.part, 0));
    shards.simulation.runFor(5_000);

    if (isBack) shards.unreadable.clear();
    shards.simulation.runFor(40_000);

    var task = dead.call(new Call.ListRedrives()).tasks().getFirst();
    assertThat(task.status()).isEqualTo(isBack ? Status.COMPLETED : Status.FAILED_UNREADABLE);
    assertThat(received.size() + task.moved()).isEqualTo(isBack ? 1 : 0);
  }

  private void keepPolling(List<Reply> received) {
    dead.start(
        dead.receiveCall(1, 600, 20_000),
        reply -> {
          if (reply instanceof Reply.Messages found && !found.messages().isEmpty())
            received.add(reply);
          shards.simulation.afterMicros(1_000, () -> keepPolling(received));
        });
  }

  @Test
  void anAnswerThatOutlivesItsReplicaStopsNoNode() {
    createQueues(1, STANDARD, 1);
    deadLetter(source, List.of("poison"));
    source.call(new Call.Drop());
    // The queue's profile must not be in memory when its page has gone.
    shards.statePages = 1;
    shards.restartAll();
    shards.courierDelayMillis = 2_000;
    dead.call(new Call.StartTask(7, null, 0));
    while (dead.ownTally().inFlight() == 0) shards.simulation.runFor(100);
    shards.simulation.runFor(500);
    // Sending the move has read the profile. Another queue's takes its place.
    var _ = shards.queueOn(1, STANDARD);

    var leaving = shards.local(shards.leader(1), 1);
    leaving.loop().execute(leaving.drop());
    shards.simulation.runFor(5_000);

    assertThat(awaitRedrive().status()).isEqualTo(Status.FAILED_DESTINATION_GONE);
    assertThat(dead.drain()).containsExactly("poison");
  }

  @Test
  void aChangeOfAProfileThatOutlivesItsReplicaFailsAndStopsNoNode() {
    createQueues(1, STANDARD, 1);
    var leaving = shards.local(shards.leader(1), 1);
    var stores = new Stores(leaving.loop(), leaving.stream(), leaving.state());
    var outcomes = new ArrayList<Boolean>();
    UnaryOperator<Profile> change = _ -> fail("a page was read after its replica had been dropped");

    leaving.loop().execute(leaving.drop());
    leaving
        .loop()
        .schedule(1_000, () -> stores.updateProfile(dead.part.subject(), change, outcomes::add));
    shards.simulation.runFor(5_000);

    assertThat(outcomes).containsExactly(false);
  }

  @Test
  void redriveWithNowhereToGoFailsAndLosesNothing() {
    createQueues(1, STANDARD, 1);
    deadLetter(source, List.of("poison"));
    source.call(new Call.Drop());
    dead.call(new Call.StartTask(7, null, 0));
    assertThat(awaitRedrive())
        .extracting(Redrive::status, Redrive::moved)
        .containsExactly(Status.FAILED_DESTINATION_GONE, 0L);
    assertThat(dead.drain()).containsExactly("poison");

    dead.send("sent straight here");
    dead.call(new Call.StartTask(8, null, 0));
    assertThat(awaitRedrive().status()).isEqualTo(Status.FAILED_NO_SOURCE);
    assertThat(dead.drain()).containsExactly("sent straight here");
  }
}

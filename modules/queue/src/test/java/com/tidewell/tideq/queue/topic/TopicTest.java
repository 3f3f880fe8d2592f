package com.tidewell.tideq.queue.topic;

import static com.tidewell.tideq.queue.SimulatedShards.FIFO;
import static com.tidewell.tideq.queue.SimulatedShards.STANDARD;
import static com.tidewell.tideq.queue.TestQueue.numbered;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Owner;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.api.topic.Addressee;
import com.tidewell.tideq.api.topic.Backlog;
import com.tidewell.tideq.api.topic.Publication;
import com.tidewell.tideq.api.topic.Topics;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.queue.SimulatedShards;
import com.tidewell.tideq.queue.TestQueue;
import com.tidewell.tideq.stream.Inbox;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TopicTest {
  private static final long ACCOUNT = 7;
  private static final Owner OWNER = new Owner(1, ACCOUNT, Topics.entryName("invoices.fifo"));
  private static final long SPARE = Addressee.hashOf(ACCOUNT, "spare.fifo");
  private static final long BILLING = Addressee.hashOf(ACCOUNT, "billing.fifo");

  private final SimulatedShards shards = new SimulatedShards(1);
  private final TestQueue near = shards.queueOn(0, FIFO);
  private final TestQueue far = shards.queueOn(1, FIFO);
  private final TestQueue topic = new TestQueue(shards, new Part(0, shards.freshNumber()));

  @BeforeEach
  void createTheTopic() {
    configure(STANDARD);
  }

  @Test
  void eachQueueGetsItsOwnInOrderAndThenTheTopicHoldsNothing() {
    publish(numbered("both ", 600), near, far);
    publish(List.of("far only"), far);
    publish(List.of("for nobody"));
    shards.simulation.runFor(10_000);

    assertThat(topic.heldBytes()).isZero();
    assertThat(shards.chargedBytes()).isZero();
    assertThat(near.drain()).isEqualTo(numbered("both ", 600));
    assertThat(far.drain()).hasSize(601).endsWith("both 599", "far only");
  }

  @Test
  void copiesWhoseAnswersWereLostAreNotStoredAgainByTheNextLeader() {
    shards.losesRepliesToMoves = true;
    publish(numbered("invoice ", 20), far);
    shards.simulation.runFor(3_000);

    shards.failOver(0);
    shards.losesRepliesToMoves = false;
    shards.simulation.runFor(10_000);

    assertThat(backlogs()).isEmpty();
    assertThat(far.drain()).isEqualTo(numbered("invoice ", 20));
  }

  @Test
  void whatIsDeliveredIsNotChargedWhileAReplicaIsAway() {
    shards.nodes.powerCut(3);
    publish(numbered("invoice ", 20), far);
    shards.simulation.runFor(5_000);
    far.drain();
    shards.simulation.runFor(30_000);

    assertThat(topic.call(new Call.Count()).storedBytes()).isZero();
  }

  @Test
  void whatWaitsForASuspendedTenantIsNotChargedButWhatWaitsForAnotherQueueIs() {
    shards.suspendedQueues.add(near.part.subject());
    publish(numbered("invoice ".repeat(100), 20), near, far);
    shards.simulation.runFor(5_000);
    assertThat(topic.call(new Call.Count()).storedBytes()).isZero();
    long excusedBytes = topic.heldBytes();

    shards.silentShards.add(1);
    publish(numbered("invoice ", 20), near, far);
    shards.simulation.runFor(5_000);

    assertThat(topic.call(new Call.Count()).storedBytes())
        .isEqualTo(topic.heldBytes() - excusedBytes)
        .isPositive();
  }

  @Test
  void copiesLeaveNoRowsToSweep() {
    publish(numbered("invoice ", 20), far);
    shards.simulation.runFor(1_000);

    var inbox = shards.local(shards.leader(1), 1).stream().inbox();
    assertThat(far.tally().visible()).isEqualTo(20);
    assertThat(inbox.rowsAfter(Inbox.Channel.FIRST, 0, 1)).isEmpty();
  }

  @Test
  void aQueueOnADeadShardHoldsUpNoOtherAndItsCursorOutlastsARestart() {
    shards.silentShards.add(1);
    publish(numbered("invoice ", 300), near, far);
    shards.simulation.runFor(100);
    assertThat(near.tally().visible()).isEqualTo(300);

    shards.simulation.runFor(5_000);
    shards.restartAll();
    shards.simulation.runFor(10_000);
    assertWaiting(300, Backlog.Obstacle.UNAVAILABLE);
    shards.silentShards.clear();
    shards.simulation.runFor(10_000);

    assertThat(far.drain()).isEqualTo(numbered("invoice ", 300));
    assertThat(near.drain()).isEqualTo(numbered("invoice ", 300));
  }

  @Test
  void whatWaitsForAFullQueueExpires() {
    configure(new Rules(false, 60, 1, null));
    shards.fullShards.add(1);
    publish(numbered("old ", 5), near, far);
    shards.simulation.runFor(5_000);
    assertWaiting(5, Backlog.Obstacle.FULL);

    shards.simulation.runFor(65_000);
    assertThat(topic.heldBytes()).isZero();
    shards.fullShards.clear();
    publish(List.of("new"), far);
    shards.simulation.runFor(2_000);

    assertThat(far.drain()).containsExactly("new");
    assertThat(near.drain()).hasSize(5);
  }

  @Test
  void copiesWithGroupsMakeTheirQueueFairAndNotTheirTopic() {
    var jobs = shards.queueOn(0, STANDARD);

    publish(List.of("invoice"), jobs);
    shards.simulation.runFor(1_000);

    var labels = shards.local(shards.leader(0), 0).stream().labels();
    assertThat(labels.areIndexed(jobs.part.subject())).isTrue();
    assertThat(labels.areIndexed(topic.part.subject())).isFalse();
  }

  @Test
  void copiesForADeletedQueueAreDropped() {
    far.call(new Call.Drop());

    publish(List.of("invoice"), near, far);
    shards.simulation.runFor(10_000);

    assertThat(near.drain()).containsExactly("invoice");
    assertThat(topic.heldBytes()).isZero();
  }

  @Test
  void onlyCopiesThatADeletedQueueNeverTookGoToTheirFallbackThoughThatHasHadLaterOnes() {
    shards.subscribers.byNameHash.put(BILLING, far.part);
    var addressees = withSpare(far, near);
    shards.losesRepliesToMoves = true;
    publish(List.of("taken"), addressees);
    shards.simulation.runFor(1_000);
    assertThat(far.tally().visible()).isEqualTo(1);
    shards.silentShards.add(1);
    shards.losesRepliesToMoves = false;
    publish(numbered("waiting ", 300), addressees);
    publish(List.of("later"), near);
    shards.simulation.runFor(5_000);
    assertThat(near.drain()).containsExactly("later");

    far.call(new Call.Drop());
    shards.silentShards.clear();
    shards.simulation.runFor(20_000);

    assertThat(near.drain()).isEqualTo(numbered("waiting ", 300));
    assertThat(topic.heldBytes()).isZero();
  }

  @Test
  void aDetourOutlastsRestartsAndLostAnswers() {
    near.call(new Call.Drop());
    shards.silentShards.add(1);
    publish(numbered("invoice ", 20), withSpare(near, far));
    shards.simulation.runFor(5_000);
    shards.restartAll();
    shards.simulation.runFor(10_000);
    assertWaiting(20, Backlog.Obstacle.UNAVAILABLE);

    shards.losesRepliesToMoves = true;
    shards.silentShards.clear();
    shards.simulation.runFor(10_000);
    shards.failOver(0);
    shards.losesRepliesToMoves = false;
    shards.simulation.runFor(20_000);

    assertThat(far.drain()).isEqualTo(numbered("invoice ", 20));
    assertThat(topic.heldBytes()).isZero();
  }

  @Test
  void aDetourFollowsItsFallbacksNameOnceTheCatalogAnswers() {
    shards.silentShards.add(1);
    publish(numbered("invoice ", 300), withSpare(far, near));
    near.call(new Call.Drop());
    var successor = shards.queueOn(0, FIFO);
    publish(List.of("later"), withSpare(far, successor));
    far.call(new Call.Drop());
    shards.subscribers.isCutOff = true;
    shards.silentShards.clear();
    shards.simulation.runFor(10_000);
    shards.restartAll();
    shards.simulation.runFor(10_000);

    shards.subscribers.isCutOff = false;
    shards.simulation.runFor(20_000);

    assertThat(successor.drain()).isEqualTo(invoicesAnd("later"));
    assertThat(topic.heldBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatIsPublishedAfterADeletionWaitsForTheDetour(boolean catalogLags) {
    shards.silentShards.add(1);
    publish(numbered("invoice ", 300), withSpare(far, near));
    far.call(new Call.Drop());
    shards.subscribers.isCutOff = catalogLags;
    if (catalogLags) shards.subscribers.byNameHash.put(BILLING, far.part);
    publish(List.of("later"), near);
    shards.simulation.runFor(5_000);
    shards.failOver(0);
    shards.simulation.runFor(5_000);

    shards.silentShards.clear();
    shards.simulation.runFor(20_000);

    assertThat(near.drain()).isEqualTo(invoicesAnd("later"));
  }

  @Test
  void aDetourWaitsForEarlierCopiesOnItsTargetsOwnLane() {
    shards.silentShards.add(1);
    publish(numbered("invoice ", 300), far);
    near.call(new Call.Drop());
    publish(List.of("diverted"), withSpare(near, far));
    publish(List.of("later"), far);
    shards.simulation.runFor(5_000);

    shards.silentShards.clear();
    shards.simulation.runFor(20_000);

    assertThat(far.drain()).isEqualTo(invoicesAnd("diverted", "later"));
  }

  @Test
  void aQueueThatIsItsOwnFallbackHandsWhatWaitsToTheNextOfItsName() {
    shards.silentShards.add(1);
    publish(numbered("invoice ", 300), withSpare(far, far));
    far.call(new Call.Drop());
    publish(List.of("later"), withSpare(near, near));

    shards.silentShards.clear();
    shards.simulation.runFor(20_000);

    assertThat(near.drain()).isEqualTo(invoicesAnd("later"));
    assertThat(topic.heldBytes()).isZero();
  }

  @Test
  void aFallbackThatWasReplacedAndNamedAgainGetsItsCopiesInOrder() {
    var other = shards.queueOn(0, FIFO);
    shards.silentShards.add(1);
    publish(numbered("invoice ", 300), withSpare(far, near));
    publish(List.of("between"), withFallback(far, other.part, BILLING));
    far.call(new Call.Drop());
    shards.simulation.runFor(5_000);
    shards.failOver(0);
    publish(List.of("later"), withSpare(near, near));
    shards.simulation.runFor(5_000);

    shards.silentShards.clear();
    shards.simulation.runFor(20_000);

    assertThat(near.drain()).isEqualTo(invoicesAnd("later"));
    assertThat(other.drain()).containsExactly("between");
  }

  @Test
  void aFallbackThatCameAndWentAmidABacklogGetsItInOrder() {
    var former = shards.queueOn(0, FIFO);
    former.call(new Call.Drop());
    near.call(new Call.Drop());
    var present = withSpare(near, far);
    shards.silentShards.add(1);
    publish(numbered("invoice ", 300), withFallback(near, Part.NOWHERE, SPARE));
    publish(List.of("2", "3"), withFallback(near, former.part, SPARE));
    publish(List.of("4", "5"), withFallback(near, Part.NOWHERE, SPARE));
    publish(List.of("6"), present);
    shards.simulation.runFor(10_000);

    shards.largestBatch = 10;
    shards.courierDelayMillis = 100;
    shards.silentShards.clear();
    shards.simulation.runFor(60_000);

    assertThat(far.drain()).isEqualTo(invoicesAnd("2", "3", "4", "5", "6"));
  }

  @Test
  void twoFallbacksThatWereAbsentAtThePublishEachGetTheirOwn() {
    var other = shards.queueOn(0, FIFO);
    shards.silentShards.add(1);
    publish(List.of("first"), withFallback(far, Part.NOWHERE, SPARE));
    publish(List.of("second"), withFallback(far, Part.NOWHERE, BILLING));
    far.call(new Call.Drop());
    shards.subscribers.byNameHash.put(SPARE, near.part);
    shards.subscribers.byNameHash.put(BILLING, other.part);

    shards.silentShards.clear();
    shards.simulation.runFor(20_000);

    assertThat(near.drain()).containsExactly("first");
    assertThat(other.drain()).containsExactly("second");
  }

  @Test
  void aFullQueueThatDeniesTheTopicDoesNotHoldUpItsFallbackAndLosesNothingOnceDeleted() {
    shards.subscribers.byNameHash.put(BILLING, far.part);
    shards.fullShards.add(1);
    publish(List.of("waiting"), withSpare(far, near));
    publish(List.of("denied"), near);
    shards.simulation.runFor(5_000);
    assertThat(near.drain()).containsExactly("denied");

    shards.subscribers.byNameHash.remove(BILLING);
    far.call(new Call.Drop());
    shards.fullShards.clear();
    shards.simulation.runFor(20_000);

    assertThat(near.drain()).containsExactly("waiting");
  }

  @Test
  void aDeletedTopicStillDeliversWhatItHasAcknowledged() {
    shards.silentShards.add(1);
    publish(List.of("invoice"), far);
    topic.call(new Call.Drop(OWNER));
    shards.restartAll();
    shards.simulation.runFor(10_000);

    shards.silentShards.clear();
    shards.simulation.runFor(15_000);

    assertThat(far.drain()).containsExactly("invoice");
    assertThat(topic.heldBytes()).isZero();
  }

  @Test
  void whileAReplicaIsAwayABodyIsKeptForSomeMinutesThoughALaterCopyIsDeleted() {
    var jobs = shards.queueOn(1, STANDARD);
    shards.nodes.powerCut(shards.leader(0) % 3 + 1);
    publish(List.of("slow", "quick"), jobs);
    shards.simulation.runFor(5_000);

    jobs.delete(jobs.receiveAll(600).getLast());
    shards.simulation.runFor(100_000);
    assertThat(topic.tally().visible()).isEqualTo(2);

    shards.simulation.runFor(210_000);
    assertThat(topic.tally().visible()).isZero();
  }

  private static List<String> invoicesAnd(String... last) {
    return Stream.concat(numbered("invoice ", 300).stream(), Arrays.stream(last)).toList();
  }

  /** The fallback takes the name of the subscription's dead-letter queue. */
  private List<Addressee> withSpare(TestQueue queue, TestQueue fallback) {
    shards.subscribers.byNameHash.put(SPARE, fallback.part);
    return withFallback(queue, fallback.part, SPARE);
  }

  private static List<Addressee> withFallback(TestQueue queue, Part fallback, long nameHash) {
    return List.of(
        addressee(queue).withFallback(new Addressee(fallback, ACCOUNT, 0, true, nameHash, null)));
  }

  @Test
  void lossOwesAQueueOnHoldNoCopyThatItNeverHad() {
    shards.suspendedQueues.add(far.part.subject());
    publish(List.of("kept back"), far);
    shards.simulation.runFor(1_000);

    assertThat(topic.reply(new Call.RepeatMoves(1, 1))).isEqualTo(new Reply.Done());
    assertThat(far.drain()).isEmpty();
  }

  @Test
  void lossOwesOnlyTheQueuesWhoseCopiesHaveNotArrived() {
    shards.fullShards.add(1);
    publish(List.of("waits"), near, far);
    shards.simulation.runFor(1_000);

    assertThat(topic.call(new Call.ListOwed(1, 1)))
        .isEqualTo(new Reply.Owed(List.of(far.part.subject()), true));
    assertThat(topic.reply(new Call.RepeatMoves(1, 1))).isInstanceOf(Reply.Refused.class);
  }

  private void configure(Rules rules) {
    topic.version++;
    topic.call(new Call.Configure(OWNER, rules, false));
  }

  private void publish(List<String> bodies, TestQueue... queues) {
    publish(bodies, Arrays.stream(queues).map(TopicTest::addressee).toList());
  }

  private static Addressee addressee(TestQueue queue) {
    return new Addressee(queue.part, ACCOUNT, 0, true);
  }

  private void publish(List<String> bodies, List<Addressee> addressees) {
    var messages =
        bodies.stream()
            .map(body -> {
              var out = new Encoder(64);
              Publication.begin(out, 1, addressees);
              return new Call.Outgoing(
                  topic.freshKey(),
                  Publication.tagFor(addressees),
                  out.raw(Bytes.utf8(body)).toBytes());
            })
            .toList();
    for (var batch : Lists.partition(messages, 200)) {
      var send = new Call.Send(batch);
      // The last batch's copies can fill these nodes' small logs until their next sync.
      var reply = topic.reply(send);
      if (reply.equals(new Reply.Refused(Refusal.OVERLOADED))) {
        shards.simulation.runFor(10);
        reply = topic.reply(send);
      }
      assertThat(reply).isInstanceOf(Reply.Sent.class);
    }
  }

  private List<Backlog> backlogs() {
    return topic.call(new Call.ListBacklogs()).backlogs();
  }

  private void assertWaiting(long messages, Backlog.Obstacle obstacle) {
    assertThat(backlogs())
        .singleElement()
        .extracting(Backlog::queue, Backlog::messages, Backlog::obstacle)
        .containsExactly(far.part, messages, obstacle);
  }
}

package com.tidewell.tideq.cluster.retry;

import static com.tidewell.tideq.cluster.TestCluster.bodies;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Allowance;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.retry.AttemptStamp;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A receive that is retried must not leave a message hidden that no worker has. */
class RetriedReceiveTest {
  private static final int JOBS = 40;

  private record Poll(int gateway, long attempt, CompletableFuture<Reply.Messages> reply) {}

  private TestCluster cluster;
  private Queue queue;
  private int leader;

  private void start(long seed) {
    cluster = new TestCluster(seed, 3, 1);
    queue = cluster.create(1, "jobs");
    cluster.simulation.runFor(3_000);
    leader = cluster.leader(0);
  }

  private Poll poll(int gateway, long attempt, int waitMillis, boolean retry) {
    var receive = new Call.Receive(1, 600, waitMillis, attempt, retry);
    return new Poll(gateway, attempt, cluster.call(gateway, queue, receive));
  }

  static IntStream seeds() {
    return IntStream.rangeClosed(1, 100);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyJobReachesAWorkerAtOnceWhicheverNodeIsKilled(int seed) {
    start(seed);
    int victim = seed % 2 == 0 ? leader : leader % 3 + 1;
    int survivor = victim % 3 + 1;
    var jobs = IntStream.range(0, JOBS).mapToObj(job -> "job " + job).toList();
    var polls = new ArrayList<Poll>();
    for (int job = 0; job < JOBS; job++) {
      if (job == JOBS / 2) killAndRetry(victim, survivor, polls);
      var _ = cluster.call(survivor, queue, cluster.sendOf(jobs.get(job)));
      polls.add(poll(job < JOBS / 2 ? job % 3 + 1 : survivor, job + 1, 20_000, false));
      if (job % 2 == 0) cluster.simulation.runFor(1);
    }

    assertThat(polls.stream().flatMap(poll -> bodies(cluster.finish(poll.reply)).stream()))
        .containsExactlyInAnyOrderElementsOf(jobs);
  }

  private void killAndRetry(int victim, int survivor, List<Poll> polls) {
    cluster.kill(victim);
    polls.replaceAll(poll ->
        poll.gateway == victim && !poll.reply.isDone()
            ? poll(survivor, poll.attempt, 20_000, true)
            : poll);
  }

  @Test
  void retryEndsThePollOfAGatewayThatHangs() {
    start(1);
    int gateway = leader % 3 + 1;
    var first = poll(gateway, 7, 20_000, false);
    cluster.simulation.runFor(100);
    cluster.process(gateway).pause();
    var retry = poll(leader, 7, 20_000, true);
    cluster.simulation.runFor(100);

    cluster.send(leader, queue, "one");
    cluster.send(leader, queue, "two");

    assertThat(bodies(cluster.finish(retry.reply))).containsExactly("one");
    assertThat(cluster.drain(leader, queue)).containsExactly("two");
    cluster.process(gateway).resume();
    assertThat(cluster.refusal(first.reply)).isEqualTo(Refusal.OVERTAKEN);
  }

  @Test
  void slowGatewayThatRepeatsTheFirstAttemptDoesNotEndTheRetry() {
    start(1);
    int gateway = leader % 3 + 1;
    cluster.finish(poll(gateway, 6, 0, false).reply);
    cluster.network.cut(gateway, leader);
    var _ = poll(gateway, 7, 0, false);
    cluster.simulation.runFor(100);
    cluster.network.heal();
    var retry = poll(leader, 7, 20_000, true);
    cluster.simulation.runFor(2_000);

    cluster.send(leader, queue, "job");

    assertThat(bodies(cluster.finish(retry.reply))).containsExactly("job");
  }

  @Test
  void lateAttemptClaimsNothingThoughItMayBeARepeatAndOthersHavePolledMeanwhile() {
    start(1);
    cluster.finish(numbered(7, 2));
    for (int i = 0; i < 1_200; i++) cluster.finish(numbered(100 + i, 1));
    cluster.send(leader, queue, "job");

    assertThat(cluster.refusal(numbered(7, 1))).isEqualTo(Refusal.OVERTAKEN);

    assertThat(bodies(cluster.finish(numbered(7, 3)))).containsExactly("job");
  }

  @Test
  void lateAttemptOfANamedReceiveClaimsNothingAndANewCallWithItsNameDoes() {
    start(1);
    cluster.finish(numbered(7, AttemptStamp.of(1 << 10, 2)));
    cluster.send(leader, queue, "job");

    assertThat(cluster.refusal(numbered(7, AttemptStamp.of(1 << 10, 1))))
        .isEqualTo(Refusal.OVERTAKEN);
    assertThat(bodies(cluster.finish(numbered(7, AttemptStamp.of(2 << 10, 1)))))
        .containsExactly("job");
  }

  @Test
  void lateAttemptClaimsNothingFromTheNextLeader() {
    start(1);
    cluster.finish(numbered(7, 2));
    cluster.kill(leader);
    leader = leader % 3 + 1;
    cluster.send(leader, queue, "job");

    assertThat(cluster.refusal(numbered(7, 1))).isEqualTo(Refusal.OVERTAKEN);
    assertThat(cluster.drain(leader, queue)).containsExactly("job");
  }

  @Test
  void lateAttemptClaimsNothingFromALeaderThatWasDownAtTheRetry() {
    start(1);
    int next = leader % 3 + 1;
    cluster.kill(next);
    cluster.finish(numbered(7, 2));
    cluster.start(next);
    cluster.awaitReady();
    cluster.simulation.runFor(3_000);
    cluster.passLead(0, next);
    cluster.send(leader, queue, "job");

    assertThatALateAttemptLeavesTheJob(1);
  }

  @Test
  void lateAttemptClaimsNothingAfterTheReplicasWereKilledInTurn() {
    start(1);
    cluster.finish(numbered(7, 2));
    for (int id : List.of(leader % 3 + 1, (leader + 1) % 3 + 1, leader)) {
      cluster.kill(id);
      cluster.start(id);
      cluster.awaitReady();
      cluster.simulation.runFor(3_000);
    }
    cluster.send(leader, queue, "job");

    assertThatALateAttemptLeavesTheJob(1);
  }

  @Test
  void aFormerPartTellsOfARetryFromBeforeAWidening() {
    start(2);
    cluster.finish(numbered(7, 2));
    queue =
        cluster.on(
            1,
            node ->
                node.directory()
                    .update(TestCluster.ACCOUNT, queue.name(), old -> old.withWidth(2)));

    assertThat(cluster.refusal(cluster.call(1, queue, new Call.FindClaim(7, 1))))
        .isEqualTo(Refusal.OVERTAKEN);
    assertThat(cluster.finish(cluster.call(1, queue, new Call.FindClaim(8, 1))).has(0)).isFalse();
  }

  /** A widening fences the stream first. With no note, a late attempt could claim in a new part. */
  @Test
  void aRetryThatIsTooLateForItsNoteClaimsNothing() {
    start(2);
    cluster.send(leader, queue, "job");
    var stream = cluster.node(leader).shards().getFirst().stream();
    long subject = queue.parts().getFirst().subject();
    cluster
        .node(leader)
        .shards()
        .getFirst()
        .loop()
        .execute(() -> stream.fence(subject, queue.version() + 1, _ -> {}));
    cluster.simulation.runFor(100);

    assertThat(cluster.refusal(numbered(7, 2))).isEqualTo(Refusal.STALE_ROUTE);
    assertThat(cluster.drain(leader, cluster.lookUp(leader, "jobs"))).containsExactly("job");
  }

  @Test
  void lateAttemptClaimsNothingAfterAllReplicasHaveRestartedAtOnce() {
    start(1);
    cluster.finish(numbered(7, 2));
    cluster.kill(1, 2, 3);
    cluster.start(1, 2, 3);
    cluster.awaitReady();
    cluster.send(leader, queue, "job");

    assertThatALateAttemptLeavesTheJob(1);
  }

  @Test
  void lateAttemptClaimsNothingAfterManyOtherRetries() {
    start(1);
    cluster.finish(numbered(7, 2));
    for (int first = 100; first < 100_100; first += 500) {
      var retries = IntStream.range(first, first + 500).mapToObj(id -> numbered(id, 2)).toList();
      retries.forEach(cluster::finish);
    }
    cluster.send(leader, queue, "job");

    assertThatALateAttemptLeavesTheJob(1);
  }

  @Test
  void whatALateAttemptWithNoIdClaimsGoesToTheNextCallWithItsName() {
    start(1);
    cluster.finish(numbered(7, AttemptStamp.anonymous(2 << 10)));
    cluster.send(leader, queue, "job");

    var late = cluster.finish(numbered(7, AttemptStamp.anonymous(1 << 10)));
    var next = cluster.finish(numbered(7, AttemptStamp.anonymous(3 << 10)));

    assertThat(bodies(late)).as("it may be a new call").containsExactly("job");
    assertThat(bodies(next)).containsExactly("job");
  }

  @Test
  void thirdAttemptEndsBothEarlierOnesThoughNeitherHasArrived() {
    start(1);
    cluster.finish(numbered(7, 3));
    cluster.kill(leader);
    leader = leader % 3 + 1;
    cluster.send(leader, queue, "job");

    assertThat(cluster.refusal(numbered(7, 2))).isEqualTo(Refusal.OVERTAKEN);
    assertThatALateAttemptLeavesTheJob(1);
  }

  @Test
  void pollWhoseAnswerWasThrownAwayIsRepeatedOnABusyShard() {
    start(1);
    var other = cluster.create(1, "other");
    int gateway = leader % 3 + 1;
    var poll = poll(gateway, 7, 20_000, false);
    cluster.simulation.runFor(100);
    cluster.network.cut(gateway, leader);
    cluster.network.partLink(gateway, leader);
    cluster.simulation.runFor(10);
    cluster.network.heal();

    cluster.send(leader, queue, "job");
    for (int i = 0; i < 20; i++) {
      cluster.finish(cluster.call(gateway, other, new Call.Count()));
      cluster.simulation.runFor(100);
    }

    assertThat(poll.reply).isDone();
    assertThat(bodies(cluster.finish(poll.reply))).containsExactly("job");
  }

  private void assertThatALateAttemptLeavesTheJob(long stamp) {
    cluster.simulation.runUntil(numbered(7, stamp)::isDone);
    assertThat(cluster.drain(leader, queue)).containsExactly("job");
  }

  @Test
  void pollThatItsLeaderDroppedWithALinkIsSentAgainThoughItsRouterWasNotTold() {
    start(1);
    int gateway = leader % 3 + 1;
    var poll = poll(gateway, 7, 20_000, false);
    cluster.simulation.runFor(100);
    cluster.network.cut(leader, gateway);
    cluster.network.breakLink(leader, gateway);
    cluster.simulation.runFor(10);
    cluster.network.heal();

    cluster.send(leader, queue, "job");
    cluster.simulation.runFor(4_000);

    assertThat(poll.reply).isDone();
    assertThat(bodies(cluster.finish(poll.reply))).containsExactly("job");
  }

  @Test
  void retryThatOnlyLooksForItsClaimInAPartEndsItsEarlierAttemptsThere() {
    start(1);
    var waiting = poll(leader, 7, 20_000, false);
    cluster.simulation.runFor(100);
    cluster.finish(cluster.call(leader, queue, new Call.FindClaim(7, 2)));
    cluster.finish(cluster.call(leader, queue, new Call.FindClaim(8, 2)));
    cluster.send(leader, queue, "job");

    assertThat(cluster.refusal(waiting.reply)).isEqualTo(Refusal.OVERTAKEN);
    assertThat(cluster.refusal(numbered(8, 1))).isEqualTo(Refusal.OVERTAKEN);
    assertThat(bodies(cluster.finish(numbered(8, 2)))).containsExactly("job");
  }

  @Test
  void replayHidesNoLongerThanTwelveHoursFromTheReceive() {
    start(1);
    cluster.send(leader, queue, "job");
    for (boolean replay : List.of(false, true)) {
      var receive = new Call.Receive(1, 43_200, 0, 7, replay);
      assertThat(bodies(cluster.finish(cluster.call(leader, queue, receive)))).hasSize(1);
      cluster.simulation.runFor(60_000);
    }

    var listed = cluster.finish(cluster.call(leader, queue, new Call.ListMessages(0, 1)));
    assertThat(listed.messages().getFirst().hiddenMillis()).isBetween(43_070_000L, 43_080_000L);
  }

  private CompletableFuture<Reply.Messages> numbered(long attempt, long stamp) {
    return cluster.call(
        leader, queue, new Call.Receive(1, 600, 0, attempt, true, Allowance.ANY, false, stamp));
  }

  @Test
  void lateEmptyAnswerDoesNotHideWhatTheRepeatClaimed() {
    start(1);
    int gateway = leader % 3 + 1;
    int third = gateway % 3 + 1;
    cluster.finish(poll(gateway, 6, 0, false).reply);
    cluster.network.delay(leader, gateway, 1_200);
    var poll = poll(gateway, 7, 0, false);
    cluster.simulation.runFor(100);
    cluster.send(third, queue, "job");
    cluster.simulation.runFor(1_000);
    cluster.network.heal();

    assertThat(bodies(cluster.finish(poll.reply))).containsExactly("job");
  }
}

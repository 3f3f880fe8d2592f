package com.tidewell.tideq.cluster.retry;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.api.retry.AttemptStamp;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.simkit.SimNetwork.Weather;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker releases a message and then hides it again. No straggler may release it once more. */
class LateChangeTest {
  private final TestCluster cluster = new TestCluster(1, 3, 1);
  private final Queue queue = cluster.create(1, "jobs");
  private final int leader = cluster.leader(0);
  private final int gateway = leader % 3 + 1;

  @Test
  void repeatOfAnAnsweredChangeDoesNotUndoTheNextOne() {
    var receipt = receiveOne();
    cluster.network.delay(gateway, leader, 1_200);

    cluster.finish(change(gateway, receipt, 0));
    cluster.finish(change(leader, receipt, 600));
    cluster.simulation.runFor(5_000);

    assertThat(cluster.drain(leader, queue)).isEmpty();
  }

  /**
   * With no quicker way through the third node, the first attempt is answered before the second.
   */
  @ParameterizedTest
  @ValueSource(ints = {1_200, 2_000, 3_000})
  void repeatThatIsAsSlowAsTheFirstAttemptDoesNotUndoTheNextChange(int delayMillis) {
    var receipt = receiveOne();
    cluster.network.delay(gateway, leader, delayMillis);
    cluster.network.delay(gateway, gateway % 3 + 1, delayMillis);

    var release = change(gateway, receipt, 0);
    cluster.simulation.runUntil(15_000, release::isDone);
    cluster.finish(change(leader, receipt, 600));
    cluster.simulation.runFor(10_000);

    assertThat(cluster.drain(leader, queue)).isEmpty();
  }

  @Test
  void copyMadeByTheNetworkDoesNotUndoTheNextChange() {
    var receipt = receiveOne();

    for (int round = 0; round < 10; round++) {
      cluster.network.setWeather(new Weather(100, 400, 0, 1, 0.5, 400));
      cluster.finish(change(gateway, receipt, 0));
      cluster.network.setWeather(Weather.FAIR);
      cluster.finish(change(leader, receipt, 600));
      cluster.simulation.runFor(1_000);

      assertThat(cluster.drain(leader, queue)).isEmpty();
    }
  }

  @Test
  void attemptThatArrivesWhenItsNodeLeadsAgainDoesNotUndoTheNextChange() {
    int third = gateway % 3 + 1;
    var receipt = receiveOne();
    cluster.network.delay(gateway, leader, 8_000);
    var release = change(gateway, receipt, 0);
    cluster.simulation.runFor(10);

    cluster.passLead(0, third);
    cluster.finish(release);
    cluster.finish(change(third, receipt, 600));
    cluster.passLead(0, leader);
    cluster.simulation.runFor(10_000);

    assertThat(cluster.drain(leader, queue)).isEmpty();
  }

  @Test
  void changeThatWasHeldUpDoesNotUndoOneThatCameThroughAnotherNode() {
    var receipt = receiveOne();
    cluster.network.delay(gateway, leader, 4_000);
    cluster.network.delay(gateway, gateway % 3 + 1, 4_000);
    var _ = change(gateway, receipt, 0);
    cluster.simulation.runFor(2_000);

    cluster.finish(change(leader, receipt, 600));
    cluster.simulation.runFor(15_000);

    assertThat(cluster.drain(leader, queue)).isEmpty();
  }

  @Test
  void promptChangesThroughIdleNodesAreAllMade() {
    var receipt = receiveOne();
    for (int i = 0; i < 30; i++) {
      var call = new Call.ChangeVisibility(List.of(new Call.Change(receipt, 60)));
      assertThat(cluster.finish(cluster.call(i % 3 + 1, queue, call)).verdicts())
          .containsExactly(Reply.Verdict.OK);
      cluster.simulation.runFor(100L * i);
    }
  }

  /** With no time between them, only the stamps can tell. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void attemptThatItsRetryOrAProxysRepeatHasOvertakenDoesNotUndoTheNextChange(int answered) {
    var receipt = receiveOne();
    assertThat(change(receipt, 0, AttemptStamp.of(1 << 10, answered))).isEqualTo(Reply.Verdict.OK);
    assertThat(change(receipt, 600, AttemptStamp.of(2 << 10, 1))).isEqualTo(Reply.Verdict.OK);

    assertThat(change(receipt, 0, AttemptStamp.of(1 << 10, 1))).isEqualTo(Reply.Verdict.OVERTAKEN);

    assertThat(cluster.drain(leader, queue)).isEmpty();
    assertThat(change(receipt, 600, AttemptStamp.of(2 << 10, 2))).isEqualTo(Reply.Verdict.OK);
  }

  @Test
  void unmarkedRepeatOfAnExtensionToTheLimitIsNotRefused() {
    var receipt = receiveOne();
    long extension = AttemptStamp.of(1 << 10, 1);
    assertThat(change(receipt, 43_195, extension)).isEqualTo(Reply.Verdict.OK);
    cluster.simulation.runFor(10_000);

    assertThat(change(receipt, 43_195, extension)).isEqualTo(Reply.Verdict.UNKNOWN);
    assertThat(change(receipt, 43_195, AttemptStamp.of(2 << 10, 1)))
        .isEqualTo(Reply.Verdict.PAST_LIMIT);
  }

  @Test
  void unmarkedRepeatOfAChangeIsNotRefusedOnceItsWorkerHasDeletedTheMessage() {
    var receipt = receiveOne();
    long extension = AttemptStamp.of(1 << 10, 1);
    assertThat(change(receipt, 60, extension)).isEqualTo(Reply.Verdict.OK);
    cluster.finish(cluster.call(leader, queue, new Call.Delete(List.of(receipt))));

    assertThat(change(receipt, 60, extension)).isEqualTo(Reply.Verdict.UNKNOWN);
    assertThat(change(receipt, 60, AttemptStamp.of(2 << 10, 1)))
        .isEqualTo(Reply.Verdict.ALREADY_DELETED);
  }

  @Test
  void unmarkedRepeatOfAChangeThatLetAnotherWorkerInIsNotRefused() {
    var receipt = receiveOne();
    long release = AttemptStamp.of(1 << 10, 1);
    assertThat(change(receipt, 0, release)).isEqualTo(Reply.Verdict.OK);
    var next = cluster.finish(cluster.poll(leader, queue, 0)).messages().getFirst();

    assertThat(change(receipt, 0, release)).isEqualTo(Reply.Verdict.UNKNOWN);
    cluster.finish(
        cluster.call(
            leader, queue, new Call.Delete(List.of(new Receipt(next.sequence(), next.claim())))));
    assertThat(change(receipt, 0, release)).isEqualTo(Reply.Verdict.UNKNOWN);
    assertThat(change(receipt, 0, AttemptStamp.of(2 << 10, 1)))
        .isEqualTo(Reply.Verdict.STALE_RECEIPT);
  }

  @Test
  void unmarkedRepeatOfAReleaseOnAFifoQueueIsNotRefused() {
    var settings = QueueSettings.plain(new Rules(true, 345_600, 120_000, null), 30, 1 << 20);
    Queue fifo =
        cluster.on(1, node -> node.directory().create(TestCluster.ACCOUNT, "jobs.fifo", settings));
    var job = new Call.Outgoing(new DedupKey(1, 1, 0), 0, 1, Bytes.utf8("job"));
    cluster.finish(cluster.call(gateway, fifo, new Call.Send(List.of(job))));
    var message = cluster.finish(cluster.poll(gateway, fifo, 0)).messages().getFirst();
    var change = new Call.Change(new Receipt(message.sequence(), message.claim()), 0);
    var release = new Call.ChangeVisibility(List.of(change), AttemptStamp.of(1 << 10, 1));
    assertThat(cluster.finish(cluster.call(gateway, fifo, release)).verdicts())
        .containsExactly(Reply.Verdict.OK);
    cluster.simulation.runFor(1_000);

    var repeat = cluster.finish(cluster.call(gateway, fifo, release));

    assertThat(repeat.verdicts()).containsExactly(Reply.Verdict.OK);
    var retry = new Call.ChangeVisibility(List.of(change), AttemptStamp.of(1 << 10, 2));
    assertThat(cluster.finish(cluster.call(gateway, fifo, retry)).verdicts())
        .containsExactly(Reply.Verdict.OK);
    var another = new Call.ChangeVisibility(List.of(change), AttemptStamp.of(2 << 10, 1));
    assertThat(cluster.finish(cluster.call(gateway, fifo, another)).verdicts())
        .containsExactly(Reply.Verdict.LAPSED);
    for (long call = 1; call <= 2; call++) {
      var late = new Call.ChangeVisibility(List.of(change), AttemptStamp.of(call << 10, 3));
      assertThat(cluster.finish(cluster.call(gateway, fifo, late)).verdicts())
          .as("once the receipt has been refused")
          .containsExactly(Reply.Verdict.UNKNOWN);
    }
    var delete = new Call.Delete(List.of(change.receipt()));
    assertThat(cluster.finish(cluster.call(gateway, fifo, delete)).verdicts())
        .containsExactly(Reply.Verdict.LAPSED);
    assertThat(cluster.finish(cluster.poll(gateway, fifo, 0)).messages()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 127, 128, 400})
  void attemptThatTheNetworkHeldDoesNotUndoManyLaterChanges(int later) {
    var receipt = receiveOne();
    assertThat(change(receipt, 0, AttemptStamp.of(1 << 10, 2))).isEqualTo(Reply.Verdict.OK);
    for (int i = 0; i < later; i++)
      assertThat(change(receipt, 600, AttemptStamp.of((2 + i) << 10, 1)))
          .isEqualTo(Reply.Verdict.OK);

    assertThat(change(receipt, 0, AttemptStamp.of(1 << 10, 1))).isEqualTo(Reply.Verdict.OVERTAKEN);
    assertThat(cluster.drain(leader, queue)).isEmpty();
  }

  @Test
  void heartbeatsWithJitterAreAllMade() {
    var receipt = receiveOne();
    for (int i = 1; i <= 200; i++) {
      assertThat(change(receipt, 30 + i % 40, AttemptStamp.of(i << 10, 1)))
          .isEqualTo(Reply.Verdict.OK);
      cluster.simulation.runFor(5_000);
    }
  }

  @Test
  void newTimeoutShortensTheLeaseAfterAnyNumberOfHeartbeats() {
    var receipt = receiveOne();
    for (int i = 1; i <= 200; i++)
      assertThat(change(receipt, 30, AttemptStamp.of(i << 10, 1))).isEqualTo(Reply.Verdict.OK);

    assertThat(change(receipt, 0, AttemptStamp.of(999 << 10, 1))).isEqualTo(Reply.Verdict.OK);
  }

  @Test
  void changesWithNoIdAreMadeUnlessTheyShortenALeaseToAnEarlierTimeout() {
    var receipt = receiveOne();
    int call = 0;
    for (int seconds : List.of(30, 30, 600, 45, 600, 0))
      assertThat(change(receipt, seconds, AttemptStamp.anonymous(++call << 10)))
          .isEqualTo(Reply.Verdict.OK);

    var next = cluster.finish(cluster.poll(leader, queue, 0)).messages().getFirst();
    receipt = new Receipt(next.sequence(), next.claim());
    for (int seconds : List.of(600, 30, 6_000))
      assertThat(change(receipt, seconds, AttemptStamp.anonymous(++call << 10)))
          .isEqualTo(Reply.Verdict.OK);
    cluster.simulation.runFor(320_000);
    assertThat(change(receipt, 30, AttemptStamp.anonymous(++call << 10)))
        .isEqualTo(Reply.Verdict.OK);
  }

  @Test
  void changeWithNoIdThatTheNetworkHeldDoesNotUndoANewerOne() {
    var receipt = receiveOne();
    var _ = change(receipt, 5, AttemptStamp.anonymous(2 << 10));
    var _ = change(receipt, 600, AttemptStamp.anonymous(3 << 10));
    cluster.simulation.runFor(6_000);

    assertThat(change(receipt, 5, AttemptStamp.anonymous(1 << 10)))
        .isEqualTo(Reply.Verdict.OVERTAKEN);
  }

  @Test
  void newChangeWithNoIdShortensALeaseToAnEarlierTimeoutOnceNoRepeatCanBeOut() {
    var receipt = receiveOne();
    var _ = change(receipt, 30, AttemptStamp.anonymous(1 << 10));
    var _ = change(receipt, 600, AttemptStamp.anonymous(2 << 10));
    cluster.simulation.runFor(320_000);

    assertThat(change(receipt, 30, AttemptStamp.anonymous(3 << 10))).isEqualTo(Reply.Verdict.OK);
  }

  @Test
  void extensionWithNoIdThatTheNetworkHeldDoesNotUndoARelease() {
    var receipt = receiveOne();
    var _ = change(receipt, 600, AttemptStamp.anonymous(2 << 10));
    var _ = change(receipt, 0, AttemptStamp.anonymous(3 << 10));
    cluster.simulation.runFor(6_000);

    var _ = change(receipt, 600, AttemptStamp.anonymous(1 << 10));

    assertThat(cluster.drain(leader, queue)).containsExactly("job");
  }

  @Test
  void heartbeatThatAWokenNodeDatesTooEarlyIsMade() {
    assertThat(changeThatSeemsLate(600, AttemptStamp.of(2 << 10, 1))).isEqualTo(Reply.Verdict.OK);
  }

  @Test
  void heartbeatWithNoIdThatAWokenNodeDatesTooEarlyIsMade() {
    assertThat(changeThatSeemsLate(600, AttemptStamp.anonymous(2 << 10)))
        .isEqualTo(Reply.Verdict.OK);
  }

  @Test
  void heartbeatWithNoIdThatWasHeldUpDoesNotUndoARelease() {
    var receipt = receiveOne();
    long arrivedMillis = gatewayMillis();
    var _ = change(receipt, 600, AttemptStamp.anonymous(2 << 10));
    var _ = change(receipt, 0, AttemptStamp.anonymous(3 << 10));
    cluster.simulation.runFor(4_000);

    assertThat(change(receipt, 600, AttemptStamp.anonymous(1 << 10), arrivedMillis))
        .isEqualTo(Reply.Verdict.OVERTAKEN);
  }

  @Test
  void changeThatWaitedOutAnOutageIsNotDatedToBeforeAnEarlierOne() {
    var receipt = receiveOne();
    var _ = change(receipt, 600, AttemptStamp.of(1 << 10, 1));
    cluster.kill(leader, gateway % 3 + 1);
    cluster.simulation.runFor(3_000);
    var release =
        new Call.ChangeVisibility(
            List.of(new Call.Change(receipt, 0)), AttemptStamp.of(2 << 10, 1));
    var answer = cluster.call(gateway, queue, release);
    cluster.simulation.runFor(4_000);
    cluster.start(leader, gateway % 3 + 1);

    assertThat(cluster.finish(answer).verdicts()).containsExactly(Reply.Verdict.OK);
  }

  @Test
  void otherTimeoutThatAWokenNodeDatesTooEarlyIsSet() {
    assertThat(changeThatSeemsLate(900, AttemptStamp.of(2 << 10, 1))).isEqualTo(Reply.Verdict.OK);
  }

  @Test
  void callThatWasHeldUpAndNeverRetriedDoesNotShortenTheLease() {
    assertThat(changeThatSeemsLate(5, AttemptStamp.of(2 << 10, 1)))
        .isEqualTo(Reply.Verdict.OVERTAKEN);
  }

  @Test
  void forkThatDrawsADeadWorkersIdsExtendsItsOwnLease() {
    var receipt = receiveOne();
    var _ = change(receipt, 5, AttemptStamp.of(1 << 10, 1));
    var _ = change(receipt, 0, AttemptStamp.of(2 << 10, 1));
    var next = cluster.finish(cluster.poll(leader, queue, 0)).messages().getFirst();

    assertThat(change(new Receipt(next.sequence(), next.claim()), 600, AttemptStamp.of(1 << 10, 1)))
        .isEqualTo(Reply.Verdict.OK);
  }

  @Test
  void batchDoesNotTakeItsOwnStampForAnEarlierAttempts() {
    var old = receiveOne();
    cluster.finish(change(gateway, old, 0));
    var next = cluster.finish(cluster.poll(leader, queue, 0)).messages().getFirst();
    var changes =
        List.of(
            new Call.Change(new Receipt(next.sequence(), next.claim()), 60),
            new Call.Change(old, 60));

    var call = new Call.ChangeVisibility(changes, AttemptStamp.of(1 << 10, 1));

    assertThat(cluster.finish(cluster.call(gateway, queue, call)).verdicts())
        .containsExactly(Reply.Verdict.OK, Reply.Verdict.STALE_RECEIPT);
  }

  /** It is dated 4 s back, to before a change to 600 s. */
  private Reply.Verdict changeThatSeemsLate(int seconds, long stamp) {
    var receipt = receiveOne();
    long arrivedMillis = gatewayMillis();
    cluster.simulation.runFor(1_000);
    assertThat(change(receipt, 600, AttemptStamp.of(1 << 10, 1))).isEqualTo(Reply.Verdict.OK);
    cluster.simulation.runFor(3_000);
    return change(receipt, seconds, stamp, arrivedMillis);
  }

  private long gatewayMillis() {
    return cluster.node(gateway).backend(0).loop().clusterClock().nowMillis();
  }

  private Reply.Verdict change(Receipt receipt, int seconds, long stamp, long arrivedMillis) {
    var backend = cluster.node(gateway).backend(0);
    var call = new Call.ChangeVisibility(List.of(new Call.Change(receipt, seconds)), stamp);
    var answer = new CompletableFuture<Reply.Verdicts>();
    backend
        .loop()
        .execute(() -> {
          var _ =
              backend
                  .queues()
                  .call(queue, queue.parts().getFirst(), call, arrivedMillis, 0)
                  .thenAccept(answer::complete);
        });
    return cluster.finish(answer).verdicts().getFirst();
  }

  private Reply.Verdict change(Receipt receipt, int seconds, long stamp) {
    var call = new Call.ChangeVisibility(List.of(new Call.Change(receipt, seconds)), stamp);
    return cluster.finish(cluster.call(gateway, queue, call)).verdicts().getFirst();
  }

  private Receipt receiveOne() {
    cluster.send(gateway, queue, "job");
    var message = cluster.finish(cluster.poll(gateway, queue, 0)).messages().getFirst();
    return new Receipt(message.sequence(), message.claim());
  }

  private CompletableFuture<?> change(int via, Receipt receipt, int seconds) {
    return cluster.call(
        via, queue, new Call.ChangeVisibility(List.of(new Call.Change(receipt, seconds))));
  }
}

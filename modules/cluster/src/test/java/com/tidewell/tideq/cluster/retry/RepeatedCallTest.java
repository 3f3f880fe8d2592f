package com.tidewell.tideq.cluster.retry;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Reply.Verdict;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * A call takes effect, its answer is lost, and its router repeats it after things have moved on.
 */
class RepeatedCallTest {
  private final TestCluster cluster = new TestCluster(1, 3, 1);
  private final Queue queue = cluster.create(1, "jobs");
  private final int leader = cluster.leader(0);
  private final int gateway = leader % 3 + 1;

  @Test
  void aReleaseIsNotRefusedBecauseOfTheReceiveThatItAllowed() {
    var release = new Call.ChangeVisibility(List.of(new Call.Change(receiveOne(), 0)));
    var reply = loseAnswer(release);
    assertThat(cluster.drain(leader, queue)).containsExactly("job");

    assertThat(repeated(reply).verdicts()).containsExactly(Verdict.UNKNOWN);
    assertThat(cluster.finish(cluster.call(leader, queue, release)).verdicts())
        .containsExactly(Verdict.STALE_RECEIPT);
  }

  @Test
  void aDeleteThatWonGetsItsFirstOutcome() {
    var reply = loseAnswer(new Call.Delete(List.of(receiveOne())));

    assertThat(repeated(reply).verdicts()).containsExactly(Verdict.OK);
  }

  @Test
  void aDeleteThatLostIsRefusedForCertain() {
    var receipt = receiveOne();
    cluster.finish(
        cluster.call(
            leader, queue, new Call.ChangeVisibility(List.of(new Call.Change(receipt, 0)))));
    cluster.drain(leader, queue);
    var reply = loseAnswer(new Call.Delete(List.of(receipt)));

    assertThat(repeated(reply).verdicts()).containsExactly(Verdict.STALE_RECEIPT);
  }

  @Test
  void aSendThatWasConsumedIsInDoubtOnceItsQueueIsGone() {
    cluster.finish(cluster.call(gateway, queue, new Call.Check()));
    var reply = loseAnswer(cluster.sendOf("job"));
    assertThat(cluster.drain(leader, queue)).containsExactly("job");
    cluster.on(leader, node -> node.directory().delete(ACCOUNT, "jobs"));
    cluster.network.heal();

    assertThat(refusalOf(reply).isInDoubt()).isTrue();
    assertThat(refusalOf(cluster.call(leader, queue, cluster.sendOf("late"))).isInDoubt())
        .isFalse();
  }

  private Receipt receiveOne() {
    cluster.send(gateway, queue, "job");
    var message = cluster.finish(cluster.poll(gateway, queue, 0)).messages().getFirst();
    return new Receipt(message.sequence(), message.claim());
  }

  private <R extends Reply> CompletableFuture<R> loseAnswer(Call<R> call) {
    cluster.network.cut(leader, gateway);
    var reply = cluster.call(gateway, queue, call);
    cluster.simulation.runFor(50);
    return reply;
  }

  private <R> R repeated(CompletableFuture<R> reply) {
    assertThat(reply).isNotDone();
    cluster.network.heal();
    return cluster.finish(reply);
  }

  private RefusedException refusalOf(CompletableFuture<?> reply) {
    assertThat(cluster.refusal(reply)).isEqualTo(Refusal.STALE_ROUTE);
    return (RefusedException) reply.exceptionNow();
  }
}

package com.tidewell.tideq.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.cluster.placement.Groups;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A loss is accepted while the only other shard that knows of the undone moves is down. */
class LossBesideAnOutageTest extends UndoneMovesScenario {
  @Test
  void sourceDeliversNoMessageThatMayHaveLeftIt() {
    var jobs = send(lost, 20);
    fallBehind(Behind.BOTH);
    move(lost, healthy, /* isRedrive= */ true, 20);
    stopTheHealthyShard();
    recoverWithTheSourceDown();

    assertThatNothingIsShown();
    call(lost, cluster.firstAttemptAt(2, "later"));
    int leader = cluster.leader(SHARD);
    cluster.cutPower(leader);
    cluster.start(leader);
    cluster.simulation.runFor(60_000);
    assertThatNothingIsShown();

    cluster.feedAll();
    assertThat(drain(lost)).containsExactly("later");
    assertThat(drain(healthy)).isEqualTo(jobs);
  }

  @Test
  void targetIsNotCountedOrPurgedWithoutItsLostArrivals() {
    var jobs = send(healthy, 20);
    fallBehind(Behind.STREAM);
    move(healthy, lost, /* isRedrive= */ true, 20);
    stopTheHealthyShard();
    recoverWithTheSourceDown();

    assertThatNothingIsShown();

    cluster.feedAll();
    assertThat(drain(lost)).isEqualTo(jobs);
  }

  @Test
  void sourceAcceptsNoReceiptOfAMessageThatMayHaveLeftIt() {
    var jobs = send(lost, 1);
    link(lost, healthy);
    var held = receive(lost, 1, 20).getFirst();
    fallBehind(Behind.BOTH);
    cluster.simulation.runFor(20_000);
    failAll(lost);
    awaitVisible(healthy, 1);
    var refusal = delete(lost, held);
    stopTheHealthyShard();
    recoverWithTheSourceDown();

    var receipt = new Receipt(held.sequence(), held.claim());
    for (Call<?> call :
        List.<Call<?>>of(
            new Call.Delete(List.of(receipt)),
            new Call.ChangeVisibility(List.of(new Call.Change(receipt, 30)))))
      assertThat(succeeds(cluster.call(2, queue(lost), call))).as("%s", call).isFalse();

    cluster.feedAll();
    assertThat(drain(lost)).isEmpty();
    assertThat(delete(lost, held)).isEqualTo(refusal);
    assertThat(drain(healthy)).isEqualTo(jobs);
  }

  @Test
  void queueThatIsCreatedAfterTheLossWaitsForNoOtherShard() {
    send(lost, 5);
    fallBehind(Behind.BOTH);
    stopTheHealthyShard();
    recoverWithTheSourceDown();

    var fresh = neighbour();
    var jobs = send(fresh, 3);
    assertThat(succeeds(cluster.call(2, queue(fresh), new Call.Count()))).isTrue();
    delete(fresh, receive(fresh, 1, 30).getFirst());
    int leader = cluster.leader(SHARD);
    cluster.cutPower(leader);
    cluster.start(leader);
    cluster.simulation.runFor(60_000);

    assertThat(drain(fresh)).isEqualTo(jobs.subList(1, 3));
    assertThatNothingIsShown();
  }

  @Test
  void targetThatCannotTakeItsLostArrivalsIsNotCountedOrPurgedWithoutThem() {
    var other = neighbour();
    send(other, 3);
    var jobs = send(healthy, 20);
    fallBehind(Behind.STREAM);
    move(healthy, lost, /* isRedrive= */ true, 20);
    // It gets no second voter.
    for (int node = 2; node <= 5; node++) cluster.starve(node, Groups.stream(SHARD));
    acceptLoss();
    cluster.simulation.runFor(60_000);

    var key = cluster.sendOf("").messages().getFirst().key();
    for (Call<?> call :
        List.<Call<?>>of(new Call.Count(), new Call.ListMessages(0, 10), new Call.Purge(key)))
      assertThat(succeeds(cluster.call(2, queue(lost), call))).as("%s", call).isFalse();
    assertThat(call(other, new Call.Count()).visible()).isEqualTo(3);
    purge(other);

    cluster.feedAll();
    assertThat(drain(lost)).isEqualTo(jobs);
  }

  @Test
  void targetThatCannotTakeItsLostArrivalsStillDeliversWhatItHas() {
    var kept = send(lost, 5);
    send(healthy, 20);
    fallBehind(Behind.STREAM);
    move(healthy, lost, /* isRedrive= */ true, 25);
    // It gets no second voter.
    for (int node = 2; node <= 5; node++) cluster.starve(node, Groups.stream(SHARD));

    acceptLoss();
    cluster.simulation.runFor(60_000);

    assertThat(cluster.drain(2, queue(lost))).isEqualTo(kept);
  }

  @Test
  void deletesOfUnheardArrivalsHoldHoweverLongBeforeTheLoss() {
    var jobs = send(healthy, 10);
    fallBehind(Behind.STREAM);
    moveUnheard();
    receive(lost, 4, 30).forEach(held -> delete(lost, held));
    cluster.simulation.runFor(UNTIL_RETIRED_MILLIS);

    recoverWithTheSourceDown();
    cluster.feedAll();
    cluster.simulation.runFor(30_000);

    assertThat(drain(lost)).isEqualTo(jobs.subList(4, 10));
  }

  @Test
  void purgeOfUnheardArrivalsHolds() {
    send(healthy, 10);
    fallBehind(Behind.STREAM);
    moveUnheard();
    purge(lost);
    cluster.simulation.runFor(2_000);

    recoverWithTheSourceDown();
    cluster.feedAll();
    cluster.simulation.runFor(30_000);

    assertThat(drain(lost)).isEmpty();
  }

  @Test
  void unheardArrivalsStayGoneWithTheirQueue() {
    send(healthy, 10);
    var other = neighbour();
    fallBehind(Behind.STREAM);
    moveUnheard();
    deleteQueue(lost);
    lost = other;
    cluster.simulation.runFor(2_000);

    recoverWithTheSourceDown();
    cluster.feedAll();
    cluster.simulation.runFor(30_000);

    assertThat(drain(healthy)).isEmpty();
  }

  private void assertThatNothingIsShown() {
    var key = cluster.sendOf("").messages().getFirst().key();
    for (Call<?> call :
        List.<Call<?>>of(
            new Call.Receive(10, 30, 0, cluster.simulation.random().nextLong() | 1, false),
            new Call.Count(),
            new Call.ListMessages(0, 10),
            new Call.Purge(key),
            new Call.StartTask(77, queue(healthy).parts().getFirst(), 0)))
      assertThat(succeeds(cluster.call(2, queue(lost), call))).as("%s", call).isFalse();
  }
}

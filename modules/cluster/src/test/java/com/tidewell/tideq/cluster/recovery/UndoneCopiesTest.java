package com.tidewell.tideq.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.api.topic.Topics;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.stream.Inbox;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A topic sends the copies again that a loss has taken from their queue's stream. */
class UndoneCopiesTest extends UndoneMovesScenario {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesThatTheSurvivorKnowsToBeGoneStayGone(boolean arePurged) {
    var topic = queueOn(0, Topics.entryName("events"), TestCluster.SETTINGS);
    var events = IntStream.range(0, 10).mapToObj(i -> "event " + i).toList();
    fallBehind(Behind.STREAM);
    events.subList(0, 4).forEach(event -> call(topic, publish(event, lost)));
    awaitVisible(lost, 4);
    if (arePurged) purge(lost);
    else receive(lost, 4, 30).forEach(held -> delete(lost, held));
    events.subList(4, 10).forEach(event -> call(topic, publish(event, lost)));
    awaitVisible(lost, 6);
    cluster.simulation.runFor(2_000);

    loseTheOthersAndRecover();
    cluster.simulation.runFor(10_000);

    assertThat(drain(lost)).isEqualTo(events.subList(4, 10));
    cluster.simulation.runFor(UNTIL_RETIRED_MILLIS);
    assertThat(drain(lost)).isEmpty();
    assertThat(call(topic, new Call.Count()).visible()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void copyThatIsGoneStaysGoneThoughItsLeaderDiedAsItCame(boolean isPurged, boolean allRestart) {
    var topic = queueOn(0, Topics.entryName("events"), TestCluster.SETTINGS);
    call(topic, publish("first", lost));
    awaitVisible(lost, 1);
    drain(lost);
    fallBehind(Behind.STREAM);
    int leader = cluster.leader(SHARD);
    int follower = leader == 4 ? 5 : 4;
    long subject = queue(lost).parts().getFirst().subject();
    var stream = cluster.node(follower).shards().getLast().stream();
    List.of(1, follower).forEach(node -> cluster.starve(node, Groups.state(SHARD)));
    var _ = cluster.call(2, queue(topic), publish("event", lost));
    cluster.simulation.runUntil(() -> stream.last(subject) == 2);
    cluster.cutPower(leader);
    if (allRestart) {
      cluster.simulation.runFor(10_000);
      cluster.kill(follower);
      cluster.start(follower);
    }
    cluster.feedAll();
    cluster.starve(1, Groups.stream(SHARD));
    cluster.simulation.runFor(5_000);
    cluster.start(leader);
    awaitRecovery();
    if (isPurged) purge(lost);
    else assertThat(drain(lost)).containsExactly("event");
    cluster.simulation.runFor(2_000);

    loseTheOthersAndRecover();
    cluster.simulation.runFor(10_000);

    assertThat(drain(lost)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"BOTH, false", "BOTH, true", "STREAM, false", "STREAM, true", "STATE, false"})
  void copyThatHasMovedOnIsOnlyInItsNextQueue(Behind behind, boolean isRedrive) {
    var topic = queueOn(0, Topics.entryName("events"), TestCluster.SETTINGS);
    fallBehind(behind);
    call(topic, publish("event", lost));
    awaitVisible(lost, 1);
    move(lost, healthy, isRedrive, 1);

    loseTheOthersAndRecover();
    cluster.simulation.runFor(10_000);

    assertThat(call(lost, new Call.Count()).visible()).isZero();
    assertThat(drain(healthy)).containsExactly("event");
    assertThat(drain(lost)).isEmpty();
    cluster.simulation.runFor(3 * UNTIL_RETIRED_MILLIS);
    var inbox = cluster.node(1).shards().getLast().stream().inbox();
    assertThat(inbox.rowsAfter(Inbox.Channel.FIRST, 0, 1)).isEmpty();
    call(topic, publish("later", lost));
    awaitVisible(lost, 1);
    assertThat(drain(lost)).containsExactly("later");
  }

  @Test
  void copyThatComesAgainWhileItsNextQueueIsDownMovesOnOnceThatIsBack() {
    var topic = queueOn(SHARD, Topics.entryName("events"), TestCluster.SETTINGS);
    var subject = queue(topic).parts().getFirst().subject();
    var stream = cluster.node(1).shards().getLast().stream();
    fallBehind(Behind.STATE);
    var leaders = cluster.node(cluster.leader(SHARD)).shards().getLast().stream();
    var _ = cluster.call(2, queue(topic), publish("event", lost));
    cluster.simulation.runUntil(() -> leaders.last(subject) > 0);
    cluster.starve(1, Groups.stream(SHARD));
    awaitVisible(lost, 1);
    move(lost, healthy, /* isRedrive= */ false, 1);
    assertThat(stream.last(queue(lost).parts().getFirst().subject())).isZero();
    stopTheHealthyShard();

    recoverWithTheSourceDown();
    cluster.simulation.runFor(40_000);
    assertThat(stream.inbox().rowsAfter(Inbox.Channel.FIRST, 0, 9)).as("copies again").hasSize(1);
    cluster.feedAll();
    awaitRecovery();

    assertThat(call(lost, new Call.Count()).visible()).isZero();
    assertThat(drain(lost)).isEmpty();
    assertThat(drain(healthy)).containsExactly("event");
  }

  @Test
  void copyThatWasDeletedTwoQueuesOnStaysGoneAndItsSiblingComes() {
    var topic = queueOn(0, Topics.entryName("events"), TestCluster.SETTINGS);
    var middle = neighbour();
    var sibling = neighbour("sibling");
    fallBehind(Behind.BOTH);
    call(topic, publish("event", lost, sibling));
    awaitVisible(lost, 1);
    move(lost, middle, /* isRedrive= */ false, 1);
    move(middle, healthy, /* isRedrive= */ true, 1);
    delete(healthy, receive(healthy, 1, 30).getFirst());

    loseTheOthersAndRecover();
    cluster.simulation.runFor(10_000);

    assertThat(List.of(drain(lost), drain(middle), drain(healthy))).allMatch(List::isEmpty);
    assertThat(drain(sibling)).containsExactly("event");
  }

  @Test
  void copyThatAWorkerHoldsKeepsItsLeaseAndItsReceipt() {
    var topic = queueOn(0, Topics.entryName("events"), TestCluster.SETTINGS);
    fallBehind(Behind.STREAM);
    call(topic, publish("event", lost));
    awaitVisible(lost, 1);
    var held = receive(lost, 1, 300).getFirst();
    cluster.simulation.runFor(1_000);

    loseTheOthersAndRecover();
    cluster.simulation.runFor(10_000);

    assertThat(drain(lost)).isEmpty();
    assertThat(delete(lost, held)).isEqualTo(Reply.Verdict.OK);
    cluster.simulation.runFor(UNTIL_RETIRED_MILLIS);
    assertThat(drain(lost)).isEmpty();
  }

  /** Its delay would begin again, had it no record. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void delayedCopiesThatWorkersHoldAreCountedAndDeliveredOnce(boolean isFifo, boolean restarts) {
    var settings = QueueSettings.plain(new Rules(isFifo, 345_600, 120_000, null), 30, 1 << 20);
    var topic = queueOn(0, Topics.entryName("events"), settings);
    lost = queueOn(SHARD, "orders", settings);
    fallBehind(Behind.STREAM);
    for (int i = 0; i < 4; i++) call(topic, publish("event " + i, 60, lost));
    cluster.simulation.runFor(61_000);
    var held = receive(lost, 3, 300);
    cluster.simulation.runFor(1_000);

    loseTheOthersAndRecover();
    if (restarts) {
      cluster.kill(1, 4, 5);
      cluster.start(1, 4, 5);
      awaitRecovery();
    }

    var counts = call(lost, new Call.Count());
    assertThat(List.of(counts.visible(), counts.inFlight(), counts.delayed()))
        .containsExactly(0L, 3L, 1L);
    assertThat(delete(lost, held.getFirst())).isEqualTo(Reply.Verdict.OK);
    cluster.simulation.runFor(70_000);
    counts = call(lost, new Call.Count());
    assertThat(List.of(counts.visible(), counts.inFlight(), counts.delayed()))
        .containsExactly(1L, 2L, 0L);
    cluster.simulation.runFor(300_000);
    assertThat(drain(lost)).containsExactlyInAnyOrder("event 1", "event 2", "event 3");
  }

  @Test
  void fifoSendStaysBehindTheCopiesThatAreSentAgain() {
    var fifo = QueueSettings.plain(new Rules(true, 345_600, 120_000, null), 30, 1 << 20);
    var topic = queueOn(0, Topics.entryName("events"), fifo);
    lost = queueOn(SHARD, "orders", fifo);
    fallBehind(Behind.BOTH);
    call(topic, publish("step 1", lost));
    call(topic, publish("step 2", lost));
    awaitVisible(lost, 2);
    stopTheHealthyShard();
    recoverWithTheSourceDown();

    var last = cluster.firstAttemptAt(2, "step 3");
    boolean isTaken = succeeds(cluster.call(2, queue(lost), last));
    cluster.feedAll();
    awaitRecovery();
    if (!isTaken) call(lost, last);
    awaitVisible(lost, 3);

    assertThat(drain(lost)).containsExactly("step 1", "step 2", "step 3");
  }
}

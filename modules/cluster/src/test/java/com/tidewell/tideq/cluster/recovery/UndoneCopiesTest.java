package com.tidewell.tideq.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.api.topic.Topics;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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

  @Test
  @KnownBug("After an accepted loss, a topic's copy that had moved on can be in both queues")
  void copyThatBecameADeadLetterIsNotSentAgain() {
    var topic = queueOn(0, Topics.entryName("events"), TestCluster.SETTINGS);
    fallBehind(Behind.BOTH);
    call(topic, publish("event", lost));
    awaitVisible(lost, 1);
    move(lost, healthy, /* isRedrive= */ false, 1);

    loseTheOthersAndRecover();
    cluster.simulation.runFor(10_000);

    assertThat(drain(healthy)).containsExactly("event");
    assertThat(drain(lost)).isEmpty();
  }

  @Test
  @KnownBug("After an accepted loss, a FIFO send can overtake a topic's earlier messages")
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

    var last = cluster.sendOf("step 3");
    boolean isTaken = succeeds(cluster.call(2, queue(lost), last));
    cluster.feedAll();
    awaitRecovery();
    if (!isTaken) call(lost, last);
    awaitVisible(lost, 3);

    assertThat(drain(lost)).containsExactly("step 1", "step 2", "step 3");
  }
}

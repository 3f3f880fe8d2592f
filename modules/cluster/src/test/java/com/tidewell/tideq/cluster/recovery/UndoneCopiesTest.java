package com.tidewell.tideq.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.topic.Topics;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.stream.IntStream;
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
}

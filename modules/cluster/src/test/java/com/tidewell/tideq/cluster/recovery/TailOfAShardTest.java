package com.tidewell.tideq.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.topic.Topics;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The survivor of a loss was cut off as leader, and holds entries that never committed. The lost
 * majority had others in their place.
 */
class TailOfAShardTest extends UndoneMovesScenario {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void sendInTheTailDoesNotGetTheIdOfALostOne(long seed) {
    startCluster(seed);
    var unanswered = cluster.sendOf("order B");
    cutOffNodeOneAmid(unanswered);
    long lostId = call(lost, cluster.sendOf("order A")).sequences().getFirst();

    recoverFromNodeOne();

    assertThat(call(lost, new Call.Count()).visible()).as("the tail has committed").isEqualTo(1);
    assertThat(call(lost, unanswered).sequences()).doesNotContain(lostId);
    assertThat(call(lost, new Call.Get(lostId)).messages()).isEmpty();
    assertThat(drain(lost)).containsExactly("order B");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void claimInTheTailDoesNotGetTheReceiptOfALostOne(long seed) {
    startCluster(seed);
    send(lost, 1);
    var unanswered = new Call.Receive(1, 3_600, 0, 77, false);
    cutOffNodeOneAmid(unanswered);
    var lostDelivery = receive(lost, 1, 3_600).getFirst();

    recoverFromNodeOne();

    var delivery = call(lost, unanswered.again(0, true)).messages().getFirst();
    assertThat(delete(lost, lostDelivery)).isNotEqualTo(Reply.Verdict.OK);
    assertThat(delete(lost, delivery)).isEqualTo(Reply.Verdict.OK);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void sendInTheTailIsNotTakenForALostOneThatHadMovedAway(long seed) {
    startCluster(seed);
    var unanswered = cluster.sendOf("order B");
    cutOffNodeOneAmid(unanswered);
    call(lost, cluster.sendOf("order A"));
    move(lost, healthy, /* isRedrive= */ true, 1);

    recoverFromNodeOne();
    call(lost, unanswered);

    assertThat(List.of(drain(lost), drain(healthy)))
        .containsExactly(List.of("order B"), List.of("order A"));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 71})
  void publishInTheTailIsNotTakenForALostOneThatWasDelivered(long seed) {
    startCluster(seed);
    lost = queueOn(SHARD, Topics.entryName("events"), TestCluster.SETTINGS);
    var unanswered = publish("event B", healthy);
    cutOffNodeOneAmid(unanswered);
    call(lost, publish("event A", healthy));
    awaitVisible(healthy, 1);

    recoverFromNodeOne();
    call(lost, unanswered);
    cluster.simulation.runFor(30_000);

    assertThat(drain(healthy)).containsExactly("event A", "event B");
  }

  @Test
  void publishInTheTailOutlastsManyLostTermsAndItsPredecessorComesOnce() {
    lost = queueOn(SHARD, Topics.entryName("events"), TestCluster.SETTINGS);
    var events = new ArrayList<>(List.of("before"));
    call(lost, publish("before", healthy));
    var unanswered = publish("tail", healthy);
    cutOffNodeOneAmid(unanswered);
    for (int term = 0; term < 6; term++) {
      events.add("lost " + term);
      call(lost, publish(events.getLast(), healthy));
      awaitVisible(healthy, events.size());
      cluster.passLead(SHARD, cluster.leader(SHARD) == 4 ? 5 : 4);
      cluster.simulation.runFor(200);
    }

    recoverFromNodeOne();
    call(lost, publish("after", healthy));
    cluster.simulation.runFor(30_000);

    events.addAll(List.of("tail", "after"));
    assertThat(drain(healthy)).isEqualTo(events);
  }

  private void cutOffNodeOneAmid(Call<?> call) {
    var queue = queue(lost);
    cluster.simulation.runFor(2_000);
    if (cluster.leader(SHARD) != 1) cluster.passLead(SHARD, 1);
    cluster.finish(cluster.call(1, queue, new Call.Count()));
    cluster.network.isolate(1);
    var _ = cluster.call(1, queue, call);
    cluster.simulation.runFor(20_000);
  }

  private void recoverFromNodeOne() {
    cluster.kill(4, 5);
    cluster.network.heal();
    loseTheOthersAndRecover();
  }
}

package com.tidewell.tideq.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.topic.Topics;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.stream.Stream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The survivor of a loss never saw a send, whose message lives on in another shard or a worker. */
class LostKeysTest extends UndoneMovesScenario {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void resendIsRefusedWhateverWayItsMessageTook(int neighbours) {
    var stays = new ArrayList<>(List.of(lost));
    for (int i = 0; i < neighbours; i++) stays.add(neighbour("stay" + i));
    stays.add(healthy);
    fallBehind(Behind.BOTH);
    var send = cluster.sendOf("order");
    call(lost, send);
    for (int i = 1; i < stays.size(); i++)
      move(stays.get(i - 1), stays.get(i), /* isRedrive= */ true, 1);

    loseTheOthersAndRecover();

    assertIsRefused(lost, send);
    assertIsRefused(lost, new Call.FindSends(List.of(send.messages().getFirst().key())));
    assertThat(drain(lost)).isEmpty();
  }

  @Test
  void refusalOutlastsItsLeaderAndEndsWithTheWindow() {
    var send = cluster.sendOf("order");
    loseAfterItHasMoved(send);
    cluster.simulation.runFor(200_000);
    cluster.passLead(SHARD, cluster.leader(SHARD) == 4 ? 5 : 4);
    awaitRecovery();
    assertIsRefused(lost, send);

    cluster.simulation.runFor(Stream.DEDUP_WINDOW_MILLIS - 200_000);
    call(lost, send);

    assertThat(drain(lost)).containsExactly("order");
  }

  @Test
  void firstAttemptIsRefusedOnlyIfItWasMadeBeforeTheRecovery() {
    var held = cluster.firstAttemptAt(2, "order");
    loseAfterItHasMoved(held);

    assertIsRefused(lost, held);
    call(lost, cluster.firstAttemptAt(2, "new"));
    assertThat(drain(lost)).containsExactly("new");
  }

  @Test
  void keyThatSurvivedStillGivesItsId() {
    var kept = cluster.sendOf("kept");
    var ids = call(lost, kept).sequences();
    drain(lost);
    loseAfterItHasMoved(cluster.sendOf("order"));

    assertThat(call(lost, kept).sequences()).isEqualTo(ids);
  }

  @ParameterizedTest
  @EnumSource(names = {"STREAM", "BOTH"})
  void resendIsRefusedWhileAWorkerHoldsItsLostMessage(Behind behind) {
    fallBehind(behind);
    var send = cluster.sendOf("order");
    call(lost, send);
    assertThat(receive(lost, 1, 3_600)).hasSize(1);
    cluster.simulation.runFor(200);

    loseTheOthersAndRecover();

    assertIsRefused(lost, send);
    assertThat(drain(lost)).isEmpty();
  }

  @Test
  void queueThatIsNewerThanTheRecoveryTakesEverySend() {
    loseAfterItHasMoved(cluster.sendOf("order"));
    var other = neighbour();

    call(other, cluster.sendOf("new"));
    assertThat(drain(other)).containsExactly("new");
  }

  @Test
  void resendIsRefusedWhileAShardThatMayHaveItsMessageIsSilent() {
    fallBehind(Behind.BOTH);
    var send = cluster.sendOf("order");
    call(lost, send);
    move(lost, healthy, /* isRedrive= */ true, 1);
    stopTheHealthyShard();

    recoverWithTheSourceDown();

    assertIsRefused(lost, send);
  }

  @Test
  void publishIsNotRepeatedToAQueueThatHasIt() {
    var topic = queueOn(SHARD, Topics.entryName("events"), TestCluster.SETTINGS);
    fallBehind(Behind.BOTH);
    var publish = publish("event", healthy);
    call(topic, publish);
    awaitVisible(healthy, 1);

    loseTheOthersAndRecover();

    assertIsRefused(topic, publish);
    call(topic, asFirstAttempt(publish("new", healthy)));
    awaitVisible(healthy, 2);
    assertThat(drain(healthy)).containsExactly("event", "new");
  }

  private void loseAfterItHasMoved(Call.Send send) {
    fallBehind(Behind.BOTH);
    call(lost, send);
    move(lost, healthy, /* isRedrive= */ true, 1);
    loseTheOthersAndRecover();
  }

  private void assertIsRefused(String name, Call<?> call) {
    assertThat(cluster.refusal(cluster.call(2, queue(name), call)))
        .isEqualTo(Refusal.KEY_MAY_BE_LOST);
  }
}

package com.tidewell.tideq.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.Reply.Verdict;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.state.StateStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A message whose arrival is lost keeps its lease, its receipt and its receive count. */
class UndoneMoveLeasesTest extends UndoneMovesScenario {
  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void lostArrivalsComeAgainWithTheirLeasesAndReceipts(boolean isRedrive, boolean isSourceLostToo) {
    var source = isSourceLostToo ? neighbour() : healthy;
    var jobs = send(source, 12);
    fallBehind(Behind.STREAM);
    move(source, lost, isRedrive, 12);
    var held = receive(lost, 10, 3_600);
    cluster.simulation.runFor(200);

    loseTheOthersAndRecover();

    assertThat(call(lost, new Call.Count()).inFlight()).isEqualTo(10);
    assertThat(drain(lost)).isEqualTo(jobs.subList(10, 12));
    cluster.simulation.runFor(UNTIL_RETIRED_MILLIS);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(held).extracting(message -> delete(lost, message)).containsOnly(Verdict.OK);
      cluster.simulation.runFor(100_000);
    }
    assertThat(call(lost, new Call.Count()).inFlight()).isZero();
    assertThat(drain(lost)).isEqualTo(jobs.subList(10, 12));
  }

  @ParameterizedTest
  @CsvSource({"1,0", "2,0", "1,480000"})
  void receiptWorksThoughItsSendAndItsMovesAreLost(int moves, int laterMillis) {
    var stays = List.of(neighbour("first"), neighbour("second"), lost).subList(2 - moves, 3);
    fallBehind(Behind.STREAM);
    send(stays.getFirst(), 1);
    for (int i = 1; i <= moves; i++) move(stays.get(i - 1), stays.get(i), /* isRedrive= */ true, 1);
    var held = receive(lost, 1, 3_600).getFirst();
    cluster.simulation.runFor(200);

    loseTheOthersAndRecover();
    cluster.simulation.runFor(laterMillis);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(delete(lost, held)).isEqualTo(Verdict.OK);
      cluster.simulation.runFor(280_000);
    }
    for (var stay : stays) assertThat(drain(stay)).isEmpty();
  }

  @Test
  void lostArrivalsKeepTheirReceiveCountsAndTheirLeasesEndOnTime() {
    send(healthy, 10);
    fallBehind(Behind.STREAM);
    move(healthy, lost, /* isRedrive= */ false, 10);
    receive(lost, 10, 0);
    long untilMillis = cluster.simulation.nowMillis() + 300_000;
    var held = receive(lost, 4, 300);
    var before = call(lost, new Call.ListMessages(0, 10)).messages();
    cluster.simulation.runFor(200);

    loseTheOthersAndRecover();

    assertThat(call(lost, new Call.ListMessages(0, 10)).messages())
        .usingRecursiveFieldByFieldElementComparatorOnFields("state", "receiveCount", "origin")
        .isEqualTo(before);
    cluster.simulation.runFor(untilMillis - 1_000 - cluster.simulation.nowMillis());
    assertThat(receive(lost, 10, 900)).hasSize(6).extracting(Message::receiveCount).containsOnly(3);
    cluster.simulation.runFor(30_000);
    assertThat(receive(lost, 10, 900)).hasSize(4).extracting(Message::receiveCount).containsOnly(4);
    assertThat(delete(lost, held.getFirst())).isEqualTo(Verdict.STALE_RECEIPT);
  }

  @ParameterizedTest
  @EnumSource
  void leaseOfALostArrivalOutlastsASecondLoss(Behind behind) {
    send(healthy, 10);
    fallBehind(Behind.STREAM);
    move(healthy, lost, /* isRedrive= */ true, 10);
    var held = receive(lost, 10, 3_600);
    cluster.simulation.runFor(200);
    stopTheHealthyShard();
    recoverWithTheSourceDown();
    fallBehind(behind);
    cluster.feedAll();
    for (int group : behind.groups(SHARD)) cluster.starve(1, group);
    cluster.eventually(60_000, () -> call(lost, new Call.Count()).inFlight() == 10);
    cluster.simulation.runFor(2_000);

    loseTheOthersAndRecover();

    assertThat(receive(lost, 10, 30)).isEmpty();
    assertThat(held).extracting(message -> delete(lost, message)).containsOnly(Verdict.OK);
  }

  /** The append and the lease are two writes, and the leader may die between them. */
  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void nobodyGetsALeasedArrivalThatComesAgainWhileTheQueueServes(
      boolean isFifo, boolean doesLeaderDie) {
    var settings = QueueSettings.plain(new Rules(isFifo, 345_600, 120_000, null), 30, 1 << 20);
    var source = queueOn(0, "source", settings);
    var target = queueOn(SHARD, "target", settings);
    long subject = queue(target).parts().getFirst().subject();
    send(source, 10);
    fallBehind(Behind.STREAM);
    move(source, target, /* isRedrive= */ true, 10);
    var held = receive(target, 10, 3_600);
    cluster.simulation.runFor(200);
    stopTheHealthyShard();
    recoverWithTheSourceDown();
    cluster.simulation.runFor(UNTIL_RETIRED_MILLIS);
    var receipt = new Receipt(held.getFirst().sequence(), held.getFirst().claim());
    assertThat(succeeds(cluster.call(2, queue(target), new Call.Delete(List.of(receipt)))))
        .isFalse();
    var poll = cluster.call(2, queue(target), new Call.Receive(10, 30, 20_000, 77, false));
    int leader = cluster.leader(SHARD);
    var stream = cluster.node(leader).shards().getLast().stream();
    long last = stream.last(subject);

    cluster.feedAll();
    cluster.simulation.runUntil(() -> stream.last(subject) > last);
    if (doesLeaderDie) {
      cluster.cutPower(leader);
      cluster.start(leader);
    }

    assertThat(cluster.finish(poll).messages()).isEmpty();
    assertThat(call(target, new Call.Count()).inFlight()).isEqualTo(10);
    assertThat(held).extracting(message -> delete(target, message)).containsOnly(Verdict.OK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void deletesHoldThoughTheSourceNeverHeardOfTheArrivals(boolean isFifo) {
    var settings = QueueSettings.plain(new Rules(isFifo, 345_600, 120_000, null), 30, 1 << 20);
    healthy = queueOn(0, "source", settings);
    lost = queueOn(SHARD, "target", settings);
    var jobs = send(healthy, 10);
    fallBehind(Behind.STREAM);
    moveUnheard();
    receive(lost, 4, 30).forEach(held -> delete(lost, held));
    cluster.simulation.runFor(2_000);
    recoverWithTheSourceDown();
    var poll = cluster.call(2, queue(lost), new Call.Receive(10, 30, 20_000, 77, false));

    cluster.feedAll();

    assertThat(TestCluster.bodies(cluster.finish(poll))).isEqualTo(jobs.subList(4, 10));
  }

  @ParameterizedTest
  @CsvSource({"0,true", "1,true", "0,false", "1,false"})
  void leasesAndDeletesHoldThoughBothSidesLoseTheMove(int acceptedFirst, boolean isRedrive) {
    cluster = new TestCluster(71, 3, 2);
    var source = queueOn(0, "source", TestCluster.SETTINGS);
    var target = neighbour();
    var jobs = send(source, 20);
    starveNodeOne(Groups.state(0), Groups.stream(SHARD));
    move(source, target, isRedrive, 20);
    receive(target, 5, 30).forEach(message -> delete(target, message));
    var held = receive(target, 5, 3_600);
    cluster.simulation.runFor(200);
    cluster.wipe(2);
    cluster.wipe(3);
    cluster.feedAll();
    cluster.start(2, 3);
    cluster.simulation.runFor(15_000);

    for (int shard : List.of(Groups.CATALOG_SHARD, acceptedFirst, 1 - acceptedFirst)) {
      cluster.on(1, node -> node.admin().acceptLoss(shard, Set.of()));
      cluster.simulation.runFor(shard == acceptedFirst ? UNTIL_RETIRED_MILLIS : 30_000);
    }

    var visible = new ArrayList<>(drain(source));
    visible.addAll(drain(target));
    assertThat(visible).isEqualTo(jobs.subList(10, 20));
    assertThat(held).extracting(message -> delete(target, message)).containsOnly(Verdict.OK);
  }

  @Test
  void leasesAreKeptThoughTheSourceNeverHeardOfTheArrivals() {
    send(healthy, 10);
    fallBehind(Behind.STREAM);
    moveUnheard();
    var held = receive(lost, 10, 3_600);
    cluster.simulation.runFor(2_000);
    recoverWithTheSourceDown();

    cluster.feedAll();
    cluster.simulation.runFor(30_000);

    assertThat(call(lost, new Call.Count()).inFlight()).isEqualTo(10);
    assertThat(held).extracting(message -> delete(lost, message)).containsOnly(Verdict.OK);
  }

  @ParameterizedTest
  @CsvSource({"1,false", "3,false", "1,true"})
  void leaseHoldsAfterSeveralLostMoves(int trips, boolean isMiddlePurged) {
    var middle = neighbour();
    var jobs = send(lost, 20);
    fallBehind(Behind.STREAM);
    for (int i = 0; i < trips; i++) {
      move(lost, middle, /* isRedrive= */ i > 0, 20);
      move(middle, lost, /* isRedrive= */ true, 20);
    }
    if (isMiddlePurged) purge(middle);
    var held = receive(lost, 10, 3_600);
    cluster.simulation.runFor(200);

    loseTheOthersAndRecover();
    cluster.simulation.runFor(10_000);

    assertThat(drain(middle)).isEmpty();
    assertThat(drain(lost)).isEqualTo(jobs.subList(10, 20));
    assertThat(held).extracting(message -> delete(lost, message)).containsOnly(Verdict.OK);
  }

  @Test
  void notesOfLeasesAreRemovedAfterTheirMessages() {
    send(healthy, 10);
    fallBehind(Behind.STREAM);
    move(healthy, lost, /* isRedrive= */ true, 10);
    receive(lost, 10, 0);
    cluster.simulation.runFor(200);
    loseTheOthersAndRecover();
    var state = cluster.node(1).shards().getLast().state();
    long besideProfile = 2 * queue(lost).parts().getFirst().subject() + 1;
    assertThat(state.keyAfter(besideProfile, 1L << 60)).isNotEqualTo(StateStore.NO_KEY);

    assertThat(drain(lost)).hasSize(10);
    cluster.simulation.runFor(UNTIL_RETIRED_MILLIS);

    assertThat(state.keyAfter(besideProfile, 1L << 60)).isEqualTo(StateStore.NO_KEY);
  }
}

package com.tidewell.tideq.cluster.recovery;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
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
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 survives a loss, and has missed moves in one of its stores or in both. */
class UndoneMovesTest extends LostShardScenario {
  private static final int UNTIL_RETIRED_MILLIS = 480_000;

  /** The stores that node 1 no longer hears of. */
  enum Behind {
    STREAM,
    STATE,
    BOTH;

    int[] groups(int shard) {
      return switch (this) {
        case STREAM -> new int[] {Groups.stream(shard)};
        case STATE -> new int[] {Groups.state(shard)};
        case BOTH -> new int[] {Groups.stream(shard), Groups.state(shard)};
      };
    }
  }

  @ParameterizedTest
  @CsvSource({"true,1000", "false,1000", "true,480000", "false,480000"})
  void arrivalsThatWereLostAreMadeAgain(boolean isRedrive, int laterMillis) {
    var target = neighbour();
    var jobs = send(lost, 200);
    fallBehind(Behind.STREAM);
    move(lost, target, isRedrive, 200);
    cluster.simulation.runFor(laterMillis);

    loseTheOthersAndRecover();

    assertThat(drain(lost)).isEmpty();
    assertThat(drain(target)).isEqualTo(jobs);
  }

  /** A full replica drops what its leader has released, to make room for a snapshot. */
  @Test
  void fullReplicaKeepsTheBodiesWhoseArrivalsItHasNoRoomFor() {
    cluster.kill(1);
    cluster.disk(1).setCapacity(4 << 20);
    cluster.start(1);
    cluster.awaitReady();
    var target = neighbour();
    var filler = neighbour("filler");
    var jobs = send(lost, 100);
    for (int i = 0; i < 100; i++) {
      send(filler, 10, 0, "x".repeat(8_000));
      cluster.simulation.runFor(100);
    }
    move(lost, target, /* isRedrive= */ false, 100);
    cluster.simulation.runFor(60_000);
    var survivor = cluster.node(1).shards().getLast().stream();
    assertThat(survivor.last(queue(target).parts().getFirst().subject())).isZero();
    cluster.kill(1, 4, 5);
    cluster.disk(1).setCapacity(64 << 20);
    cluster.start(1);

    loseTheOthersAndRecover();

    // Which queue has them depends on whether its state store has had room.
    var held = new ArrayList<>(drain(lost));
    held.addAll(drain(target));
    assertThat(held).isEqualTo(jobs);
  }

  @ParameterizedTest
  @EnumSource
  void deadLettersOfAHealthySourceKeepTheirIdsAndCounts(Behind behind) {
    send(healthy, 200);
    fallBehind(behind);
    move(healthy, lost, /* isRedrive= */ false, 200);
    var before = call(lost, new Call.ListMessages(0, 200)).messages();
    cluster.simulation.runFor(UNTIL_RETIRED_MILLIS);

    loseTheOthersAndRecover();

    assertThat(call(lost, new Call.ListMessages(0, 200)).messages())
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("sequence", "serial")
        .isEqualTo(before);
    assertThat(drain(healthy)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void sourceThatIsDeletedOrPurgedSinceStillMakesThemAgain(boolean isDeleted, boolean isLostToo) {
    var source = isLostToo ? neighbour() : healthy;
    var jobs = send(source, 50);
    fallBehind(Behind.STREAM);
    move(source, lost, /* isRedrive= */ true, 50);
    if (isDeleted) deleteQueue(source);
    else purge(source);
    cluster.simulation.runFor(30_000);

    loseTheOthersAndRecover();

    assertThat(drain(lost)).isEqualTo(jobs);
  }

  @ParameterizedTest
  @CsvSource({
    "STREAM,true,300",
    "STATE,true,300",
    "BOTH,true,300",
    "STATE,false,300",
    "BOTH,false,300",
    "STREAM,true,480000",
    "STATE,true,480000",
    "BOTH,true,480000",
    "BOTH,false,480000"
  })
  void messagesThatReachedAHealthyShardAreThereAlone(
      Behind behind, boolean isRedrive, int laterMillis) {
    var jobs = send(lost, 200);
    fallBehind(behind);
    move(lost, healthy, isRedrive, 200);
    receive(healthy, 10, 30).forEach(held -> delete(healthy, held));
    cluster.simulation.runFor(laterMillis);

    loseTheOthersAndRecover();

    assertThat(drain(lost)).isEmpty();
    assertThat(drain(healthy)).isEqualTo(jobs.subList(10, 200));
  }

  @Test
  void morePagesOfMovesThanOneAreRecalled() {
    var jobs = send(lost, 2_500);
    fallBehind(Behind.BOTH);
    move(lost, healthy, /* isRedrive= */ true, 2_500);

    loseTheOthersAndRecover();

    assertThat(drain(lost)).isEmpty();
    assertThat(drain(healthy)).isEqualTo(jobs);
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void whatTheTargetKnowsToBeGoneStaysGone(boolean arePurged, boolean isSourceLostToo) {
    var source = isSourceLostToo ? neighbour() : healthy;
    var jobs = send(source, 20);
    fallBehind(Behind.STREAM);
    move(source, lost, /* isRedrive= */ false, 20);
    if (arePurged) purge(lost);
    else receive(lost, 10, 30).forEach(held -> delete(lost, held));
    cluster.simulation.runFor(200);

    loseTheOthersAndRecover();
    cluster.simulation.runFor(10_000);

    assertThat(drain(source)).isEmpty();
    assertThat(drain(lost)).isEqualTo(arePurged ? List.of() : jobs.subList(10, 20));
  }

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

  @Test
  void messagesThatHadLeftADeletedQueueOutlastTheLossOfBothMoves() {
    var middle = neighbour();
    var jobs = send(lost, 20);
    fallBehind(Behind.STREAM);
    move(lost, middle, /* isRedrive= */ true, 20);
    receive(middle, 5, 900);
    move(middle, lost, /* isRedrive= */ true, 15);
    receive(lost, 5, 30).forEach(held -> delete(lost, held));
    deleteQueue(middle);
    cluster.simulation.runFor(30_000);

    loseTheOthersAndRecover();
    cluster.simulation.runFor(10_000);

    assertThat(drain(lost)).isEqualTo(jobs.subList(10, 20));
  }

  @ParameterizedTest
  @CsvSource({"kept,true", "purged,true", "deleted,true", "kept,false", "deleted,false"})
  void deletedQueuesPassOnWhatHadLeftThem(String sourceIs, boolean isSourceLostToo) {
    var source = isSourceLostToo ? neighbour("source") : healthy;
    var middles = isSourceLostToo ? List.of(neighbour()) : List.of(neighbour(), neighbour("next"));
    var jobs = send(source, 20);
    fallBehind(Behind.STREAM);
    move(source, middles.getFirst(), /* isRedrive= */ false, 20);
    if (middles.size() > 1) move(middles.getFirst(), middles.getLast(), /* isRedrive= */ false, 20);
    move(middles.getLast(), lost, /* isRedrive= */ true, 20);
    var held = receive(lost, 10, 3_600);
    middles.forEach(this::deleteQueue);
    if (sourceIs.equals("purged")) purge(source);
    if (sourceIs.equals("deleted")) deleteQueue(source);
    cluster.simulation.runFor(30_000);

    loseTheOthersAndRecover();
    cluster.simulation.runFor(2 * UNTIL_RETIRED_MILLIS);

    assertThat(drain(lost)).isEqualTo(jobs.subList(10, 20));
    assertThat(held).extracting(message -> delete(lost, message)).containsOnly(Verdict.OK);
    if (!sourceIs.equals("deleted")) assertThat(drain(source)).isEmpty();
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

  @ParameterizedTest
  @ValueSource(ints = {1_000, UNTIL_RETIRED_MILLIS})
  void deletedMessagesAmongThemStayDeleted(int laterMillis) {
    var target = neighbour();
    var jobs = new ArrayList<>(send(lost, 10));
    fallBehind(Behind.STREAM);
    for (var held : receive(lost, 10, 0)) {
      if (held.sequence() % 2 == 1) continue;
      delete(lost, held);
      jobs.remove(held.payload().asUtf8());
    }
    move(lost, target, /* isRedrive= */ false, 5);
    cluster.simulation.runFor(laterMillis);

    loseTheOthersAndRecover();

    assertThat(drain(lost)).isEmpty();
    assertThat(drain(target)).isEqualTo(jobs);
  }

  @Test
  void purgedMessagesBeforeThemStayPurged() {
    var target = neighbour();
    send(lost, 50, 0, " is cancelled");
    purge(lost);
    var kept = send(lost, 1);
    var purgedLater = neighbour("other");
    send(purgedLater, 50, 0, " is cancelled");
    fallBehind(Behind.STREAM);
    purge(purgedLater);
    send(purgedLater, 1);
    move(lost, target, /* isRedrive= */ false, 1);
    move(purgedLater, target, /* isRedrive= */ false, 2);
    cluster.simulation.runFor(1_000);

    loseTheOthersAndRecover();

    assertThat(drain(lost)).isEmpty();
    assertThat(drain(purgedLater)).isEmpty();
    assertThat(drain(target)).isEqualTo(kept);
  }

  @ParameterizedTest
  @CsvSource({
    "STREAM,STREAM,0",
    "STREAM,STREAM,1",
    "BOTH,STATE,0",
    "BOTH,STATE,1",
    "STATE,BOTH,0",
    "STREAM,BOTH,1",
    "BOTH,BOTH,0"
  })
  void lossOfBothShardsInEitherOrderLeavesEachMessageOnce(
      Behind atSource, Behind atTarget, int acceptedFirst) {
    cluster = new TestCluster(71, 3, 2);
    var queues = cluster.queueOnEachShard(1);
    var source = queues.getFirst().name();
    var target = queues.getLast().name();
    var jobs = send(source, 200);
    starveNodeOne(Ints.concat(atSource.groups(0), atTarget.groups(1)));
    move(source, target, /* isRedrive= */ true, 200);
    cluster.simulation.runFor(10_000);
    cluster.wipe(2);
    cluster.wipe(3);
    cluster.feedAll();
    cluster.start(2, 3);
    cluster.simulation.runFor(15_000);

    for (int shard : List.of(Groups.CATALOG_SHARD, acceptedFirst, 1 - acceptedFirst)) {
      cluster.on(1, node -> node.admin().acceptLoss(shard, Set.of()));
      cluster.simulation.runFor(30_000);
      if (shard >= 0) awaitRecovery(queues.get(shard).name());
    }

    var held = new ArrayList<>(drain(source));
    held.addAll(drain(target));
    assertThat(held).isEqualTo(jobs);
  }

  @ParameterizedTest
  @EnumSource
  void secondLossAfterARoundTripLeavesEachMessageOnce(Behind behind) {
    var jobs = send(healthy, 40);
    fallBehind(Behind.STREAM);
    move(healthy, lost, /* isRedrive= */ true, 40);
    loseTheOthersAndRecover();
    fallBehind(behind);
    move(lost, healthy, /* isRedrive= */ true, 40);
    move(healthy, lost, /* isRedrive= */ true, 40);

    loseTheOthersAndRecover();

    assertThat(drain(healthy)).isEmpty();
    assertThat(drain(lost)).isEqualTo(jobs);
  }

  @ParameterizedTest
  @EnumSource
  void messagesThatHadMovedOnFromTheirTargetAreNotMovedToItAgain(Behind behind) {
    var jobs = send(healthy, 40);
    fallBehind(behind);
    move(healthy, lost, /* isRedrive= */ false, 40);
    cluster.simulation.runFor(20_000);
    move(lost, healthy, /* isRedrive= */ true, 40);

    loseTheOthersAndRecover();
    cluster.simulation.runFor(10_000);

    assertThat(drain(lost)).isEmpty();
    assertThat(drain(healthy)).isEqualTo(jobs);
  }

  /** The loss may also come before the shard has heard that they have arrived. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 6, 8, 11, 15, 20, 1_000})
  void messagesWhoseNextMoveIsNotYetSettledAreNotMovedAgainEither(int lossAfterMillis) {
    var jobs = send(healthy, 40);
    fallBehind(Behind.STREAM);
    move(healthy, lost, /* isRedrive= */ false, 40);
    cluster.kill(3);
    cluster.simulation.runFor(5_000);
    startRedrive(lost, healthy, 0);
    cluster.simulation.runFor(lossAfterMillis);

    loseTheOthersAndRecover();
    cluster.simulation.runFor(30_000);

    var held = new ArrayList<>(drain(healthy));
    held.addAll(drain(lost));
    assertThat(held).containsExactlyInAnyOrderElementsOf(jobs);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nextMoveMayStayUnsettledForLongerThanRecordsAreKept(boolean doesLeadChange) {
    var jobs = send(healthy, 40);
    fallBehind(Behind.STREAM);
    move(healthy, lost, /* isRedrive= */ false, 40);
    cluster.network.isolate(3);
    cluster.simulation.runFor(3_000);
    cluster.starve(3, Groups.stream(0));
    cluster.network.heal();
    cluster.simulation.runFor(3_000);
    move(lost, healthy, /* isRedrive= */ true, 40);
    cluster.kill(4, 5);
    cluster.feedAll();
    cluster.starve(3, Groups.stream(0));

    acceptLoss();
    awaitRecovery();
    cluster.simulation.runFor(UNTIL_RETIRED_MILLIS);
    if (doesLeadChange) {
      int leader = cluster.leader(SHARD);
      cluster.kill(leader);
      cluster.start(leader);
    }
    cluster.simulation.runFor(UNTIL_RETIRED_MILLIS);

    assertThat(drain(lost)).isEmpty();
    assertThat(drain(healthy)).isEqualTo(jobs);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void unsettledNextMoveCountsThoughBothStoresMissedIt(boolean isMiddleDeleted) {
    var jobs = send(healthy, 10);
    fallBehind(Behind.BOTH);
    move(healthy, lost, /* isRedrive= */ false, 10);
    cluster.network.isolate(3);
    cluster.simulation.runFor(3_000);
    cluster.starve(3, Groups.stream(0));
    cluster.network.heal();
    cluster.simulation.runFor(3_000);
    move(lost, healthy, /* isRedrive= */ true, 10);
    if (isMiddleDeleted) deleteQueue(lost);

    cluster.kill(4, 5);
    cluster.feedAll();
    cluster.starve(3, Groups.stream(0));
    acceptLoss();
    cluster.simulation.runFor(60_000);

    if (!isMiddleDeleted) assertThat(drain(lost)).isEmpty();
    assertThat(drain(healthy)).isEqualTo(jobs);
  }

  /** Serial numbers skip under a new leader, so the survivor cannot work them out. */
  @ParameterizedTest
  @CsvSource({
    "STREAM,kept",
    "STREAM,purged",
    "STREAM,deleted",
    "BOTH,kept",
    "BOTH,purged",
    "BOTH,deleted"
  })
  void nextMoveIsMadeOnceThoughTheSourceNeverHeardOfTheFirst(Behind behind, String middleIs) {
    cluster = new TestCluster(71, 5, 3);
    healthy = queueOn(0, "source", TestCluster.SETTINGS);
    lost = neighbour();
    var last = queueOn(2, "last", TestCluster.SETTINGS);
    var jobs = send(healthy, 10);
    fallBehind(behind);
    int leader = cluster.leader(SHARD);
    cluster.kill(leader);
    cluster.start(leader);
    cluster.simulation.runFor(20_000);
    moveUnheard();
    move(lost, last, /* isRedrive= */ true, 10);
    if (middleIs.equals("deleted")) deleteQueue(lost);

    cluster.kill(4, 5);
    cluster.feedAll();
    starveTheHealthyShard();
    acceptLoss();
    cluster.simulation.runFor(60_000);
    if (middleIs.equals("purged")) {
      send(lost, 1);
      purge(lost);
    }
    cluster.simulation.runFor(UNTIL_RETIRED_MILLIS);
    cluster.feedAll();
    cluster.simulation.runFor(60_000);

    assertThat(drain(healthy)).isEmpty();
    if (!middleIs.equals("deleted")) assertThat(drain(lost)).isEmpty();
    assertThat(drain(last)).isEqualTo(jobs);
  }

  @ParameterizedTest
  @CsvSource({
    "STATE,STREAM,STATE,012",
    "STATE,STREAM,STATE,210",
    "STATE,STREAM,STREAM,012",
    "STATE,BOTH,STATE,012",
    "STATE,BOTH,STATE,102",
    "STATE,BOTH,STATE,210",
    "STATE,BOTH,STREAM,012",
    "STREAM,BOTH,STATE,012",
    "STREAM,BOTH,STREAM,210"
  })
  void lossOfThreeShardsLeavesAMessageThatMovedTwiceOnce(
      Behind atSource, Behind atMiddle, Behind atLast, String order) {
    cluster = new TestCluster(71, 3, 3);
    var names = cluster.queueOnEachShard(1).stream().map(each -> each.name()).toList();
    var jobs = send(names.get(0), 20);
    starveNodeOne(Ints.concat(atSource.groups(0), atMiddle.groups(1), atLast.groups(2)));
    move(names.get(0), names.get(1), /* isRedrive= */ false, 20);
    move(names.get(1), names.get(2), /* isRedrive= */ true, 20);

    cluster.wipe(2);
    cluster.wipe(3);
    cluster.feedAll();
    cluster.start(2, 3);
    cluster.simulation.runFor(15_000);
    cluster.on(1, node -> node.admin().acceptLoss(Groups.CATALOG_SHARD, Set.of()));
    for (int i = 0; i < order.length(); i++) {
      cluster.simulation.runFor(UNTIL_RETIRED_MILLIS);
      int shard = order.charAt(i) - '0';
      cluster.on(1, node -> node.admin().acceptLoss(shard, Set.of()));
    }
    cluster.simulation.runFor(60_000);

    assertThat(names.stream().flatMap(name -> drain(name).stream()))
        .containsExactlyInAnyOrderElementsOf(jobs);
  }

  @Test
  void lossOfFourShardsLeavesAMessageThatMovedThreeTimesOnce() {
    cluster = new TestCluster(72, 3, 4);
    var names = cluster.queueOnEachShard(1).stream().map(each -> each.name()).toList();
    var jobs = send(names.get(0), 20);
    starveNodeOne(Groups.state(0), Groups.state(1), Groups.stream(1), Groups.stream(2));
    for (int i = 1; i < 4; i++) move(names.get(i - 1), names.get(i), /* isRedrive= */ i > 1, 20);
    cluster.simulation.runFor(500);

    cluster.wipe(2);
    cluster.wipe(3);
    cluster.feedAll();
    cluster.start(2, 3);
    for (int shard : List.of(Groups.CATALOG_SHARD, 0, 1, 2, 3)) {
      cluster.simulation.runFor(20_000);
      cluster.on(1, node -> node.admin().acceptLoss(shard, Set.of()));
    }
    cluster.simulation.runFor(90_000);

    assertThat(names.stream().flatMap(name -> drain(name).stream()))
        .containsExactlyInAnyOrderElementsOf(jobs);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void messagesThatWereDeletedAfterSeveralLostMovesStayDeleted(int trips) {
    var target = neighbour();
    var jobs = send(lost, 20);
    fallBehind(Behind.STREAM);
    for (int i = 0; i < trips; i++) {
      move(lost, target, /* isRedrive= */ true, 20);
      move(target, lost, /* isRedrive= */ true, 20);
    }
    receive(lost, 10, 30).forEach(held -> delete(lost, held));
    cluster.simulation.runFor(200);

    loseTheOthersAndRecover();
    cluster.simulation.runFor(10_000);

    var held = new ArrayList<>(drain(lost));
    held.addAll(drain(target));
    assertThat(held).isEqualTo(jobs.subList(10, 20));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void sourceMayStayAwayForLongerThanRecordsAreKept(boolean haveMovedOn) {
    cluster = new TestCluster(71, 3, 2);
    var source = queueOn(0, "source", TestCluster.SETTINGS);
    var target = neighbour();
    var last = haveMovedOn ? neighbour("last") : target;
    var jobs = send(source, 20);
    fallBehind(Behind.STREAM);
    move(source, target, /* isRedrive= */ true, 20);
    cluster.simulation.runFor(17_000);
    if (haveMovedOn) move(target, last, /* isRedrive= */ true, 20);
    receive(last, 10, 30).forEach(held -> delete(last, held));
    cluster.simulation.runFor(200);
    cluster.wipe(2);
    cluster.wipe(3);
    cluster.feedAll();
    cluster.start(2, 3);
    cluster.simulation.runFor(15_000);

    for (int shard : List.of(Groups.CATALOG_SHARD, SHARD, 0)) {
      cluster.on(1, node -> node.admin().acceptLoss(shard, Set.of()));
      cluster.simulation.runFor(shard == SHARD ? 2 * UNTIL_RETIRED_MILLIS : 30_000);
    }

    var held = new ArrayList<>(drain(source));
    held.addAll(drain(target));
    held.addAll(drain(last));
    assertThat(held).isEqualTo(jobs.subList(10, 20));
  }

  @Test
  void newMovesOfAFifoQueueWaitBehindThoseThatAreMadeAgain() {
    var fifo = QueueSettings.plain(new Rules(true, 345_600, 120_000, null), 30, 1 << 20);
    var source = queueOn(0, "source", fifo);
    var target = queueOn(SHARD, "target", fifo);
    var jobs = new ArrayList<>(send(source, 600));
    fallBehind(Behind.STREAM);
    move(source, target, /* isRedrive= */ true, 600);
    cluster.kill(4, 5);
    jobs.addAll(send(source, 10, 0, " is later"));
    startRedrive(source, target, 0);

    loseTheOthersAndRecover();
    awaitVisible(target, 610);

    var arrived = new ArrayList<String>();
    for (var held = receive(target, 10, 30); !held.isEmpty(); held = receive(target, 10, 30)) {
      held.forEach(message -> arrived.add(message.payload().asUtf8()));
      held.forEach(message -> delete(target, message));
    }
    assertThat(arrived).isEqualTo(jobs);
  }

  @Test
  void moveToAQueueWhoseWholeLifeTheSurvivorMissedComesBack() {
    var jobs = send(healthy, 10);
    fallBehind(Behind.BOTH);
    var target = neighbour();
    var part = queue(target).parts().getFirst();
    deleteQueue(target);
    cluster.kill(4, 5);
    call(healthy, new Call.StartTask(1, part, 0));

    loseTheOthersAndRecover();

    awaitVisible(healthy, 10);
    assertThat(drain(healthy)).isEqualTo(jobs);
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 24));
  }

  /** The two stores stop at different moments, and the recovery is cut short too. */
  @ParameterizedTest
  @MethodSource("seeds")
  void lossAmidARedriveLeavesEachMessageOnce(long seed) {
    startCluster(seed);
    var random = cluster.simulation.random();
    var source = seed % 3 == 0 ? healthy : lost;
    var target = seed % 3 == 1 ? healthy : neighbour();
    var jobs = send(source, 1_500);
    fallBehind(Behind.STREAM);
    cluster.feedAll();
    cluster.simulation.runFor(2_000);
    startRedrive(source, target, 200);
    for (int group : Behind.values()[random.nextInt(3)].groups(SHARD)) {
      cluster.simulation.runFor(random.nextInt(1, 2_500));
      cluster.starve(1, group);
    }
    cluster.simulation.runFor(random.nextInt(1, random.nextInt(4) > 0 ? 3_000 : 500_000));

    cluster.kill(4, 5);
    cluster.feedAll();
    acceptLoss();
    for (int cuts = random.nextInt(3); cuts > 0; cuts--) {
      cluster.simulation.runFor(random.nextInt(1, 3_000));
      int leader = cluster.leader(SHARD);
      cluster.cutPower(leader);
      cluster.start(leader);
    }
    cluster.simulation.runFor(30_000);

    var held = new ArrayList<>(drain(source));
    held.addAll(drain(target));
    assertThat(held).containsExactlyInAnyOrderElementsOf(jobs);
  }

  /** Another queue on the shard that is lost. */
  private String neighbour() {
    return neighbour("neighbour");
  }

  private String neighbour(String prefix) {
    return queueOn(SHARD, prefix, TestCluster.SETTINGS);
  }

  private String queueOn(int shard, String prefix, QueueSettings settings) {
    for (int i = 0; ; i++) {
      var name = prefix + "-" + i;
      var queue = cluster.on(2, node -> node.directory().create(ACCOUNT, name, settings));
      if (TestCluster.shardOf(queue) == shard) return name;
    }
  }

  private void deleteQueue(String name) {
    cluster.on(2, node -> node.directory().delete(ACCOUNT, name));
  }

  private void fallBehind(Behind behind) {
    starveNodeOne(behind.groups(SHARD));
  }

  /** It has no leader until all nodes are fed again. */
  private void stopTheHealthyShard() {
    int leader = cluster.leader(0);
    starveTheHealthyShard();
    cluster.cutPower(leader);
    cluster.start(leader);
  }

  private void starveTheHealthyShard() {
    for (int node = 1; node <= 5; node++) cluster.starve(node, Groups.state(0));
  }

  private void recoverWithTheSourceDown() {
    cluster.kill(4, 5);
    cluster.feedAll();
    starveTheHealthyShard();
    acceptLoss();
    awaitRecovery();
    cluster.eventually(120_000, () -> isRebuilt(4) && isRebuilt(5));
  }

  /** The source stops between the arrival of its first batch and its note of that. */
  private void moveUnheard() {
    long subject = queue(lost).parts().getFirst().subject();
    var shards = cluster.node(cluster.leader(SHARD)).shards();
    var task = new Call.StartTask(1, queue(lost).parts().getFirst(), 0);
    var _ = cluster.call(2, queue(healthy), task);
    cluster.simulation.runUntil(
        () -> shards.stream().anyMatch(each -> each.stream().last(subject) > 0));
    stopTheHealthyShard();
    cluster.simulation.runFor(5_000);
  }
}

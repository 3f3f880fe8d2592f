package com.tidewell.tideq.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.tidewell.tideq.api.Reply.Verdict;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.queue.store.Stores;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A loss undoes the move of a message that has moved on since. */
class UndoneOnwardMovesTest extends UndoneMovesScenario {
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
      call(lost, cluster.firstAttemptAt(2, "later"));
      raiseFloorOverAll(lost);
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

  /** As a purge does. The call itself is refused while a shard is silent. */
  private void raiseFloorOverAll(String name) {
    long subject = queue(name).parts().getFirst().subject();
    var local =
        cluster.node(cluster.leader(SHARD)).shards().stream()
            .filter(each -> each.shard() == SHARD)
            .findAny()
            .orElseThrow();
    var stores = new Stores(local.loop(), local.stream(), local.state());
    boolean isRaised =
        cluster.simulation.await(
            done -> stores.purgeThrough(subject, local.stream().last(subject), done));
    assertThat(isRaised).isTrue();
  }
}

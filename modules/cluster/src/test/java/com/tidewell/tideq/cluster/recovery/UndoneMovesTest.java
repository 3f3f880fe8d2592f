package com.tidewell.tideq.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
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

/** A move that a loss has undone leaves its message in one queue. */
class UndoneMovesTest extends UndoneMovesScenario {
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
      if (shard >= 0) awaitLeader(queues.get(shard).name());
    }

    var held = new ArrayList<>(drain(source));
    held.addAll(drain(target));
    assertThat(held).isEqualTo(jobs);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whatTheTargetKnowsToBeGoneStaysGoneThoughBothSidesLoseTheMove(boolean isDeleted) {
    cluster = new TestCluster(71, 3, 2);
    var source = queueOn(0, "source", TestCluster.SETTINGS);
    var target = neighbour();
    send(source, 1_500);
    starveNodeOne(Groups.state(0), Groups.stream(0), Groups.stream(SHARD));
    move(source, target, /* isRedrive= */ true, 1_500);
    if (isDeleted) deleteQueue(target);
    else purge(target);
    cluster.simulation.runFor(UNTIL_RETIRED_MILLIS);
    cluster.wipe(2);
    cluster.wipe(3);
    cluster.feedAll();
    cluster.start(2, 3);
    cluster.simulation.runFor(15_000);

    for (int shard : List.of(Groups.CATALOG_SHARD, 0, SHARD))
      cluster.on(1, node -> node.admin().acceptLoss(shard, Set.of()));
    cluster.simulation.runFor(30_000);

    assertThat(drain(source)).isEmpty();
    if (!isDeleted) assertThat(drain(target)).isEmpty();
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
    for (int group : List.of(Behind.values()).get(random.nextInt(3)).groups(SHARD)) {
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
}

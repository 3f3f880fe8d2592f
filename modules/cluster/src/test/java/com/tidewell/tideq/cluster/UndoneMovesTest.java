package com.tidewell.tideq.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.DedupKey;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 survives a loss. Its state store knows of moves that its stream has missed. */
class UndoneMovesTest extends LostShardScenario {
  private static final int UNTIL_RETIRED_MILLIS = 420_000;

  @ParameterizedTest
  @CsvSource({"true,1000", "false,1000", "true,420000", "false,420000"})
  void messagesWhoseArrivalWasLostAreBackInTheirSource(boolean isRedrive, int laterMillis) {
    var target = neighbour();
    var jobs = send(lost, 200);
    letNodeOneFallBehind(SHARD);
    if (isRedrive) startRedrive(lost, target, 0);
    else deadLetterAll(lost, target);
    awaitVisible(target, 200);
    cluster.simulation.runFor(laterMillis);

    loseNodesFourAndFive(target);

    assertThat(drain(lost)).isEqualTo(jobs);
    assertThat(drain(target)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, UNTIL_RETIRED_MILLIS})
  void messagesThatReachedAHealthyShardAreThereAlone(int laterMillis) {
    var jobs = send(lost, 200);
    letNodeOneFallBehind(SHARD);
    startRedrive(lost, healthy, 0);
    awaitVisible(healthy, 200);
    cluster.simulation.runFor(laterMillis);

    loseNodesFourAndFive(healthy);

    assertThat(drain(lost)).isEmpty();
    assertThat(drain(healthy)).isEqualTo(jobs);
  }

  @Test
  void deletedMessagesAmongThemStayDeleted() {
    var target = neighbour();
    var jobs = new ArrayList<>(send(lost, 10));
    letNodeOneFallBehind(SHARD);
    for (var held : call(lost, new Call.Receive(10, 0, 0, 7, false)).messages()) {
      if (held.sequence() % 2 == 1) continue;
      call(lost, new Call.Delete(List.of(new Receipt(held.sequence(), held.claim()))));
      jobs.remove(held.payload().asUtf8());
    }
    deadLetterAll(lost, target);
    awaitVisible(target, 5);
    cluster.simulation.runFor(1_000);

    loseNodesFourAndFive(target);

    assertThat(drain(lost)).isEqualTo(jobs);
  }

  @Test
  @KnownBug("After accept-loss, an undone move can bring back other messages of its source")
  void purgedMessagesBeforeThemStayPurged() {
    var target = neighbour();
    var purged = send(lost, 50, 0, " is cancelled");
    letNodeOneFallBehind(SHARD);
    call(lost, new Call.Purge(new DedupKey(1, 2, 0)));
    send(lost, 1);
    deadLetterAll(lost, target);
    awaitVisible(target, 1);
    cluster.simulation.runFor(1_000);

    loseNodesFourAndFive(target);

    assertThat(drain(lost)).doesNotContainAnyElementsOf(purged);
  }

  @Test
  void sourceWaitsForTheLossOfItsTargetsShardToBeAcceptedToo() {
    cluster = new TestCluster(71, 3, 2);
    var queues = cluster.queueOnEachShard(1);
    var source = queues.getFirst().name();
    var target = queues.getLast().name();
    var jobs = send(source, 200);
    letNodeOneFallBehind(0, 1);
    startRedrive(source, target, 0);
    awaitVisible(target, 200);
    cluster.simulation.runFor(1_000);
    cluster.wipe(2);
    cluster.wipe(3);
    cluster.feedAll();
    cluster.start(2, 3);
    cluster.simulation.runFor(15_000);

    for (int shard : List.of(Groups.CATALOG_SHARD, 0, 1)) {
      cluster.on(1, node -> node.admin().acceptLoss(shard, Set.of()));
      cluster.simulation.runFor(30_000);
    }

    assertThat(drain(source)).isEqualTo(jobs);
    assertThat(drain(target)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, UNTIL_RETIRED_MILLIS})
  void secondLossKeepsMessagesWhoseCopiesWereDeadLettered(int laterMillis) {
    var target = neighbour();
    var jobs = send(lost, 40);
    cluster.simulation.runFor(500);
    acceptLoss();
    letNodeOneMissTheCopy();
    cluster.start(1, 2, 3);
    awaitSalvage();
    awaitSalvage(target);
    deadLetterAll(lost, target);
    awaitVisible(target, 40);
    cluster.simulation.runFor(laterMillis);

    loseNodesFourAndFive(target);

    assertThat(drain(lost)).isEqualTo(jobs);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondLossKeepsThoseThatCameBackUnlessTheyWerePurgedSince(boolean arePurged) {
    var target = neighbour();
    var jobs = send(lost, 40);
    letNodeOneFallBehind(SHARD);
    startRedrive(lost, target, 0);
    awaitVisible(target, 40);
    cluster.simulation.runFor(UNTIL_RETIRED_MILLIS);
    cluster.kill(4, 5);
    cluster.feedAll();
    acceptLoss();
    letNodeOneMissTheCopy();
    cluster.start(1, 2, 3);
    awaitSalvage();
    assertThat(drain(lost)).isEqualTo(jobs);
    if (arePurged) call(lost, new Call.Purge(new DedupKey(1, 2, 0)));
    cluster.simulation.runFor(1_000);

    loseNodesFourAndFive(target);

    assertThat(drain(lost)).isEqualTo(arePurged ? List.of() : jobs);
  }

  /** The last moves that the stream has can be in both queues. */
  @ParameterizedTest
  @MethodSource("com.tidewell.tideq.cluster.SalvageTest#seeds")
  void streamThatStopsAmidARedriveLosesNothing(long seed) {
    startCluster(seed);
    var random = cluster.simulation.random();
    var target = neighbour();
    var jobs = send(lost, 1_500);
    startRedrive(lost, target, 200);
    cluster.simulation.runFor(random.nextInt(1, 5_000));
    letNodeOneFallBehind(SHARD);
    cluster.simulation.runFor(random.nextInt(1, random.nextBoolean() ? 5_000 : 500_000));

    cluster.kill(4, 5);
    cluster.feedAll();
    acceptLoss();
    for (int cuts = random.nextInt(3); cuts > 0; cuts--) {
      cluster.simulation.runFor(random.nextInt(1, 3_000));
      int leader = cluster.leader(SHARD);
      cluster.cutPower(leader);
      cluster.start(leader);
    }

    var held = new ArrayList<>(drain(lost));
    assertThat(held).doesNotHaveDuplicates().isSubsetOf(jobs);
    held.addAll(drain(target));
    assertThat(held).containsAll(jobs);
  }

  @Test
  void leaderThatHasYetToHearOfTheLossReleasesNothing() {
    var target = neighbour();
    var jobs = send(lost, 200);
    letNodeOneFallBehind(SHARD);
    startRedrive(lost, target, 0);
    awaitVisible(target, 200);
    cluster.simulation.runFor(1_000);

    acceptLossUnknownToTheNextLeader();
    cluster.simulation.runFor(10_000);
    letEveryoneHear();

    assertThat(drain(lost)).isEqualTo(jobs);
  }

  /** The state store has finished the numbers that the stream would give out next. */
  @Test
  void leaderThatHasYetToHearOfTheLossLosesNoSend() {
    var route = cluster.lookUp(4, lost);
    letNodeOneFallBehind(SHARD);
    send(lost, 10);
    call(lost, new Call.Purge(new DedupKey(1, 2, 0)));
    cluster.simulation.runFor(1_000);

    acceptLossUnknownToTheNextLeader();
    boolean isAcknowledged = succeeds(cluster.call(4, route, cluster.sendOf("job")));
    letEveryoneHear();

    assertThat(drain(lost)).isEqualTo(isAcknowledged ? List.of("job") : List.of());
  }

  /** It leaves nodes 1, 2 and 3 down. */
  private void acceptLossUnknownToTheNextLeader() {
    cluster.kill(4, 5);
    cluster.feedAll();
    loseBothDisks();
    List.of(4, 5).forEach(node -> cluster.starvePort(node, Ports.CATALOG));
    cluster.on(2, node -> node.admin().acceptLoss(SHARD, Set.of()));
    letNodeOneMissTheCopy();
    cluster.simulation.runFor(5_000);
  }

  private void letEveryoneHear() {
    cluster.feedAll();
    cluster.start(1, 2, 3);
    cluster.simulation.runFor(10_000);
  }

  /** Another queue on the shard that is lost. */
  private String neighbour() {
    for (int i = 0; ; i++) {
      var queue = cluster.create(1, "neighbour-" + i);
      if (queue.parts().getFirst().shard() == SHARD) return queue.name();
    }
  }

  /** It is cut off first, so that it leads nothing. */
  private void letNodeOneFallBehind(int... shards) {
    cluster.simulation.runFor(500);
    cluster.network.isolate(1);
    cluster.simulation.runFor(3_000);
    for (int shard : shards) cluster.starve(1, Groups.stream(shard));
    cluster.network.heal();
    cluster.simulation.runFor(1_000);
  }

  private void deadLetterAll(String source, String dead) {
    link(source, dead);
    failAll(source);
  }

  private void loseNodesFourAndFive(String target) {
    cluster.kill(4, 5);
    cluster.feedAll();
    acceptLoss();
    awaitSalvage(target);
  }

  private List<String> drain(String name) {
    awaitSalvage(name);
    return cluster.drain(2, queue(name));
  }
}

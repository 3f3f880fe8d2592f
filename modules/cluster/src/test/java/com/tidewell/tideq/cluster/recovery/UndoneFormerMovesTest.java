package com.tidewell.tideq.cluster.recovery;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1's streams miss moves before the upgrade is finalized. It then survives alone. */
class UndoneFormerMovesTest extends LostShardScenario {
  private static final int UNTIL_RETIRED_MILLIS = 480_000;

  UndoneFormerMovesTest() {
    cluster = TestCluster.unfinalized(71, 3, 2);
  }

  @ParameterizedTest
  @CsvSource({"0,0,1000", "0,0,480000", "0,1,1000", "0,1,480000", "1,0,1000", "1,0,480000"})
  void messagesWhoseArrivalsWereLostAreBackInTheirSource(int from, int to, int laterMillis) {
    var source = create(from, "source", TestCluster.SETTINGS);
    var target = create(to, "target", TestCluster.SETTINGS);
    var jobs = send(source, 600);
    var serials = serials(source);
    starveStreams();
    redrive(source, target, 600);
    cluster.simulation.runFor(laterMillis);

    loseTheOthersAndFinalize();

    assertThat(serials(source)).isEqualTo(serials);
    assertThat(serials(target)).isEmpty();
    redrive(source, target, 600);
    assertThat(drain(source)).isEmpty();
    assertThat(drain(target)).isEqualTo(jobs);
  }

  @Test
  @KnownBug(
      "A loss can lose or double messages that moved before an upgrade from 0.2.0 was finalized")
  void messagesWhoseSourceHasFreedTheirBodiesAreInOneQueue() {
    assertThatEachIsInOneQueueAfterALossOf(Groups.stream(1));
  }

  @Test
  @KnownBug(
      "A loss can lose or double messages that moved before an upgrade from 0.2.0 was finalized")
  void messagesWhoseSourceHasLostTheirMovesAreInOneQueue() {
    assertThatEachIsInOneQueueAfterALossOf(Groups.stream(0), Groups.state(0));
  }

  private void assertThatEachIsInOneQueueAfterALossOf(int... groups) {
    var source = create(0, "source", TestCluster.SETTINGS);
    var target = create(1, "target", TestCluster.SETTINGS);
    var jobs = send(source, 20);
    starveNodeOne(groups);
    redrive(source, target, 20);
    cluster.simulation.runFor(10_000);

    loseTheOthersAndFinalize();

    assertThat(List.of(source, target)).flatMap(this::drain).isEqualTo(jobs);
  }

  /** To wait for every replica would mend the two above, and break this. */
  @Test
  void deadLetterDoesNotHoldUpItsGroupWhileOneNodeIsDown() {
    var fifo = QueueSettings.plain(new Rules(true, 345_600, 120_000, null), 30, 1 << 20);
    var source = create(0, "source", fifo);
    var target = create(1, "target", fifo);
    var jobs = send(source, 2);
    link(source, target);
    cluster.kill(3);
    cluster.simulation.runFor(5_000);

    receive(source, 1, 0);
    var next = new ArrayList<>(receive(source, 1, 3_600));
    cluster.simulation.runFor(60_000);
    next.addAll(receive(source, 1, 3_600));

    assertThat(next).map(each -> each.payload().asUtf8()).containsExactly(jobs.getLast());
    assertThat(drain(target)).containsExactly(jobs.getFirst());
  }

  @Test
  void messagesThatArrivedOrWereDeletedStayAway() {
    var source = create(0, "source", TestCluster.SETTINGS);
    var target = create(1, "target", TestCluster.SETTINGS);
    var arrived = send(source, 5, 0, " arrives");
    redrive(source, target, 5);
    var jobs = send(source, 20);
    starveStreams();
    receive(source, 10, 30).forEach(held -> delete(source, held));
    redrive(source, target, 15);

    loseTheOthersAndFinalize();

    assertThat(drain(source)).isEqualTo(jobs.subList(10, 20));
    assertThat(drain(target)).isEqualTo(arrived);
  }

  @Test
  void nothingReturnsIfTheTargetHasEveryMove() {
    var source = create(0, "source", TestCluster.SETTINGS);
    var target = create(1, "target", TestCluster.SETTINGS);
    var jobs = send(source, 20);
    starveNodeOne(Groups.stream(0));
    receive(source, 10, 30).forEach(held -> delete(source, held));
    redrive(source, target, 10);
    cluster.simulation.runFor(UNTIL_RETIRED_MILLIS);

    loseTheOthersAndFinalize();

    assertThat(drain(source)).isEmpty();
    assertThat(drain(target)).isEqualTo(jobs.subList(10, 20));
  }

  @Test
  void laterMessagesThatWerePurgedStayPurged() {
    var source = create(0, "source", TestCluster.SETTINGS);
    var target = create(0, "target", TestCluster.SETTINGS);
    var jobs = send(source, 10);
    send(source, 10, 900, " is cancelled");
    link(source, target);
    starveStreams();
    failAll(source);
    awaitVisible(target, 10);
    purge(source);

    loseTheOthersAndFinalize();

    assertThat(serials(source)).hasSize(10);
    assertThat(drain(source)).isEqualTo(jobs);
  }

  /** The source's recovery may wait for its target's for longer than records are kept. */
  @ParameterizedTest
  @CsvSource({"0,30000", "1,30000", "1,480000"})
  void earlierMessagesThatWereJustPurgedStayPurged(int to, int millisBetweenShards) {
    var source = create(0, "source", TestCluster.SETTINGS);
    var jobs = moveUnseenAndPurge(source, create(to, "target", TestCluster.SETTINGS), 10);

    loseTheOthers();
    acceptLosses(millisBetweenShards, Groups.CATALOG_SHARD, 0, 1);
    cluster.simulation.runFor(30_000);

    assertThat(serials(source)).hasSize(10);
    assertThat(drain(source)).isEqualTo(jobs);
  }

  @Test
  void repairThatIsCutShortDoesNotTakeTheRecordsThatItRetiredForAPurge() {
    var source = create(0, "source", TestCluster.SETTINGS);
    var jobs = moveUnseenAndPurge(source, create(0, "target", TestCluster.SETTINGS), 600);
    long space = 2 * queue(source).parts().getFirst().subject();
    loseTheOthers();
    acceptLosses(30_000, Groups.CATALOG_SHARD, 1, 0);

    cluster.simulation.runUntil(
        () -> cluster.node(1).shards().getFirst().state().keyAfter(space, 0) > 100);
    assertThat(cluster.node(1).shards().getFirst().state().floor(space).key()).isEqualTo(610);
    cluster.kill(1);
    cluster.start(1);
    cluster.simulation.runFor(30_000);

    assertThat(serials(source)).hasSize(600);
    assertThat(drain(source)).isEqualTo(jobs);
  }

  @Test
  void recentMovesDoNotHideOlderOnesWhoseRecordsAreRetired() {
    var source = create(0, "source", TestCluster.SETTINGS);
    var target = create(0, "target", TestCluster.SETTINGS);
    send(source, 10);
    send(source, 10, 400, " is later");
    var serials = serials(source);
    link(source, target);
    starveStreams();
    failAll(source);
    cluster.simulation.runFor(UNTIL_RETIRED_MILLIS);
    failAll(source);
    awaitVisible(target, 20);

    loseTheOthersAndFinalize();

    assertThat(serials(source)).hasSize(20).isEqualTo(serials);
  }

  @Test
  void recordsThatWereRetiredBehindALeaseDoNotHideThem() {
    var source = create(0, "source", TestCluster.SETTINGS);
    var target = create(0, "target", TestCluster.SETTINGS);
    var jobs = send(source, 20);
    var held = receive(source, 1, 3_600).getFirst();
    link(source, target);
    starveStreams();
    failAll(source);
    cluster.simulation.runFor(UNTIL_RETIRED_MILLIS);

    loseTheOthersAndFinalize();

    assertThat(delete(source, held)).isEqualTo(Reply.Verdict.OK);
    assertThat(drain(source)).isEqualTo(jobs.subList(1, 20));
  }

  @Test
  void fifoGroupGetsThemBackInOrderOnceALaterLeaseHasEnded() {
    var fifo = QueueSettings.plain(new Rules(true, 345_600, 120_000, null), 30, 1 << 20);
    var source = create(0, "source", fifo);
    var target = create(0, "target", fifo);
    var jobs = send(source, 11);
    link(source, target);
    starveStreams();
    receive(source, 10, 0);
    var held = new ArrayList<>(receive(source, 1, 3_600));
    awaitVisible(target, 10);
    held.addAll(receive(source, 1, 3_600));

    loseTheOthersAndFinalize();

    assertThat(receive(source, 10, 30)).isEmpty();
    assertThat(delete(source, held.getFirst())).isEqualTo(Reply.Verdict.OK);
    assertThat(receive(source, 10, 30))
        .map(message -> message.payload().asUtf8())
        .isEqualTo(jobs.subList(0, 10));
  }

  @Test
  void fifoGroupThatAWorkerHoldsGetsNoSecondOne() {
    var fifo = QueueSettings.plain(new Rules(true, 345_600, 120_000, null), 30, 1 << 20);
    var source = create(0, "source", fifo);
    var target = create(0, "target", fifo);
    var jobs = send(source, 2);
    link(source, target);
    starveStreams();
    receive(source, 1, 0);
    receive(source, 1, 3_600);
    awaitVisible(target, 1);
    receive(source, 1, 3_600);

    loseTheOthersAndFinalize();

    assertThat(receive(source, 10, 30)).isEmpty();
    cluster.simulation.runFor(3_600_000);
    assertThat(receive(source, 10, 30))
        .map(message -> message.payload().asUtf8())
        .containsExactly(jobs.getFirst());
  }

  /** A group remembers 32 of its messages. */
  @ParameterizedTest
  @ValueSource(ints = {30, 40, 100})
  void fifoGroupStaysClosedHoweverManyReturnAheadOfItsLease(int count) {
    var fifo = QueueSettings.plain(new Rules(true, 345_600, 120_000, null), 30, 1 << 20);
    var source = create(0, "source", fifo);
    var target = create(0, "target", fifo);
    var jobs = send(source, count + 1);
    link(source, target);
    starveStreams();
    int failed = 0;
    while (failed < count) failed += receive(source, Math.min(10, count - failed), 0).size();
    var held = receive(source, 1, 3_600);
    while (held.isEmpty()) held = receive(source, 1, 3_600);
    awaitVisible(target, count);

    loseTheOthersAndFinalize();

    for (int i = 0; i < 3; i++) assertThat(receive(source, 10, 30)).isEmpty();
    assertThat(delete(source, held.getFirst())).isEqualTo(Reply.Verdict.OK);
    assertThat(receive(source, 10, 30))
        .map(message -> message.payload().asUtf8())
        .isEqualTo(jobs.subList(0, 10));
  }

  @Test
  void secondLossDoesNotBringThemBackOnceTheyArePurged() {
    var source = create(0, "source", TestCluster.SETTINGS);
    var target = create(0, "target", TestCluster.SETTINGS);
    send(source, 20);
    starveStreams();
    redrive(source, target, 20);
    loseTheOthersAndFinalize();
    assertThat(serials(source)).hasSize(20);
    starveStreams();
    purge(source);

    loseTheOthersAndFinalize();

    assertThat(drain(source)).isEmpty();
  }

  private String create(int shard, String prefix, QueueSettings settings) {
    for (int i = 0; ; i++) {
      var name = prefix + "-" + i;
      var queue = cluster.on(2, node -> node.directory().create(ACCOUNT, name, settings));
      if (TestCluster.shardOf(queue) == shard) return name;
    }
  }

  private void starveStreams() {
    starveNodeOne(Groups.stream(0), Groups.stream(1));
  }

  private void redrive(String source, String target, int countAfter) {
    startRedrive(source, target, 0);
    awaitVisible(target, countAfter);
  }

  /** Returns the jobs that moved. Ten earlier ones are purged. */
  private List<String> moveUnseenAndPurge(String source, String target, int count) {
    cluster.simulation.runFor(UNTIL_RETIRED_MILLIS);
    send(source, 10, 900, " is cancelled");
    var jobs = send(source, count);
    link(source, target);
    starveStreams();
    failAll(source);
    awaitVisible(target, count);
    purge(source);
    return jobs;
  }

  private void loseTheOthersAndFinalize() {
    loseTheOthers();
    acceptLosses(30_000, Groups.CATALOG_SHARD, 0, 1);
    cluster.simulation.runFor(30_000);
  }

  private void loseTheOthers() {
    cluster.simulation.runFor(1_000);
    cluster.wipe(2);
    cluster.wipe(3);
    cluster.feedAll();
    cluster.start(2, 3);
    cluster.simulation.runFor(15_000);
    cluster.finalizeUpgrade();
  }

  private void acceptLosses(int pauseMillis, int... shards) {
    for (int shard : shards) {
      cluster.simulation.runFor(pauseMillis);
      cluster.on(1, node -> node.admin().acceptLoss(shard, Set.of()));
    }
  }

  private List<Long> serials(String name) {
    var listed = call(name, new Call.ListMessages(0, 1_000)).messages();
    return listed.stream().map(Reply.Listed::serial).toList();
  }
}

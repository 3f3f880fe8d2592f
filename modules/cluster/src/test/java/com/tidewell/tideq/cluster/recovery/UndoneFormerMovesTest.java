package com.tidewell.tideq.cluster.recovery;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.cluster.OldDisks;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Node 1's streams missed moves from before version 7, and it has survived alone. The cluster is
 * migrated in that state.
 */
class UndoneFormerMovesTest extends LostShardScenario {

  private OldDisks old;
  private String source;
  private String target;

  @ParameterizedTest
  @CsvSource({"0,0,1000", "0,0,480000", "0,1,1000", "0,1,480000", "1,0,1000", "1,0,480000"})
  void messagesWhoseArrivalsWereLostAreBackInTheirSource(int from, int to, int laterMillis) {
    recoverOn("arrivals-lost-%d-%d-%d".formatted(from, to, laterMillis));

    assertThat(serials(source)).isEqualTo(formerSerials());
    assertThat(serials(target)).isEmpty();
    // Its first task had the number 1.
    call(source, new Call.StartTask(2, queue(target).parts().getFirst(), 0));
    awaitVisible(target, 600);
    assertThat(drain(source)).isEmpty();
    assertThat(drain(target)).isEqualTo(jobs(0, 600));
  }

  @Test
  @KnownBug(
      "Accepting a data loss just after an upgrade can lose or double messages that had moved between queues")
  void messagesWhoseSourceHasFreedTheirBodiesAreInOneQueue() {
    recoverOn("bodies-freed");

    assertThat(List.of(source, target)).flatMap(this::drain).isEqualTo(jobs(0, 20));
  }

  @Test
  @KnownBug(
      "Accepting a data loss just after an upgrade can lose or double messages that had moved between queues")
  void messagesWhoseSourceHasLostTheirMovesAreInOneQueue() {
    recoverOn("moves-lost");

    assertThat(List.of(source, target)).flatMap(this::drain).isEqualTo(jobs(0, 20));
  }

  @Test
  void messagesThatArrivedOrWereDeletedStayAway() {
    recoverOn("arrived-or-deleted");

    assertThat(drain(source)).isEqualTo(jobs(10, 20));
    assertThat(drain(target)).isEqualTo(jobs(0, 5).stream().map(job -> job + " arrives").toList());
  }

  @Test
  void nothingReturnsIfTheTargetHasEveryMove() {
    recoverOn("all-arrived");

    assertThat(drain(source)).isEmpty();
    assertThat(drain(target)).isEqualTo(jobs(10, 20));
  }

  @Test
  void laterMessagesThatWerePurgedStayPurged() {
    recoverOn("later-purged");

    assertThat(serials(source)).hasSize(10);
    assertThat(drain(source)).isEqualTo(jobs(0, 10));
  }

  /** The source's recovery may wait for its target's for longer than records are kept. */
  @ParameterizedTest
  @CsvSource({"0,30000", "1,30000", "1,480000"})
  void earlierMessagesThatWereJustPurgedStayPurged(int to, int millisBetweenShards) {
    startOn("earlier-purged-" + to);

    acceptLosses(millisBetweenShards, Groups.CATALOG_SHARD, 0, 1);
    cluster.simulation.runFor(30_000);

    assertThat(serials(source)).hasSize(10);
    assertThat(drain(source)).isEqualTo(jobs(0, 10));
  }

  @Test
  void repairThatIsCutShortDoesNotTakeTheRecordsThatItRetiredForAPurge() {
    startOn("earlier-purged-many");
    acceptLosses(30_000, Groups.CATALOG_SHARD, 1, 0);
    long space =
        2
            * cluster
                .node(1)
                .backend(0)
                .directory()
                .known(ACCOUNT, source)
                .parts()
                .getFirst()
                .subject();

    cluster.simulation.runUntil(
        () -> cluster.node(1).shards().getFirst().state().keyAfter(space, 0) > 100);
    assertThat(cluster.node(1).shards().getFirst().state().floor(space).key()).isEqualTo(610);
    cluster.kill(1);
    cluster.start(1);
    cluster.simulation.runFor(30_000);

    assertThat(serials(source)).hasSize(600);
    assertThat(drain(source)).isEqualTo(jobs(0, 600));
  }

  @Test
  void recentMovesDoNotHideOlderOnesWhoseRecordsAreRetired() {
    recoverOn("older-and-recent");

    assertThat(serials(source)).hasSize(20).isEqualTo(formerSerials());
  }

  @Test
  void recordsThatWereRetiredBehindALeaseDoNotHideThem() {
    recoverOn("behind-a-lease");

    assertThat(deleteTheHeldOne()).isEqualTo(Reply.Verdict.OK);
    assertThat(drain(source)).isEqualTo(jobs(1, 20));
  }

  @Test
  void fifoGroupThatAWorkerHoldsGetsNoSecondOne() {
    recoverOn("fifo-1");

    assertThat(receive(source, 10, 30)).isEmpty();
    cluster.simulation.runFor(3_600_000);
    assertThat(receive(source, 10, 30))
        .map(message -> message.payload().asUtf8())
        .isEqualTo(jobs(0, 1));
  }

  /** A group remembers 32 of its messages. */
  @ParameterizedTest
  @ValueSource(ints = {10, 30, 40, 100})
  void fifoGroupGetsThemBackInOrderOnceALaterLeaseHasEnded(int count) {
    recoverOn("fifo-" + count);

    for (int i = 0; i < 3; i++) assertThat(receive(source, 10, 30)).isEmpty();
    assertThat(deleteTheHeldOne()).isEqualTo(Reply.Verdict.OK);
    assertThat(receive(source, 10, 30))
        .map(message -> message.payload().asUtf8())
        .isEqualTo(jobs(0, 10));
  }

  @Test
  void secondLossDoesNotBringThemBackOnceTheyArePurged() {
    recoverOn("arrivals-lost-0-0-1000");
    assertThat(serials(source)).hasSize(600);
    starveNodeOne(Groups.stream(0), Groups.stream(1));
    purge(source);

    cluster.simulation.runFor(1_000);
    cluster.wipe(2);
    cluster.wipe(3);
    cluster.feedAll();
    cluster.start(2, 3);
    recover();

    assertThat(drain(source)).isEmpty();
  }

  private void startOn(String disks) {
    old = OldDisks.start(disks);
    cluster = old.cluster();
    source = old.notes().get("source");
    target = old.notes().get("target");
    cluster.simulation.runFor(15_000);
    cluster.finalizeUpgrade();
  }

  private void recoverOn(String disks) {
    startOn(disks);
    recover();
  }

  private void recover() {
    acceptLosses(30_000, Groups.CATALOG_SHARD, 0, 1);
    cluster.simulation.runFor(30_000);
  }

  private void acceptLosses(int pauseMillis, int... shards) {
    for (int shard : shards) {
      cluster.simulation.runFor(pauseMillis);
      cluster.on(1, node -> node.admin().acceptLoss(shard, Set.of()));
    }
  }

  private List<String> jobs(int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> source + " " + i).toList();
  }

  private Reply.Verdict deleteTheHeldOne() {
    var receipt = new Receipt(old.number("sequence"), old.number("claim"));
    return call(source, new Call.Delete(List.of(receipt))).verdicts().getFirst();
  }

  private List<Long> formerSerials() {
    return Splitter.on(',').splitToStream(old.notes().get("serials")).map(Long::valueOf).toList();
  }

  private List<Long> serials(String name) {
    var listed = call(name, new Call.ListMessages(0, 1_000)).messages();
    return listed.stream().map(Reply.Listed::serial).toList();
  }
}

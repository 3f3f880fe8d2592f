package com.tidewell.tideq.raft.snapshot;

import static com.tidewell.tideq.raft.Trio.numbers;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.raft.RaftSettings;
import com.tidewell.tideq.raft.Story;
import com.tidewell.tideq.raft.Trio;
import com.tidewell.tideq.raft.message.Message.Chunk;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SnapshotTest {
  private static final RaftSettings SHORT_WINDOW =
      RaftSettings.defaults().withWindow(16, 1 << 20).withBuffers(1 << 20, 256, 1 << 20);

  /** A round trip brings four pages, so that a pull over a slow link lasts. */
  private static final RaftSettings PAGE_BY_PAGE = SHORT_WINDOW.withBuffers(1 << 20, 32, 1 << 20);

  @Story
  void followerBehindTheWindowGetsASnapshotThatSurvivesAPowerCut(long seed) {
    var trio = new Trio(seed, SHORT_WINDOW, 0);
    int follower = leaveBehind(trio, 300);

    assertThat(trio.read(follower)).isEqualTo(numbers(1, 300));
    assertThat(trio.nodes.get(follower).snapshots).isOne();
    trio.write(301, 305);
    trio.read(follower);
    trio.nodes.powerCut(follower);
    trio.nodes.restart(follower);

    assertThat(trio.read(follower)).isEqualTo(numbers(1, 305));
  }

  @Story
  void snapshotIsAcknowledgedOnlyOnceItIsDurable(long seed) {
    var trio = new Trio(seed, SHORT_WINDOW, 0);
    int follower = leaveBehind(trio, 300);
    var leader = trio.replica(trio.leader());
    trio.nodes.disk(follower).setLatency(20_000, 30_000);

    trio.simulation.runUntil(() -> !trio.values(follower).isEmpty());
    trio.simulation.runUntil(() -> leader.status().members().get(follower - 1).lagEntries() == 0);
    trio.nodes.powerCut(follower);
    trio.nodes.restart(follower);

    assertThat(trio.values(follower)).isEqualTo(numbers(1, 300));
  }

  @Story
  void pullGoesOnWhereItWasAfterARestart(long seed) {
    var trio = new Trio(seed, PAGE_BY_PAGE, 0);
    int follower = leaveBehind(trio, 600);
    trio.nodes.network().delay(trio.leader(), follower, 50);
    trio.simulation.runUntil(() -> trio.sent(Chunk.class).size() >= 200);

    trio.nodes.powerCut(follower);
    trio.nodes.restart(follower);

    assertThat(trio.read(follower)).isEqualTo(numbers(1, 600));
    assertThat(trio.sent(Chunk.class))
        .filteredOn(chunk -> chunk.batch().fromKey().length() == 0)
        .hasSize(1);
  }

  @Story
  void aRoundTripBringsSeveralChunksAndNoneTwice(long seed) {
    var trio = new Trio(seed, SHORT_WINDOW, 0);
    int follower = leaveBehindSlowLinks(trio, 1_000);
    trio.simulation.runUntil(() -> !trio.sent(Chunk.class).isEmpty());
    long beganMillis = trio.simulation.nowMillis();

    trio.simulation.runUntil(() -> trio.nodes.get(follower).snapshots == 1);

    long roundTrips = (trio.simulation.nowMillis() - beganMillis) / 50;
    assertThat(trio.sent(Chunk.class))
        .hasSizeGreaterThan(3 * (int) roundTrips)
        .extracting(chunk -> chunk.batch().fromKey())
        .doesNotHaveDuplicates();
  }

  @Story
  void lostChunksAreSentAgainFromTheFirstThatIsMissing(long seed) {
    var trio = new Trio(seed, SHORT_WINDOW, 0);
    int follower = leaveBehindSlowLinks(trio, 1_000);
    trio.simulation.runUntil(() -> trio.sent(Chunk.class).size() >= 50);

    trio.nodes.network().cut(trio.leader(), follower);
    trio.simulation.runFor(100);
    trio.nodes.heal();

    assertThat(trio.read(follower)).isEqualTo(numbers(1, 1_000));
    var starts = trio.sent(Chunk.class).stream().map(chunk -> chunk.batch().fromKey()).toList();
    assertThat(starts.size() - Set.copyOf(starts).size()).isBetween(1, 4);
  }

  @Story
  void nextLeaderFinishesWhatADeadDonorBegan(long seed) {
    var trio = new Trio(seed, SHORT_WINDOW, 0);
    int follower = leaveBehind(trio, 300);
    trio.nodes.get(follower).prepareMillis = 2_000;
    trio.simulation.runUntil(() -> trio.nodes.get(follower).snapshots == 1);

    trio.nodes.crash(trio.leader());

    assertThat(trio.read(follower)).isEqualTo(numbers(1, 300));
  }

  @Story
  void followerThatAnswersLateGetsItsSnapshotThoughTheWindowMovesOn(long seed) {
    var trio = new Trio(seed, SHORT_WINDOW, 0);
    int follower = trio.follower(0);
    trio.nodes.crash(follower);
    trio.write(1, 50);
    trio.simulation.runFor(3_000);
    for (int node : Trio.FOUNDERS) {
      if (node != follower) trio.nodes.network().delay(follower, node, 200);
    }
    trio.nodes.restart(follower);

    writeSlowly(trio, 51, 200, 40);

    assertThat(trio.sent(Chunk.class)).isNotEmpty();
  }

  @Story
  void pullOutlastsManyLeadersAndTheirWindows(long seed) {
    var trio = new Trio(seed, PAGE_BY_PAGE, 0);
    int follower = leaveBehindSlowLinks(trio, 1_000);

    for (int first = 1_001; first < 1_400; first += 50) {
      writeSlowly(trio, first, first + 49, 40);
      passLeadAround(trio, follower);
    }

    assertThat(trio.values(follower)).hasSizeGreaterThan(1_000);
    assertThat(trio.sent(Chunk.class).stream().map(Chunk::snapshotId).distinct()).hasSize(1);
    assertThat(trio.read(follower)).isEqualTo(numbers(1, 1_400));
  }

  @Test
  @KnownBug("A deep replica that is far behind stays so while its leader changes every few seconds")
  void preparationOutlastsItsLeaders() {
    var trio = new Trio(1, SHORT_WINDOW, 0);
    int follower = leaveBehind(trio, 300);
    trio.nodes.get(follower).prepareMillis = 5_000;

    for (int change = 0; change < 10; change++) {
      trio.simulation.runFor(3_000);
      passLeadAround(trio, follower);
    }

    assertThat(trio.values(follower)).hasSize(300);
  }

  @Story
  void pullBeginsAnewWhenTheFormerLeaderHasLostItsSnapshot(long seed) {
    var trio = new Trio(seed, SHORT_WINDOW, 0);
    int follower = leaveBehindSlowLinks(trio, 1_000);
    int donor = trio.leader();
    trio.simulation.runUntil(() -> trio.sent(Chunk.class).size() >= 50);

    passLeadAround(trio, follower);
    trio.nodes.crash(donor);
    trio.nodes.restart(donor);

    assertThat(trio.read(follower)).isEqualTo(numbers(1, 1_000));
    assertThat(trio.sent(Chunk.class).stream().map(Chunk::snapshotId).distinct()).hasSize(2);
  }

  @Story
  void nextLeaderHasKeptTheEntriesThatFollowAnInstalledSnapshot(long seed) {
    var trio = new Trio(seed, SHORT_WINDOW.withBuffers(1 << 20, 256, 512), 0);
    int follower = leaveBehindSlowLinks(trio, 300);
    trio.simulation.runUntil(() -> trio.sent(Chunk.class).size() >= 10);
    trio.write(301, 600);
    trio.simulation.runUntil(() -> trio.values(follower).size() > 320);

    passLeadAround(trio, follower);

    assertThat(trio.read(follower)).isEqualTo(numbers(1, 600));
    assertThat(trio.nodes.get(follower).snapshots).isOne();
  }

  @Story
  void leaderThatCannotReadAnEntrySendsASnapshot(long seed) {
    var trio = new Trio(seed);
    int follower = leaveBehind(trio, 1_000);
    var disk = trio.nodes.disk(trio.leader());

    for (var file : disk.files("log").subList(1, 3)) disk.truncate(file, 4096);

    assertThat(trio.read(follower)).isEqualTo(numbers(1, 1_000));
    assertThat(trio.nodes.get(follower).snapshots).isOne();
  }

  @Story
  void snapshotThatOutlastsTheUsualWindowIsNotRepeated(long seed) {
    var trio = new Trio(seed, SHORT_WINDOW, 0);
    int follower = leaveBehind(trio, 300);
    trio.nodes.get(follower).prepareMillis = 2_000;

    writeSlowly(trio, 301, 700, 20);

    assertThat(trio.values(follower)).hasSizeGreaterThan(690);
    assertThat(trio.nodes.get(follower).snapshots).isOne();
  }

  @Story
  void snapshotThatOutlastsTheSpareEntriesTooIsFollowedByAnother(long seed) {
    var trio = new Trio(seed, SHORT_WINDOW, 0);
    int follower = leaveBehind(trio, 300);
    trio.nodes.get(follower).prepareMillis = 20_000;
    trio.simulation.runUntil(() -> trio.nodes.get(follower).snapshots == 1);
    trio.nodes.get(follower).prepareMillis = 2_000;

    trio.write(301, 900);
    writeSlowly(trio, 901, 1_200, 100);

    assertThat(trio.values(follower)).hasSizeGreaterThan(1_190);
    assertThat(trio.nodes.get(follower).snapshots).isEqualTo(2);
  }

  @Story
  void pagesAreNotPulledFasterThanCheckpointsTakeThemOffTheHeap(long seed) {
    var trio = new Trio(seed, SHORT_WINDOW.withBuffers(1 << 20, 4 << 10, 1 << 20), 0);
    int follower = leaveBehind(trio, 10_000);
    trio.simulation.runUntil(() -> !trio.sent(Chunk.class).isEmpty());

    trio.nodes.disk(follower).stall(5_000);
    trio.simulation.runFor(4_000);

    // The share of changed pages is 256 KiB, and each counts for 140 bytes.
    assertThat(trio.sent(Chunk.class).stream().mapToInt(c -> c.batch().pages().size()).sum())
        .isLessThan(2_500);
    assertThat(trio.read(follower)).isEqualTo(numbers(1, 10_000));
  }

  private static void writeSlowly(Trio trio, long first, long last, long pauseMillis) {
    for (long value = first; value <= last; value++) {
      trio.write(value, value);
      trio.simulation.runFor(pauseMillis);
    }
  }

  private static int leaveBehindSlowLinks(Trio trio, int count) {
    int follower = leaveBehind(trio, count);
    for (int node : Trio.FOUNDERS) {
      if (node != follower) trio.nodes.network().delay(node, follower, 50);
    }
    return follower;
  }

  /** Gives the lead to the one that neither has it nor lags. */
  private static void passLeadAround(Trio trio, int laggard) {
    int heir = 1 + 2 + 3 - trio.leader() - laggard;
    trio.replica(trio.leader()).transferLeadership(heir);
    trio.simulation.runUntil(() -> trio.nodes.currentLeader(Trio.GROUP) == heir);
  }

  /** Writes that many numbers while a follower is down, and starts it again. */
  private static int leaveBehind(Trio trio, int count) {
    int follower = trio.follower(0);
    trio.read(follower);
    trio.nodes.crash(follower);
    trio.write(1, count);
    trio.simulation.runFor(3_000);
    trio.nodes.restart(follower);
    trio.sent.clear();
    return follower;
  }
}

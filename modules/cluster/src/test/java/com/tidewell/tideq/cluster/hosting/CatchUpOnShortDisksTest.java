package com.tidewell.tideq.cluster.hosting;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.raft.RaftSettings;
import com.tidewell.tideq.simkit.KnownBug;
import com.tidewell.tideq.simkit.SimLink;
import com.tidewell.tideq.storage.StorageSettings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Three nodes whose disks of 16 MB are short of room, under traffic that never stops. Snapshots
 * come in small chunks from afar, so each outlasts many segments, as a deep shard's does.
 */
class CatchUpOnShortDisksTest {
  private static final long DISK_BYTES = 16 << 20;
  private static final String LARGE = "x".repeat(8_000);

  /** Four are under way at a time. */
  private static final int CHUNK_BYTES = 256;

  enum Obstacle {
    STALLED_DISK,
    SMALL_DISK,
    NO_BODIES
  }

  private TestCluster cluster;
  private Queue jobs;
  private Queue invoices;

  private void fillUntilShort(long seed) {
    cluster = new TestCluster(seed, 3, 1);
    cluster.raftSettings = RaftSettings.defaults().withBuffers(8 << 20, CHUNK_BYTES, 4 << 20);
    cluster.replaceAfterMillis = 3_600_000;
    cluster.kill(1, 2, 3);
    for (int node = 1; node <= 3; node++) cluster.disk(node).setCapacity(DISK_BYTES);
    cluster.start(1, 2, 3);
    cluster.awaitReady();
    var backlog = cluster.create(1, "backlog");
    jobs = cluster.create(1, "jobs");
    invoices = cluster.on(1, node -> node.directory().create(ACCOUNT + 1, "invoices", SETTINGS));
    for (int rounds = 0; rounds < 3; rounds++) {
      while (!cluster.storage(1).stats().shortOfRoom()) {
        assertThat(trySend(backlog, LARGE)).isTrue();
        cluster.simulation.runFor(20);
      }
      cluster.simulation.runFor(10_000);
    }
  }

  @CanIgnoreReturnValue
  private boolean trySend(Queue queue, String body) {
    var sent = cluster.call(1, queue, cluster.sendOf(body));
    cluster.simulation.runUntil(sent::isDone);
    if (!sent.isCompletedExceptionally()) return true;
    assertThat(cluster.refusal(sent)).isEqualTo(Refusal.DISK_FULL);
    return false;
  }

  /** Returns whether the job was taken. */
  @CanIgnoreReturnValue
  private boolean runOneJob() {
    boolean isTaken = trySend(jobs, LARGE);
    for (var job : cluster.finish(cluster.poll(1, jobs, 0)).messages()) {
      var receipt = new Receipt(job.sequence(), job.claim());
      cluster.finish(cluster.call(1, jobs, new Call.Delete(List.of(receipt))));
    }
    cluster.simulation.runFor(150);
    return isTaken;
  }

  /** Returns how many were refused. */
  @CanIgnoreReturnValue
  private int runJobs(int count) {
    int refused = 0;
    for (int i = 0; i < count; i++) if (!runOneJob()) refused++;
    return refused;
  }

  private void putFarAway(int node) {
    for (int peer = 1; peer <= 3; peer++) if (peer != node) cluster.network.delay(node, peer, 200);
  }

  private boolean isCloseBehind(int node) {
    return List.of(Groups.stream(0), Groups.state(0)).stream()
        .allMatch(group ->
            cluster.leaders(group).stream()
                .flatMap(id -> cluster.node(id).replicas().get(group).status().members().stream())
                .anyMatch(each -> each.node() == node && each.voter() && each.lagEntries() < 10));
  }

  private void demandCatchUpUnderTraffic(int node) {
    for (int job = 0; job < 20 || !isCloseBehind(node); job++) {
      assertThat(job).as("jobs while it catches up").isLessThan(600);
      runOneJob();
      if (job % 10 == 0) assertThat(trySend(invoices, "invoice")).as("a small tenant").isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void restartedReplicaGetsLevelAndThenAllSendsAreTakenAgain(long seed) {
    fillUntilShort(seed);
    cluster.kill(3);
    runJobs(100);
    putFarAway(3);
    cluster.start(3);

    demandCatchUpUnderTraffic(3);

    runJobs(50);
    assertThat(runJobs(50)).isZero();
  }

  @Test
  void fullerOfTheTwoCurrentReplicasSetsTheRoomMeanwhile() {
    fillUntilShort(1);
    cluster.disk(2).setCapacity(2 * DISK_BYTES);
    cluster.kill(3);
    cluster.disk(3).setCapacity(2 * DISK_BYTES);
    runJobs(100);
    cluster.disk(1).leaveFree(StorageSettings.tiny().reserveBytes() + 300_000);
    putFarAway(3);
    cluster.start(3);

    for (int job = 0; job < 20 || !isCloseBehind(3); job++) {
      assertThat(job).as("jobs while it catches up").isLessThan(600);
      runOneJob();
      assertThat(cluster.storage(1).stats().full()).isFalse();
    }
  }

  @Test
  @KnownBug("On full disks, a deep replica may catch up only once traffic falls")
  void replicaGetsLevelThoughRefusedSendsWouldFillWhatIsLeft() {
    fillUntilShort(1);
    cluster.kill(3);
    runJobs(100);
    long reserveBytes = StorageSettings.tiny().reserveBytes();
    for (int node = 1; node <= 2; node++) cluster.disk(node).leaveFree(reserveBytes / 2);
    putFarAway(3);
    cluster.start(3);

    for (int job = 0; job < 20 || !isCloseBehind(3); job++) {
      assertThat(job).as("jobs while it catches up").isLessThan(400);
      runOneJob();
      for (int retry = 0; retry < 3; retry++) trySend(jobs, LARGE);
    }
  }

  @Test
  void nodeThatIsAddedForRoomGetsTheShard() {
    fillUntilShort(1);
    putFarAway(4);
    cluster.join(1, 4, "");
    cluster.on(1, node -> node.admin().setDraining(3, true));

    demandCatchUpUnderTraffic(4);
  }

  private void narrowLinksTo(int node, long bytesPerSecond) {
    var capacity = new SimLink.Capacity(bytesPerSecond, 16 << 10, 384 << 10);
    for (int peer = 1; peer <= 3; peer++) {
      if (peer != node) cluster.network.setCapacity(peer, node, capacity);
    }
  }

  @Test
  void followerThatIsSlowerThanTheTrafficStopsNobody() {
    fillUntilShort(1);
    narrowLinksTo(3, 25_000);

    runJobs(200);

    assertThat(runJobs(800)).isZero();
    assertThat(isCloseBehind(3)).isFalse();
  }

  @Test
  void snapshotThatIsSlowerThanTheTrafficStopsNobodyForGood() {
    fillUntilShort(1);
    cluster.wipe(3);
    narrowLinksTo(3, 25_000);
    cluster.start(3);

    runJobs(1_400);

    assertThat(runJobs(400)).isZero();
    assertThat(isCloseBehind(3)).isFalse();
  }

  @ParameterizedTest
  @EnumSource
  void replicaThatCannotGetLevelStopsNobodyForLong(Obstacle obstacle) {
    fillUntilShort(1);
    cluster.wipe(3);
    if (obstacle == Obstacle.SMALL_DISK) cluster.disk(3).setCapacity(DISK_BYTES / 2);
    if (obstacle == Obstacle.NO_BODIES) cluster.setBodyTraffic(3, 0, false);
    cluster.network.delay(3, 1, 20);
    cluster.network.delay(3, 2, 20);
    cluster.start(3);
    runJobs(10);
    if (obstacle == Obstacle.STALLED_DISK) cluster.disk(3).stall(3_600_000);

    runJobs(400);

    assertThat(runJobs(400)).isZero();
    assertThat(isCloseBehind(3)).isFalse();
  }
}

package com.tidewell.tideq.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.ClusterStatus;
import com.tidewell.tideq.api.ClusterStatus.ShardStatus;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves toward nodes that have little room. */
class RoomForMovesTest {
  private static final String LARGE = "x".repeat(8_000);

  @Test
  void rebuildAfterADeathLeavesRoomForSends() {
    var cluster = new TestCluster(1, 4, 16);
    cluster.kill(1, 2, 3, 4);
    for (int node = 1; node <= 4; node++) cluster.disk(node).setCapacity(8 << 20);
    cluster.start(1, 2, 3, 4);
    cluster.awaitReady();
    var queues = cluster.queueOnEachShard(1);
    for (int i = 0; i < 56; i++) {
      for (var queue : queues) cluster.send(1, queue, LARGE);
      cluster.simulation.runFor(200);
    }

    cluster.kill(4);
    cluster.simulation.runFor(4 * TestCluster.REPLACE_AFTER_MILLIS);

    for (var queue : queues) cluster.send(1, queue, LARGE);
    assertThat(queues)
        .filteredOn(queue -> cluster.hosts(TestCluster.shardOf(queue)).size() == 3)
        .hasSizeGreaterThan(4);
    assertThat(cluster.on(1, node -> node.admin().status()).shards())
        .as("status names the shards that are left on the dead node")
        .anyMatch(ShardStatus::fitsNowhere)
        .allMatch(shard -> shard.fitsNowhere() == (cluster.hosts(shard.shard()).size() < 3));
  }

  @Test
  void replacementWithAnEqualDiskGetsAShardThatFillsHalfOfIt() {
    var cluster = new TestCluster(1, 3, 1);
    Queue queue = fillHalfOfEachDisk(cluster);

    cluster.kill(3);
    cluster.join(1, 4, "");
    cluster.kill(4);
    cluster.disk(4).setCapacity(8 << 20);
    cluster.start(4);
    cluster.simulation.runFor(3_000);
    cluster.on(1, node -> node.admin().setDraining(3, true));

    cluster.eventually(120_000, () -> cluster.hosts(0).equals(List.of(1, 2, 4)));
    cluster.send(4, queue, LARGE);
    assertThat(cluster.drain(4, queue)).hasSize(501);
  }

  @ParameterizedTest
  @ValueSource(ints = {3_000, 4_200, 4_600, 5_000, 5_500, 6_000, 7_000})
  void twoSmallReplacementsLeaveAMajorityWithRoom(int diskKb) {
    var cluster = new TestCluster(1, 3, 1);
    Queue queue = fillHalfOfEachDisk(cluster);

    for (int old : List.of(2, 3)) {
      int fresh = old + 2;
      cluster.join(1, fresh, "");
      cluster.kill(fresh);
      cluster.disk(fresh).setCapacity(diskKb * 1024L);
      cluster.start(fresh);
      cluster.simulation.runFor(3_000);
      cluster.on(1, node -> node.admin().setDraining(old, true));
      cluster.simulation.runFor(120_000);
    }

    cluster.send(1, queue, LARGE);
    assertThat(cluster.drain(1, queue)).hasSize(501);
  }

  @Test
  void replacementOfAHostWithTwoShallowShardsGetsAllThatItHeld() {
    assertThat(shortShardsAfterReplacingTheFullestHost(100)).isEmpty();
  }

  @Test
  void replacementOfTheFullestHostWithAnEqualDiskGetsAllThatItHeld() {
    assertThat(shortShardsAfterReplacingTheFullestHost(360)).isEmpty();
  }

  /** Two shards that share only that host get so many messages each. */
  private static List<Integer> shortShardsAfterReplacingTheFullestHost(int messages) {
    var cluster = new TestCluster(1, 5, 5);
    cluster.kill(1, 2, 3, 4, 5);
    for (int node = 1; node <= 5; node++) cluster.disk(node).setCapacity(8 << 20);
    cluster.start(1, 2, 3, 4, 5);
    cluster.awaitReady();
    var queues = cluster.queueOnEachShard(1);
    int other =
        IntStream.range(1, 5)
            .filter(shard -> sharedWithShardZero(cluster, shard).size() == 1)
            .findFirst()
            .orElseThrow();
    int fullest = sharedWithShardZero(cluster, other).getFirst();
    for (int i = 0; i < messages; i++) {
      cluster.send(1, queues.getFirst(), LARGE);
      cluster.send(1, queues.get(other), LARGE);
      cluster.simulation.runFor(40);
    }
    cluster.simulation.runFor(25_000);

    cluster.kill(fullest);
    int via = cluster.running().getFirst();
    cluster.join(via, 6, "");
    cluster.kill(6);
    cluster.disk(6).setCapacity(8 << 20);
    cluster.start(6);
    cluster.simulation.runFor(3_000);
    cluster.on(via, node -> node.admin().setDraining(fullest, true));
    cluster.simulation.runFor(120_000);

    return IntStream.range(0, 5).filter(shard -> cluster.hosts(shard).size() < 3).boxed().toList();
  }

  private static List<Integer> sharedWithShardZero(TestCluster cluster, int shard) {
    return cluster.hosts(shard).stream().filter(cluster.hosts(0)::contains).toList();
  }

  private static Queue beginAMoveThatNodeFourHearsNothingOf(TestCluster cluster) {
    Queue queue = cluster.create(1, "orders");
    for (int i = 0; i < 100; i++) cluster.send(1, queue, LARGE);
    cluster.join(1, 4, "");
    cluster.starve(4, Groups.stream(0));
    cluster.on(1, node -> node.admin().setDraining(3, true));
    cluster.eventually(30_000, () -> cluster.hosts(0).contains(4));
    return queue;
  }

  /** A node measures its room every 200 ms. */
  @ParameterizedTest
  @MethodSource("phases")
  void nodeThatHasSeenItsDiskFillInAMoveDropsItsReplicaWhileStillFull(int phaseMillis) {
    var cluster = new TestCluster(phaseMillis, 3, 1);
    Queue queue = beginAMoveThatNodeFourHearsNothingOf(cluster);
    cluster.simulation.runFor(phaseMillis);
    cluster.disk(4).leaveFree(300 << 10);
    cluster.simulation.runFor(200);
    cluster.feedAll();

    cluster.join(1, 5, "");

    cluster.eventually(120_000, () -> cluster.hosts(0).equals(List.of(1, 2, 5)));
    assertThat(cluster.drain(5, queue)).hasSize(100);
  }

  static IntStream phases() {
    return IntStream.rangeClosed(1, 20).map(step -> 10 * step);
  }

  /** The bodies may come before its next measure, and take its last byte. */
  @Test
  void moveToANodeThatFillsUpGoesToAnother() {
    var cluster = new TestCluster(1, 3, 1);
    Queue queue = beginAMoveThatNodeFourHearsNothingOf(cluster);
    cluster.disk(4).leaveFree(300 << 10);
    cluster.feedAll();

    cluster.join(1, 5, "");

    cluster.eventually(120_000, () -> voters(cluster).equals(List.of(1, 2, 5)));
    assertThat(cluster.drain(5, queue)).hasSize(100);
    // A device with no room at all cannot record the drop.
    cluster.disk(4).freeUp();
    cluster.eventually(5_000, () -> cluster.hosts(0).equals(List.of(1, 2, 5)));
  }

  /** Empty while the shard's move goes on. */
  private static List<Integer> voters(TestCluster cluster) {
    var shard = cluster.status(1).shards().getFirst();
    if (shard.joining() != 0 || shard.leaving() != 0) return List.of();
    return shard.stream().replicas().stream()
        .filter(replica -> !replica.learner())
        .map(ClusterStatus.ReplicaStatus::node)
        .toList();
  }

  private static Queue fillHalfOfEachDisk(TestCluster cluster) {
    cluster.kill(1, 2, 3);
    for (int node = 1; node <= 3; node++) cluster.disk(node).setCapacity(8 << 20);
    cluster.start(1, 2, 3);
    cluster.awaitReady();
    Queue queue = cluster.create(1, "orders");
    for (int i = 0; i < 500; i++) {
      cluster.send(1, queue, LARGE);
      cluster.simulation.runFor(20);
    }
    return queue;
  }
}

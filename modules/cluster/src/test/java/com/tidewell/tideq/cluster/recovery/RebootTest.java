package com.tidewell.tideq.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.api.ClusterStatus.NodeStatus;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which returns of a disk need an operator. Node n is in zone n modulo 3. */
class RebootTest {
  private TestCluster cluster;
  private List<Queue> queues;

  @ParameterizedTest
  @ValueSource(ints = {9, 15})
  void rebootBesideALostZoneWaitsHoweverManyNodesRanThroughout(int nodes) {
    found(1, nodes);
    loseZone();

    reboot(1);
    cluster.simulation.runFor(20_000);

    assertThat(cluster.leaders(Groups.stream(0))).isEmpty();
    assertThat(vouch(1)).isPositive();
    assertAllServe(1);
  }

  @Test
  void crashesOfAllThatAreLeftBesideALostZoneNeedNoOperator() {
    found(1, 9);
    loseZone();

    cluster.start(1, 2, 4, 5, 7, 8);

    assertAllServe(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 9})
  void norDoesARebootOfAll(int nodes) {
    found(1, nodes);
    var all = cluster.running();

    all.forEach(cluster::cutPower);
    all.forEach(cluster::start);

    assertAllServe(1);
  }

  /** No mark counts on a migrated disk. */
  @ParameterizedTest
  @ValueSource(ints = {ClusterVersion.NONE, ClusterVersion.CURRENT})
  void norDoRollingRebootsWhichStopNoShard(int version) {
    cluster = TestCluster.onVersion(version, 1, 3, 3);
    queues = cluster.queueOnEachShard(1);

    for (int node = 1; node <= 3; node++) {
      cluster.cutPower(node);
      int other = node % 3 + 1;
      for (var queue : queues) cluster.send(other, queue, "order");
      cluster.start(node);
      cluster.awaitReady();
    }

    for (var queue : queues) assertThat(cluster.drain(1, queue)).hasSize(3);
  }

  @Test
  void rebootBesideADeadNodeOfThreeWaitsUntilAnOperatorVouches() {
    found(1, 3);
    loseZone();
    reboot(1);
    assertWaits(1);
    assertThat(vitals(1).vitals()).doesNotContainKey(NodeStatus.DISK_WENT_BACK);
    assertThat(vouch(2)).as("a node that does not wait").isZero();
    assertWaits(1);

    assertThat(vouch(1)).isEqualTo(4);

    assertAllServe(1);
  }

  @Test
  void diskThatItsMarkShowedToBeOldIsReportedAndTakesNobodysWordUntilItIsMadeGood() {
    found(1, 3);
    loseZone();
    var image = cluster.disk(1).image();
    cluster.send(1, queues.getFirst(), "later");
    cluster.kill(1, 2);
    cluster.disk(1).rollBack(image);

    cluster.start(1, 3);

    for (int reboots = 0; reboots < 2; reboots++) {
      assertWaits(1);
      assertThat(vitals(1).vitals()).containsKey(NodeStatus.DISK_WENT_BACK);
      assertThatThrownBy(() -> vouch(1)).hasMessageContaining("has gone back");
      reboot(1);
    }
    cluster.start(2);
    cluster.awaitReady();
    cluster.simulation.runFor(5_000);
    cluster.kill(2);
    reboot(1);
    assertWaits(1);
    assertThat(vouch(1)).isEqualTo(4);
    cluster.simulation.runFor(8_000);
    assertThat(cluster.drain(1, queues.getFirst())).containsExactly("order", "later");
  }

  /** Shard 0 is on 1, 2 and 3. The other six hold no replica of it. */
  @Test
  void witnessesTellAnOldDiskThoughTheyShareNoShardWithIt() {
    found(1, 9, 1);
    cluster.kill(3);
    cluster.simulation.runFor(5_000);
    var image = cluster.disk(1).image();
    cluster.send(1, queues.getFirst(), "later");
    cluster.simulation.runFor(1_100);

    returnWithout2(() -> {
      cluster.disk(1).rollBack(image);
      cluster.disk(1).setNeverGoesBack(true);
    });
  }

  /** To its witnesses, this is a node that died when the snapshot was taken. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void witnessesPassNoDiskFromTheLastWriteThatTheyHeardOf(boolean isLongAfter) {
    found(1, 9, 1);
    cluster.kill(3);
    cluster.simulation.runFor(5_000);
    var image = cluster.disk(1).image();
    for (int other = 4; other <= 9; other++) {
      for (int node : List.of(1, 2)) {
        cluster.network.cut(node, other);
        cluster.network.cut(other, node);
      }
    }
    if (isLongAfter) cluster.simulation.runFor(15_000);
    cluster.send(1, queues.getFirst(), "later");

    returnWithout2(() -> cluster.disk(1).rollBack(image));
  }

  @Test
  void witnessesCannotVouchForWhatWasWrittenWhileTheyWereCutOff() {
    found(1, 9, 1);
    cluster.kill(3);
    for (int other = 4; other <= 9; other++) {
      for (int node : List.of(1, 2)) {
        cluster.network.cut(node, other);
        cluster.network.cut(other, node);
      }
    }
    cluster.send(1, queues.getFirst(), "unheard");
    cluster.simulation.runFor(4_100);
    var image = cluster.disk(1).image();
    cluster.send(1, queues.getFirst(), "later");

    returnWithout2(() -> cluster.disk(1).rollBack(image));
  }

  @Test
  void norForWhatWasWrittenWhileTheyWereDown() {
    found(1, 9, 1);
    cluster.kill(3);
    cluster.simulation.runFor(5_000);
    var image = cluster.disk(1).image();
    cluster.kill(4, 5, 6, 7, 8, 9);
    cluster.simulation.runFor(5_000);
    cluster.send(1, queues.getFirst(), "later");

    returnWithout2(() -> {
      cluster.disk(1).rollBack(image);
      cluster.start(4, 5, 6, 7, 8, 9);
    });
  }

  /** Only 2 and 3 know in which groups it was rebuilt, and 3 could not save that. */
  @Test
  void norForAFormerDiskOnceTheNodeHasRunOnAnother() {
    found(1, 9, 1);
    // The lead must stay on 2, since no election can end while the disk of 3 is stalled.
    List.of(1, 3).forEach(id -> cluster.node(id).declineLeads(true));
    cluster.passLead(0, 2);
    cluster.simulation.runFor(5_000);
    cluster.kill(1);
    var former = cluster.disk(1).image();
    cluster.disk(1).wipe();
    cluster.disk(3).stall(5_000);
    cluster.start(1);
    cluster.simulation.runFor(4_000);
    cluster.cutPower(3);
    cluster.send(1, queues.getFirst(), "later");
    cluster.simulation.runFor(5_000);

    returnWithout2(() -> cluster.disk(1).rollBack(former));
  }

  /** Shard 2 is on 7, 8 and 9. The new zones follow that of 9, so their nodes are its witnesses. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norForWhatWasWrittenAfterJoinsHadReplacedThem(boolean newOnesRun) {
    found(1, 9, 3);
    cluster.kill(7);
    cluster.simulation.runFor(5_000);
    var image = cluster.disk(9).image();
    for (int id = 10; id <= 17; id++) {
      var member = TestCluster.founder(id, "z" + (20 + id)).asMember();
      cluster.on(1, node -> node.admin().addNode(member));
    }
    if (newOnesRun) {
      for (int id = 10; id <= 17; id++) {
        int added = id;
        cluster.on(1, node -> node.admin().setDraining(added, true));
        cluster.startJoined(id);
      }
    }
    cluster.simulation.runFor(5_000);
    // The voters of the catalog would hear of the write in passing.
    for (int voter = 1; voter <= 3; voter++) cluster.network.cut(9, voter);
    cluster.send(8, queues.getLast(), "later");
    cluster.simulation.runFor(5_000);

    cluster.kill(8);
    if (newOnesRun) cluster.kill(IntStream.rangeClosed(10, 17).toArray());
    cluster.cutPower(9);
    cluster.disk(9).rollBack(image);
    cluster.network.heal();
    cluster.start(7, 9);
    cluster.simulation.runFor(20_000);

    assertThat(cluster.leaders(Groups.stream(2))).isEmpty();
    cluster.start(8);
    cluster.simulation.runFor(10_000);
    assertThat(cluster.drain(8, queues.getLast())).containsExactly("order", "later");
  }

  private void returnWithout2(Runnable meanwhile) {
    assertThat(cluster.hosts(0)).containsExactly(1, 2);
    cluster.kill(2);
    cluster.cutPower(1);
    meanwhile.run();
    cluster.network.heal();
    cluster.start(1, 3);
    cluster.simulation.runFor(20_000);
    assertThat(cluster.leaders(Groups.stream(0))).isEmpty();

    cluster.start(2);
    cluster.awaitReady();
    assertThat(cluster.drain(3, queues.getFirst())).startsWith("order").endsWith("later");
  }

  private void found(long seed, int nodes) {
    found(seed, nodes, nodes);
  }

  private void found(long seed, int nodes, int shards) {
    var founders =
        IntStream.rangeClosed(1, nodes).mapToObj(id -> TestCluster.founder(id, "z" + (id - 1) % 3));
    cluster = new TestCluster(seed, shards, founders.toList());
    // No replica may be rebuilt elsewhere, which would end the wait by itself.
    cluster.replaceAfterMillis = 600_000;
    cluster.running().forEach(cluster::start);
    cluster.awaitReady();
    queues = cluster.queueOnEachShard(1);
    for (var queue : queues) cluster.send(1, queue, "order");
    cluster.simulation.runFor(5_000);
  }

  private void loseZone() {
    cluster.running().stream().filter(id -> id % 3 == 0).forEach(cluster::cutPower);
    cluster.simulation.runFor(5_000);
  }

  private void reboot(int node) {
    cluster.cutPower(node);
    cluster.simulation.runFor(12_000);
    cluster.start(node);
  }

  private long vouch(int node) {
    return cluster.on(1, each -> each.admin().vouchForDisk(node));
  }

  private NodeStatus vitals(int node) {
    return cluster.status(node).nodes().get(node - 1);
  }

  private void assertWaits(int node) {
    cluster.simulation.runFor(20_000);
    assertThat(cluster.leaders(Groups.stream(0))).isEmpty();
    assertThat(vitals(node).vitals()).containsEntry(NodeStatus.UNPROVEN, 4L);
  }

  private void assertAllServe(int node) {
    cluster.simulation.runFor(8_000);
    assertThat(vitals(node).vitals()).doesNotContainKey(NodeStatus.UNPROVEN);
    for (var queue : queues) assertThat(cluster.drain(node, queue)).containsExactly("order");
  }
}

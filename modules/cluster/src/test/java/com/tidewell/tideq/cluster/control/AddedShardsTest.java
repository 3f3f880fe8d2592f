package com.tidewell.tideq.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AddedShardsTest {
  private TestCluster cluster = new TestCluster(5, 3, 4);

  private int raiseTo(int total) {
    return cluster.on(1, node -> node.admin().addShards(total));
  }

  private Queue queueOn(int shard) {
    return IntStream.range(0, 100)
        .mapToObj(i -> cluster.create(1, "for-" + shard + "-" + i))
        .filter(queue -> TestCluster.shardOf(queue) == shard)
        .findFirst()
        .orElseThrow();
  }

  @Test
  void addedShardsTakeQueuesAndKeepThemThroughAPowerCutOfAll() {
    var old = cluster.create(1, "old");
    cluster.send(1, old, "before");

    assertThat(raiseTo(6)).isEqualTo(6);
    assertThat(raiseTo(6)).as("a repeat adds none").isEqualTo(6);
    var queue = queueOn(5);
    cluster.send(2, queue, "after");
    for (int node = 1; node <= 3; node++) cluster.cutPower(node);
    cluster.start(1, 2, 3);
    cluster.awaitReady();

    assertThat(cluster.status(3).shards()).hasSize(6);
    assertThat(cluster.drain(3, old)).containsExactly("before");
    assertThat(cluster.drain(3, queue)).containsExactly("after");
  }

  @Test
  void nodesThatOnceLostTheirDisksFoundAShard() {
    for (int node = 1; node <= 3; node++) {
      cluster.wipe(node);
      cluster.start(node);
      cluster.simulation.runFor(20_000);
    }

    raiseTo(5);

    var queue = queueOn(4);
    cluster.send(1, queue, "job");
    assertThat(cluster.drain(2, queue)).containsExactly("job");
  }

  @Test
  void wipedFounderDoesNotFoundItsShardAgainBesideOneThatLags() {
    raiseTo(5);
    var queue = queueOn(4);
    cluster.kill(3);
    cluster.send(1, queue, "job");
    cluster.wipe(2);
    cluster.kill(1);
    cluster.start(2, 3);
    cluster.simulation.runFor(30_000);
    assertThat(cluster.leaders(Groups.stream(4))).isEmpty();
    cluster.start(1);
    cluster.awaitReady();

    assertThat(cluster.drain(2, queue)).containsExactly("job");
  }

  @Test
  void nodesThatJoinAreToldToAddShardsAndShareThem() {
    assertThat(cluster.node(1).backend(0).admin().shardsToAdd()).isZero();
    for (int node = 4; node <= 6; node++) cluster.join(1, node, "");
    cluster.simulation.runFor(60_000);
    assertThat(cluster.node(1).backend(0).admin().shardsToAdd()).isEqualTo(4);

    raiseTo(8);
    var queue = queueOn(7);
    cluster.send(6, queue, "job");
    int drained = cluster.hosts(7).getLast();
    cluster.on(1, node -> node.admin().setDraining(drained, true));
    cluster.eventually(120_000, () -> cluster.node(drained).shards().isEmpty());

    assertThat(cluster.node(1).backend(0).admin().shardsToAdd()).isZero();
    assertThat(cluster.drain(drained, queue)).containsExactly("job");
  }

  /** The controller then plans five times a second, and surveys only every two. */
  @Test
  void shardThatIsAddedAmidAMoveIsFoundedBeforeItIsMoved() {
    cluster = new TestCluster(5, 4, 4);
    cluster.join(1, 5, "");
    cluster.eventually(60_000, () -> !cluster.node(5).shards().isEmpty());
    for (int node = 2; node <= 5; node++) cluster.starvePort(node, Ports.CATALOG);

    raiseTo(6);
    cluster.on(1, node -> node.admin().setDraining(2, true));
    cluster.simulation.runFor(3_000);
    cluster.feedAll();

    for (int shard : List.of(4, 5))
      cluster.eventually(60_000, () -> !cluster.leaders(Groups.stream(shard)).isEmpty());
  }

  @Test
  void clusterOfOneNodeCarriesItsAddedShardsToThree() {
    cluster = new TestCluster(5, 1, 2);
    raiseTo(3);
    var queue = queueOn(2);
    cluster.send(1, queue, "job");

    for (int node = 2; node <= 3; node++) cluster.join(1, node, "");
    cluster.eventually(120_000, () -> cluster.hosts(2).equals(List.of(1, 2, 3)));
    cluster.simulation.runFor(10_000);
    cluster.kill(1);

    assertThat(cluster.drain(2, queue)).containsExactly("job");
  }

  @Test
  void refusalsNameTheirCauses() {
    assertThatThrownBy(() -> raiseTo(7)).hasMessageContaining("have memory for 6 shards");

    cluster.kill(3);
    assertThatThrownBy(() -> raiseTo(5)).hasMessageContaining("Nodes [3] do not answer");
  }

  @Test
  @KnownBug("A node's death just after `shard add` can leave the new shard with no leader")
  void anEarlierRebootOfAllDoesNotKeepTwoNodesFromFoundingAShard() {
    List.of(1, 2, 3).forEach(cluster::cutPower);
    cluster.start(1, 2, 3);
    cluster.awaitReady();
    cluster.simulation.runFor(30_000);
    List.of(Groups.stream(4), Groups.state(4)).forEach(cluster::silence);

    raiseTo(5);
    cluster.kill(3);
    cluster.feedAll();
    cluster.simulation.runFor(30_000);

    assertThat(cluster.leaders(Groups.stream(4))).isNotEmpty();
  }
}

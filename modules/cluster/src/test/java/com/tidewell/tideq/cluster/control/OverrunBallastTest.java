package com.tidewell.tideq.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Another program fills a disk just as a move's bodies come, before its node has seen that. */
class OverrunBallastTest {
  @Test
  void theNodeDropsItsReplicaWhileStillFull() {
    assertThat(IntStream.rangeClosed(1, 100).filter(seed -> !dropsItsReplica(seed)).findFirst())
        .isEmpty();
  }

  private static boolean dropsItsReplica(int seed) {
    var cluster = new TestCluster(seed, 3, 1);
    var queue = cluster.create(1, "orders");
    for (int i = 0; i < 100; i++) cluster.send(1, queue, "x".repeat(8_000));
    cluster.join(1, 4, "");
    cluster.starve(4, Groups.stream(0));
    cluster.on(1, node -> node.admin().setDraining(3, true));
    cluster.eventually(30_000, () -> cluster.hosts(0).contains(4));
    cluster.disk(4).leaveFree(300 << 10);
    cluster.feedAll();

    cluster.join(1, 5, "");

    cluster.simulation.runFor(120_000);
    return cluster.hosts(0).equals(List.of(1, 2, 5));
  }
}

package com.tidewell.tideq.cluster.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.simkit.KnownBug;
import org.junit.jupiter.api.Test;

/** A node has the cluster's secret and founders, but is not one of its own. */
class StrangerTest {
  @Test
  @KnownBug("A node of a copied cluster can join the original if it starts at its old address")
  void copyOfAStoppedNodeWithItsSettingsGetsNoMessage() {
    var cluster = new TestCluster(1, 3, 1);
    var queue = cluster.create(1, "jobs");
    cluster.kill(3);
    cluster.disk(3).copyFrom(cluster.disk(3).image());
    cluster.send(1, queue, "order");
    cluster.start(3);
    cluster.simulation.runFor(5_000);

    var received = cluster.poll(3, queue, 0);
    cluster.simulation.runUntil(received::isDone);

    assertThat(cluster.drain(1, queue)).containsExactly("order");
  }

  @Test
  void nodeThatIsNoMemberGetsNoMessage() {
    var cluster = TestCluster.unfinalized(1, 1, 1);
    cluster.sharesConnections = true;
    var queue = cluster.create(1, "jobs");
    cluster.send(1, queue, "order");
    cluster.start(2);
    cluster.simulation.runFor(5_000);

    var received = cluster.poll(2, queue, 0);
    cluster.simulation.runUntil(received::isDone);

    assertThat(received).isCompletedExceptionally();
    assertThat(cluster.drain(1, queue)).containsExactly("order");
  }
}

package com.tidewell.tideq.cluster.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A gateway that is cut from the leader polls through the one replica that it reaches. */
class RelayedPollTest {
  private static final int GATEWAY = 6;

  private final TestCluster cluster = new TestCluster(3, 6, 1);
  private final Queue jobs = cluster.create(GATEWAY, "jobs");
  private final int leader = cluster.leader(0);
  private final int relay =
      cluster.hosts(0).stream().filter(node -> node != leader).findFirst().orElseThrow();

  private CompletableFuture<Reply.Messages> pollThroughRelay() {
    assertThat(cluster.hosts(0)).doesNotContain(GATEWAY);
    for (int node : cluster.running()) {
      if (node == relay || node == GATEWAY) continue;
      cluster.network.cut(node, GATEWAY);
      cluster.network.cut(GATEWAY, node);
    }
    assertThat(cluster.drain(GATEWAY, jobs)).isEmpty();
    var poll = cluster.poll(GATEWAY, jobs, 20_000);
    cluster.simulation.runFor(1_000);
    return poll;
  }

  @Test
  void pollOfADeadGatewayClaimsNothing() {
    var _ = pollThroughRelay();
    cluster.kill(GATEWAY);
    cluster.simulation.runFor(100);

    cluster.send(leader, jobs, "job");

    assertThat(cluster.drain(leader, jobs)).containsExactly("job");
  }

  @Test
  void pollThroughADeadRelayClaimsNothing() {
    var _ = pollThroughRelay();
    cluster.kill(relay);
    cluster.simulation.runFor(100);

    cluster.send(leader, jobs, "job");

    assertThat(cluster.drain(leader, jobs)).containsExactly("job");
  }

  @Test
  void liveGatewayPollsOnAfterItsLinkToTheRelayBreaks() {
    var poll = pollThroughRelay();
    cluster.network.breakLink(relay, GATEWAY);
    cluster.simulation.runFor(3_000);

    cluster.send(leader, jobs, "job");

    assertThat(TestCluster.bodies(cluster.finish(poll))).containsExactly("job");
  }
}

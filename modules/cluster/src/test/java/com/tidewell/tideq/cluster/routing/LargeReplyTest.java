package com.tidewell.tideq.cluster.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Allowance;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.cluster.TestCluster;
import org.junit.jupiter.api.Test;

class LargeReplyTest {
  @Test
  void aReceiveThatExpectsMuchClaimsNothingUntilTheLinkBackIsClear() {
    var cluster = new TestCluster(3, 4, 1);
    var queue = cluster.create(4, "jobs");
    cluster.simulation.runFor(5_000);
    cluster.send(4, queue, "first");
    cluster.send(4, queue, "second");
    cluster.network.congest(cluster.leader(0), 4);

    var large = cluster.call(4, queue, receive(1, 1 << 20));
    var small = cluster.finish(cluster.call(4, queue, receive(2, Allowance.SMALL_BYTES)));
    cluster.simulation.runFor(500);
    assertThat(small.messages().getFirst().payload().asUtf8()).isEqualTo("first");
    assertThat(large).isNotDone();

    cluster.network.heal();
    assertThat(cluster.finish(large).messages()).hasSize(1);
  }

  private static Call.Receive receive(long attempt, int allowedBytes) {
    return new Call.Receive(1, 600, 0, attempt, false, new Allowance(allowedBytes, false));
  }
}

package com.tidewell.tideq.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.client.Client;
import java.net.URI;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NodePoolTest {
  private static final int CALLS = 20;

  /** A connection dials only at its first call, and these make none. */
  private static final List<URI> ENDPOINTS =
      List.of(URI.create("http://127.0.0.1:1"), URI.create("http://127.0.0.1:2"));

  /** Makes calls at once for that leader, and counts those that went to it. */
  private static long burst(NodePool pool, int leader) {
    var leases = IntStream.range(0, CALLS).mapToObj(_ -> pool.takeAt(leader)).toList();
    leases.forEach(lease -> pool.giveBack(lease, true));
    return leases.stream().filter(lease -> lease.node() == leader).count();
  }

  @Test
  void connectionsFollowAMovedLeadAFewAtATime() {
    try (var client = new Client(1)) {
      var pool = new NodePool(ENDPOINTS, 2 * CALLS, client::connection);
      assertThat(burst(pool, 0)).isEqualTo(CALLS);
      for (int led = NodePool.MOST_OPENING; led <= CALLS; led += NodePool.MOST_OPENING)
        assertThat(burst(pool, 1)).isEqualTo(led);
    }
  }
}

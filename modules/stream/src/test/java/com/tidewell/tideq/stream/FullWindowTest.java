package com.tidewell.tideq.stream;

import static com.tidewell.tideq.stream.SimulatedStream.messages;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.stream.StreamOutcome.Refused;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullWindowTest {
  private static final long FLOODER = 7;
  private static final long NEIGHBOUR = 8;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesTheOwnerThatFilledItAndNotItsNeighbour(boolean smallNodeLeads) {
    var cluster = new SimulatedStream(5);
    int small = cluster.follower();
    cluster.dedupLimitBytes.put(small, 100_000L);
    cluster.nodes.restart(small);
    cluster.catchUp(small);
    if (smallNodeLeads) cluster.makeLeader(small);

    int refusals = 0;
    for (long name = 1; refusals < 200; name += 50) {
      assertThat(name).isLessThan(40_000);
      if (cluster
          .append(cluster.leader(), FLOODER, messages(name, name + 49))
          .contains(Refused.WINDOW_FULL)) refusals++;
      assertThat(cluster.append(cluster.leader(), NEIGHBOUR, messages(name, name)))
          .doesNotContain(Refused.WINDOW_FULL);
      cluster.simulation.runFor(20);
    }

    assertThat(cluster.on(small).dedupBytes()).isBetween(70_000L, 100_000L);
  }
}

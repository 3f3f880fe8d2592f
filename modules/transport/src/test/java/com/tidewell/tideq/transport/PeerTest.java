package com.tidewell.tideq.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.ClusterClock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PeerTest {
  @Test
  void frameCountsAsOvertakenOnlyByThoseOfItsOwnProcess() throws Exception {
    try (var network = new TestNetwork()) {
      var one = network.start(1);
      var two = network.start(2);
      one.assertReaches(two);
      one.group.close();
      long process = LinkSecurity.processOf(one.mesh.newChallenge());
      var clock = two.group.clusterClock();
      long longAgo = one.group.clusterClock().nowMillis() - 600_000;
      var late = new ClusterClock.Reading(Long.MAX_VALUE, 0, 0, longAgo, longAgo, 0);
      // No delay explains a time of day that is ahead, so such a frame is never dropped.
      long soon = clock.reading().wallMillis() + 600_000;
      var ahead = new ClusterClock.Reading(Long.MAX_VALUE, 0, 0, longAgo, soon, 0);
      long before = clock.disagreementMillis();

      assertThat(clock.hear(two.mesh.peer(1).clockOf(process), late)).isTrue();
      assertThat(clock.hear(two.mesh.peer(1).clockOf(process), ahead)).isTrue();
      assertThat(clock.disagreementMillis()).isEqualTo(before);

      assertThat(clock.hear(two.mesh.peer(1).clockOf(process + 1), late)).isFalse();
      assertThat(clock.hear(two.mesh.peer(1).clockOf(process + 1), ahead)).isTrue();
      assertThat(clock.disagreementMillis()).isGreaterThan(before);
    }
  }
}

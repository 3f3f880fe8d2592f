package com.tidewell.tideq.harness.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.harness.load.Status.Group;
import com.tidewell.tideq.harness.load.Status.Node;
import com.tidewell.tideq.harness.load.Status.Replica;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatusTest {
  @Test
  void aFollowerThatLagsUnderOtherLoadIsAnAilmentAndNoOutage() {
    var group = new Group(1, 1, List.of(replica(1, 0), replica(2, 40_000)));
    var status = new Status(List.of(node(1, true), node(2, true)), group, List.of());

    assertThat(status.ailments()).containsExactly(group);
    assertThat(status.outages()).isEmpty();
  }

  @Test
  void aGroupWhoseLeaderIsDownIsAnOutage() {
    var group = new Group(1, 1, List.of(replica(1, 0), replica(2, 0)));
    var status = new Status(List.of(node(1, false), node(2, true)), group, List.of());

    assertThat(status.outages()).containsExactly(group);
  }

  private static Replica replica(int node, long lag) {
    return new Replica(node, lag, false, 0);
  }

  private static Node node(int id, boolean up) {
    return new Node(id, up, null, null);
  }
}

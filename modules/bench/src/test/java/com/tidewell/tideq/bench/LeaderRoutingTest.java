package com.tidewell.tideq.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LeaderRoutingTest {
  private final LeaderRouting routing = new LeaderRouting(List.of(4, 7, 9), 100, 0);

  @Test
  void aQueueFollowsTheNodeThatWasNamedLast() {
    for (int node = 0; node < 3; node++) routing.succeededAt(node, 0);
    routing.named("jobs", 7);
    assertThat(routing.nodeFor("jobs", 0)).isEqualTo(1);
    assertThat(routing.nodeFor("other", 0)).isEqualTo(Nodes.NONE);
    routing.named("jobs", 9);
    assertThat(routing.nodeFor("jobs", 0)).isEqualTo(2);
    routing.named("jobs", 0);
    assertThat(routing.nodeFor("jobs", 0)).isEqualTo(Nodes.NONE);
  }

  @Test
  void aSilentLeaderIsPassedOverUntilItAnswers() {
    long later = 100_000_000;
    routing.named("jobs", 7);
    routing.succeededAt(1, 0);
    assertThat(routing.nodeFor("jobs", later - 1)).isEqualTo(1);
    assertThat(routing.nodeFor("jobs", later)).isEqualTo(Nodes.NONE);
    routing.succeededAt(1, later);
    assertThat(routing.nodeFor("jobs", later)).isEqualTo(1);
  }
}

package com.tidewell.tideq.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.DedupKey;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.WideCalls;
import com.tidewell.tideq.base.AttemptTag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeldPurgeTest {
  private final TestCluster cluster = new TestCluster(1, 3, 2);

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aRetryThatMayNotBeginBarsItsFirstAttemptPastTheDedupWindow(int width) {
    cluster.create(1, "jobs");
    var queue =
        cluster.on(
            1,
            node ->
                node.directory()
                    .update(
                        TestCluster.ACCOUNT, "jobs", settings -> settings.withWidth(width), null));
    cluster.simulation.runFor(400_000);
    var route = cluster.lookUp(1, queue.name());
    var retry = new DedupKey(1, 1, AttemptTag.RETRY);
    assertThat(cluster.refusal(2, node -> WideCalls.finishPurge(node.queues(), route, retry)))
        .isEqualTo(Refusal.MAY_BE_RETRY);
    for (var part : route.parts())
      cluster.on(2, node -> node.queues().call(route, part, cluster.sendOf("job")));
    cluster.simulation.runFor(400_000);

    var first = new DedupKey(1, 1, AttemptTag.first(17));
    var held = cluster.begin(3, node -> WideCalls.purge(node.queues(), route, first));
    cluster.simulation.runUntil(held::isDone);

    assertThat(cluster.on(1, node -> WideCalls.count(node.queues(), route)).visible())
        .isEqualTo(width);
    assertThat(cluster.refusal(held)).isEqualTo(Refusal.MAY_BE_RETRY);
  }
}

package com.tidewell.tideq.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Sends to a queue on every shard all the time, and checks at the end that each acknowledged send
 * is there once.
 */
final class Traffic {
  private final TestCluster cluster;
  private final List<Queue> queues;
  private final Set<String> acknowledged = new HashSet<>();
  private final List<String> received = new ArrayList<>();
  private int sent;
  private int failed;
  private boolean stopped;

  Traffic(TestCluster cluster) {
    this.cluster = cluster;
    queues = cluster.queueOnEachShard(1);
    cluster.simulation.afterMillis(0, this::send);
  }

  int failed() {
    return failed;
  }

  private void send() {
    if (stopped) return;
    cluster.simulation.afterMillis(20, this::send);
    var nodes = cluster.running();
    if (nodes.isEmpty()) return;
    var node = cluster.node(nodes.get(sent % nodes.size()));
    var queue = queues.get(cluster.simulation.random().nextInt(queues.size()));
    var body = "job " + sent++;
    if (node == null) return;
    var backend = node.backend(0);
    backend
        .loop()
        .execute(() -> {
          var _ =
              backend
                  .queues()
                  .call(queue, queue.parts().getFirst(), cluster.sendOf(body))
                  .whenComplete((_, failure) -> {
                    if (failure == null) acknowledged.add(body);
                    else failed++;
                  });
        });
  }

  void stopAndCheck() {
    stopped = true;
    drainAndCheckAfter(1_000);
    // A send that was still held can be acknowledged after its queue has been drained.
    drainAndCheckAfter(Job.PATIENCE_MILLIS);
  }

  private void drainAndCheckAfter(long millis) {
    cluster.simulation.runFor(millis);
    var owed = Set.copyOf(acknowledged);
    int node = cluster.running().getLast();
    for (var queue : queues) received.addAll(cluster.drain(node, queue));
    assertThat(owed).isNotEmpty();
    assertThat(received).doesNotHaveDuplicates();
    assertThat(Sets.difference(owed, Set.copyOf(received))).as("lost").isEmpty();
  }
}

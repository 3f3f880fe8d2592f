package com.tidewell.tideq.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.cluster.rpc.Job;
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
    // A send that is still held could be acknowledged after its queue has been drained.
    cluster.simulation.runFor(Job.PATIENCE_MILLIS + 1_000);
    int node = cluster.running().getLast();
    var received = queues.stream().flatMap(queue -> cluster.drain(node, queue).stream()).toList();
    assertThat(acknowledged).isNotEmpty();
    assertThat(received).doesNotHaveDuplicates();
    assertThat(Sets.difference(acknowledged, Set.copyOf(received))).as("lost").isEmpty();
  }
}

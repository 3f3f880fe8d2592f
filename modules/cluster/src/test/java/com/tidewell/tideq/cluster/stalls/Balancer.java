package com.tidewell.tideq.cluster.stalls;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/** Spreads calls over the nodes that are ready, and charges each for reading and answering. */
final class Balancer {
  private static final int CHECK_MILLIS = 100;
  private static final int PINNED_BYTES = 4 << 10;

  private record Open(int node, long number, Runnable writeOff) {}

  private final TestCluster cluster;
  private final long callNanos;
  private final Set<Integer> out = new HashSet<>();
  private final Set<Open> open = new LinkedHashSet<>();
  private List<Integer> inUse = List.of();
  private long calls;

  Balancer(TestCluster cluster, long callNanos) {
    this.cluster = cluster;
    this.callNanos = callNanos;
    checkOften();
  }

  /** The node gets no more calls. */
  void drain(int node) {
    out.add(node);
    check();
  }

  /** Nor do the calls that it has count: the figures are of calls through healthy nodes. */
  void writeOff(int node) {
    drain(node);
    for (var call : new ArrayList<>(open)) {
      if (call.node == node && open.remove(call)) call.writeOff.run();
    }
  }

  /** It gets calls again once it is ready. */
  void restore(int node) {
    out.remove(node);
  }

  boolean uses(int node) {
    return inUse.contains(node);
  }

  boolean hasCallsAt(int node) {
    return open.stream().anyMatch(call -> call.node == node);
  }

  int pick() {
    return inUse.get(cluster.simulation.random().nextInt(inUse.size()));
  }

  <R extends Reply> void call(
      Queue queue, Call<R> call, BiConsumer<R, Throwable> ended, Runnable writeOff) {
    var entry = new Open(pick(), calls++, writeOff);
    open.add(entry);
    var processor = cluster.process(entry.node).processor();
    var backend = cluster.node(entry.node).backend(0);
    backend
        .loop()
        .execute(() -> {
          processor.charge(callNanos / 2);
          long arrivedMillis = backend.loop().clusterClock().nowMillis();
          var _ =
              backend
                  .queues()
                  .call(queue, queue.parts().getFirst(), call, arrivedMillis, PINNED_BYTES)
                  .whenComplete((reply, failure) -> {
                    processor.charge(callNanos / 2);
                    // Not in the future's callback, which would swallow a failed check.
                    backend
                        .loop()
                        .afterTurn(() -> {
                          if (open.remove(entry)) ended.accept(reply, failure);
                        });
                  });
        });
  }

  private void checkOften() {
    cluster.simulation.afterMillis(CHECK_MILLIS, this::checkOften);
    check();
  }

  /** If no node passes, it keeps to those that it had. */
  private void check() {
    var passing = cluster.running().stream().filter(this::passes).toList();
    inUse = passing.isEmpty() ? inUse.stream().filter(id -> !out.contains(id)).toList() : passing;
  }

  private boolean passes(int id) {
    var node = cluster.node(id);
    return !out.contains(id)
        && node != null
        && node.backend(0).admin().isReady()
        && !cluster.isSlow(id);
  }
}

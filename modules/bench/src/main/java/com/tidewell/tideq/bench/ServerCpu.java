package com.tidewell.tideq.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.Call;
import com.tidewell.tideq.client.Connection;
import com.tidewell.tideq.client.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Adds up the CPU time of all nodes. It asks often, so that a node that is killed takes little of
 * its count with it, and one that restarts is counted from zero.
 */
final class ServerCpu {
  private static final Duration TIMEOUT = Duration.ofMillis(900);

  private final Call call;
  private final List<Connection> nodes;
  private final Map<Connection, Long> lastMillis = new ConcurrentHashMap<>();
  private final AtomicLong totalMillis = new AtomicLong();
  private CompletableFuture<?> round = CompletableFuture.completedFuture(true);

  ServerCpu(Session session) {
    call =
        new Call(
            session.cluster.admin(),
            Actions.admin("NodeInfo"),
            "{}".getBytes(UTF_8),
            TIMEOUT,
            null);
    nodes = session.cluster.endpoints().stream().map(session.client::connection).toList();
  }

  /** Starts a round of questions, unless one is under way. */
  void poll() {
    if (round.isDone()) {
      round =
          CompletableFuture.allOf(nodes.stream().map(this::ask).toArray(CompletableFuture[]::new));
    }
  }

  /** A fresh total. Only differences between two of these mean anything. */
  long millis() {
    poll();
    round.join();
    return totalMillis.get();
  }

  private CompletableFuture<Void> ask(Connection node) {
    return node.call(call)
        .thenAccept(outcome -> {
          if (outcome instanceof Outcome.Answered answer && answer.isSuccess()) {
            long now = answer.json().required("cpuMillis").asLong();
            long before = Objects.requireNonNullElse(lastMillis.put(node, now), now);
            totalMillis.addAndGet(now >= before ? now - before : now);
          }
        });
  }
}

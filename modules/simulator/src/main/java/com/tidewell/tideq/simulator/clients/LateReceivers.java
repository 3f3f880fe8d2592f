package com.tidewell.tideq.simulator.clients;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.retry.AttemptStamp;
import com.tidewell.tideq.wide.WideCalls;
import java.util.ArrayList;
import java.util.List;

/**
 * Retries receives on a queue that is being widened, and has their first attempts come late. A node
 * may spare such an attempt its look-up only if that would not have stopped it.
 */
final class LateReceivers {
  private record Retried(long attempt, int width) {}

  private final Client client;
  private final TestQueue queue;
  private final List<Retried> retried = new ArrayList<>();

  LateReceivers(Client client, TestQueue queue) {
    this.client = client;
    this.queue = queue;
  }

  /** As in a gateway, a retry begins by asking every part. */
  void retry() {
    long attempt = client.dice().random().nextLong() | 1;
    var call = new Call.FindClaim(attempt, AttemptStamp.of(0, 2));
    client
        .wire()
        .<Integer>onRoute(
            queue.name(),
            (via, route) -> WideCalls.onEveryPart(via, route, call).thenApply(List::size),
            answer -> {
              if (answer.ok()) retried.add(new Retried(attempt, answer.get()));
            });
  }

  void arriveLate() {
    if (retried.isEmpty()) return;
    var retry = client.anyRecent(retried);
    var lookUp = new Call.FindClaim(retry.attempt, AttemptStamp.of(0, 1));
    client
        .wire()
        .<Boolean>onRoute(
            queue.name(),
            (via, route) -> {
              if (route.parts().size() <= retry.width) return completedFuture(true);
              if (!via.mayRemember(route, 0, ~retry.attempt))
                client.world().trace.count("look-ups spared", 1);
              return via.mayRemember(route, 0, retry.attempt)
                  ? completedFuture(true)
                  : via.call(route, route.parts().getFirst(), lookUp).thenApply(_ -> true);
            },
            answer -> {
              if (answer.refusal() == Refusal.OVERTAKEN)
                throw new AssertionError("retries: a late receive was spared its look-up");
            });
  }
}

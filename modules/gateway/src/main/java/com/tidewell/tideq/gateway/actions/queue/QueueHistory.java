package com.tidewell.tideq.gateway.actions.queue;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.metrics.Sample;
import com.tidewell.tideq.gateway.actions.Exchange;
import com.tidewell.tideq.gateway.actions.OnRoute;
import com.tidewell.tideq.gateway.wire.Result;
import com.tidewell.tideq.wide.History;
import com.tidewell.tideq.wide.WideCalls;
import java.util.concurrent.CompletableFuture;

/** {@code GetQueueHistory}: a queue's depth, age and traffic over the last day. */
public final class QueueHistory {
  private QueueHistory() {}

  static OnRoute<Result> get(Exchange exchange) {
    return queue ->
        read(exchange, queue)
            .thenApply(history -> {
              var described = history.whole().stream().map(QueueHistory::describe).toList();
              return out -> out.structures("Samples", "Sample", described);
            });
  }

  /** From the queue's creation on. */
  public static CompletableFuture<History> read(Exchange exchange, Queue queue) {
    return WideCalls.history(exchange.shards(), queue)
        .thenApply(all -> all.since(queue.createdSeconds() * 1000));
  }

  private static Result describe(Sample sample) {
    return out -> {
      out.number("StartTimestamp", sample.period().startMillis());
      out.number("EndTimestamp", sample.period().endMillis());
      out.number("ObservedMillis", sample.period().observedMillis());
      out.number("Sent", sample.sent());
      out.number("Received", sample.received());
      out.number("Deleted", sample.deleted());
      out.number("Visible", sample.visible());
      out.number("InFlight", sample.inFlight());
      out.number("Delayed", sample.delayed());
      out.number("OldestAgeSeconds", sample.oldestAgeSeconds());
    };
  }
}

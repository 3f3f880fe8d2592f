package com.tidewell.tideq.gateway.actions.queue;

import com.tidewell.tideq.api.metrics.Sample;
import com.tidewell.tideq.gateway.actions.Exchange;
import com.tidewell.tideq.gateway.actions.OnRoute;
import com.tidewell.tideq.gateway.wire.Result;
import com.tidewell.tideq.wide.WideCalls;

/** {@code GetQueueHistory}: a queue's depth, age and traffic over the last day. */
final class QueueHistory {
  private QueueHistory() {}

  static OnRoute<Result> get(Exchange exchange) {
    return queue ->
        WideCalls.history(exchange.shards(), queue)
            .thenApply(all -> {
              var samples =
                  all.stream()
                      .filter(
                          sample -> sample.period().endMillis() >= queue.createdSeconds() * 1000)
                      .map(QueueHistory::describe)
                      .toList();
              return out -> out.structures("Samples", "Sample", samples);
            });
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

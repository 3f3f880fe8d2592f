package com.tidewell.tideq.gateway.actions.metrics;

import com.tidewell.tideq.gateway.actions.Exchange;
import com.tidewell.tideq.gateway.actions.Refusals;
import com.tidewell.tideq.gateway.actions.Routes;
import com.tidewell.tideq.gateway.actions.queue.QueueHistory;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.wide.History;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One metric of one of the caller's queues. */
record Series(Metric metric, String queue) {
  /** About what one part's history takes on the heap. */
  static final int HISTORY_BYTES = 32 << 10;

  /** Null if it can have no data, which in CloudWatch is no error. */
  static @Nullable Series named(Exchange exchange, Params named, @Nullable String unit) {
    boolean isOfSqs = named.text("Namespace").equals(Metric.NAMESPACE);
    String name = named.text("MetricName");
    var dimensions = named.structures("Dimensions");
    if (!isOfSqs || dimensions.size() != 1) return null;
    String queue = dimensions.getFirst().text("Value");
    if (!dimensions.getFirst().text("Name").equals(Metric.DIMENSION) || !isShown(exchange, queue))
      return null;
    return Stream.of(Metric.values())
        .filter(each -> each.awsName.equals(name) && (unit == null || unit.equals(each.unit())))
        .map(metric -> new Series(metric, queue))
        .findAny()
        .orElse(null);
  }

  /** Whether a queue can have that name, and the caller's key could see it. */
  static boolean isShown(Exchange exchange, String queue) {
    return QueueName.isValid(queue) && exchange.caller().scope().covers(queue);
  }

  /** Empty if there is no such queue. As in AWS, its policy has no say. */
  static CompletableFuture<History> historyOf(Exchange exchange, String queue) {
    return Routes.unchecked(
            exchange,
            new QueueName(exchange.account(), queue),
            route -> QueueHistory.read(exchange, route))
        .exceptionallyCompose(failure ->
            Refusals.isNotFound(failure)
                ? CompletableFuture.completedFuture(History.NONE)
                : CompletableFuture.failedFuture(failure));
  }
}

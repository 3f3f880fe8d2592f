package com.tidewell.tideq.gateway.actions.metrics;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Strings;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.gateway.actions.Exchange;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.wire.Output;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.Result;
import com.tidewell.tideq.gateway.wire.SqsError;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code ListMetrics}: every metric of every queue, whether or not that has been used. */
final class MetricListing {
  private static final int PAGE_METRICS = 500;

  private MetricListing() {}

  /** A page has whole queues, and its token is the name of the last. */
  static CompletableFuture<Result> list(Exchange exchange) {
    var params = exchange.params();
    String after = Strings.nullToEmpty(params.optionalText("NextToken"));
    if (!after.isEmpty() && !QueueName.isValid(after))
      throw SqsError.INVALID_NEXT_TOKEN.because("The token does not come from this listing.");
    String name = params.optionalText("MetricName");
    var metrics =
        Stream.of(Metric.values())
            .filter(each -> name == null || name.equals(each.awsName))
            .toList();
    var filters = params.structures("Dimensions");
    var named =
        filters.stream()
            .map(filter -> filter.optionalText("Value"))
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    if (metrics.isEmpty()
        || !isOfSqs(params, filters)
        || named.size() > 1
        || !named.stream().allMatch(queue -> Series.isShown(exchange, queue)))
      return completedFuture(page(List.of(), metrics, null));
    if (!named.isEmpty())
      return exchange
          .directory()
          .entry(exchange.account(), named.getFirst())
          .thenApply(queue -> page(queue.stream().toList(), metrics, null));
    int size = PAGE_METRICS / metrics.size();
    return exchange
        .directory()
        .list(exchange.account(), exchange.caller().scope().prefix(), after, size + 1)
        .thenApply(queues ->
            queues.size() <= size
                ? page(queues, metrics, null)
                : page(queues.subList(0, size), metrics, queues.get(size - 1).name()));
  }

  private static boolean isOfSqs(Params params, List<Params> filters) {
    String namespace = params.optionalText("Namespace");
    return (namespace == null || namespace.equals(Metric.NAMESPACE))
        && filters.stream().allMatch(filter -> filter.text("Name").equals(Metric.DIMENSION));
  }

  private static Result page(List<Queue> queues, List<Metric> metrics, @Nullable String token) {
    var items =
        queues.stream()
            .flatMap(queue -> metrics.stream().map(metric -> describe(metric, queue.name())))
            .toList();
    return out -> {
      out.structures("Metrics", Output.MEMBER, items);
      out.optionalText("NextToken", token);
    };
  }

  private static Result describe(Metric metric, String queue) {
    Result dimension =
        out -> {
          out.text("Name", Metric.DIMENSION);
          out.text("Value", queue);
        };
    return out -> {
      out.text("Namespace", Metric.NAMESPACE);
      out.text("MetricName", metric.awsName);
      out.structures("Dimensions", Output.MEMBER, List.of(dimension));
    };
  }
}

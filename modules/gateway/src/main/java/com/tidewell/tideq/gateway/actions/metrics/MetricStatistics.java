package com.tidewell.tideq.gateway.actions.metrics;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.tidewell.tideq.gateway.actions.Exchange;
import com.tidewell.tideq.gateway.wire.Output;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.Result;
import com.tidewell.tideq.gateway.wire.SqsError;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** {@code GetMetricStatistics}: several statistics of one series. */
final class MetricStatistics {
  private static final int MOST_POINTS = 1_440;
  private static final int MOST_PERCENTILES = 10;

  /** In XML, which is the longest: a point's time and unit, or one of its statistics. */
  private static final int FIELD_BYTES = 100;

  private MetricStatistics() {}

  static CompletableFuture<Result> get(Exchange exchange) {
    var params = exchange.params();
    var series = Series.named(exchange, params, params.optionalText("Unit"));
    String label = params.text("MetricName");
    var window = Window.of(params);
    int period = Window.periodIn(params);
    var statistics =
        Stream.concat(statisticsIn(params, false).stream(), statisticsIn(params, true).stream())
            .toList();
    if (statistics.isEmpty())
      throw SqsError.INVALID_COMBINATION.because("Name some Statistics or ExtendedStatistics.");
    if (window.periods(period) > MOST_POINTS)
      throw SqsError.INVALID_COMBINATION.because(
          "That is over %d data points. Raise Period, or shorten the time.".formatted(MOST_POINTS));
    if (series == null) return completedFuture(answer(label, List.of()));
    return exchange
        .reserve(
            Series.HISTORY_BYTES + window.periods(period) * (1 + statistics.size()) * FIELD_BYTES)
        .thenCompose(_ -> Series.historyOf(exchange, series.queue()))
        .thenApply(history ->
            answer(
                label,
                window.points(history, series.metric(), period).stream()
                    .map(point -> describe(point, series.metric(), statistics))
                    .toList()));
  }

  private static List<Statistic> statisticsIn(Params params, boolean arePercentiles) {
    String member = arePercentiles ? "ExtendedStatistics" : "Statistics";
    var statistics =
        params.texts(member).stream()
            .distinct()
            .map(name -> Statistic.named(name, member))
            .toList();
    if (statistics.size() > MOST_PERCENTILES
        || statistics.stream().anyMatch(each -> each.isPercentile() != arePercentiles))
      throw Params.invalid(
          member, "ExtendedStatistics takes up to 10 percentiles, and Statistics the others.");
    return statistics;
  }

  private static Result answer(String label, List<Result> points) {
    return out -> {
      out.text("Label", label);
      out.structures("Datapoints", Output.MEMBER, points);
    };
  }

  private static Result describe(Window.Point point, Metric metric, List<Statistic> statistics) {
    return out -> {
      out.time("Timestamp", point.seconds());
      out.text("Unit", metric.unit());
      var percentiles = new LinkedHashMap<String, Double>();
      for (var each : statistics) {
        if (each.isPercentile()) percentiles.put(each.name(), each.of(point));
        else out.decimal(each.name(), each.of(point));
      }
      if (!percentiles.isEmpty()) out.decimalMap("ExtendedStatistics", percentiles);
    };
  }
}

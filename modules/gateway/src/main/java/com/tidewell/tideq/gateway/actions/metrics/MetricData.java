package com.tidewell.tideq.gateway.actions.metrics;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.gateway.actions.Exchange;
import com.tidewell.tideq.gateway.actions.Refusals;
import com.tidewell.tideq.gateway.wire.Output;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.Protocol;
import com.tidewell.tideq.gateway.wire.Result;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.wide.History;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/**
 * One page of {@code GetMetricData}. It reads a few queues' histories at a time, and keeps only
 * their points. A queue whose shard does not answer fails its own queries, and the call only if it
 * has no others.
 */
final class MetricData {
  private static final int PAGE_POINTS = 10_000;

  /** A page that has taken longer ends, so shards that are down cannot make a call time out. */
  private static final long PAGE_MILLIS = 5_000;

  private static final int PARTS_AT_ONCE = 16;
  private static final int QUERIES_AT_ONCE = 32;

  /** In XML, which is the longest. */
  private static final int POINT_BYTES = 80;

  private static final int RESULT_BYTES = 500;

  /** The next query's place, and the time of its last point that has been given, if any. */
  private static final Pattern TOKEN = Pattern.compile("(\\d{1,3})-(\\d{0,12})");

  private static final long NONE_GIVEN = -1;

  private final Exchange exchange;
  private final List<DataQuery> queries;
  private final Window window;
  private final boolean isNewestFirst;
  private final List<Result> results = new ArrayList<>();
  private int pointsLeft;
  private int next;
  private int unserved;
  private long givenSeconds = NONE_GIVEN;

  private MetricData(Exchange exchange) {
    this.exchange = exchange;
    var params = exchange.params();
    queries = DataQuery.allOf(exchange);
    window = Window.of(params);
    isNewestFirst =
        switch (Objects.requireNonNullElse(params.optionalText("ScanBy"), "TimestampDescending")) {
          case "TimestampDescending" -> true;
          case "TimestampAscending" -> false;
          default ->
              throw Params.invalid(
                  "ScanBy", "It must be TimestampDescending or TimestampAscending.");
        };
    pointsLeft =
        Math.min(PAGE_POINTS, params.integer("MaxDatapoints", 1, Integer.MAX_VALUE, PAGE_POINTS));
    String token = params.optionalText("NextToken");
    if (token != null && !token.isEmpty()) resumeAt(token);
  }

  static CompletableFuture<Result> get(Exchange exchange) {
    var page = new MetricData(exchange);
    return exchange.reserve(page.mostBytes()).thenCompose(_ -> page.fill());
  }

  private void resumeAt(String token) {
    var parts = TOKEN.matcher(token);
    if (!parts.matches() || Integer.parseInt(parts.group(1)) >= queries.size())
      throw SqsError.INVALID_NEXT_TOKEN.because("The token does not come from these queries.");
    next = Integer.parseInt(parts.group(1));
    if (!parts.group(2).isEmpty()) givenSeconds = Long.parseLong(parts.group(2));
  }

  private long mostBytes() {
    long points = 0;
    long bytes = (long) Math.min(queries.size(), PARTS_AT_ONCE) * Series.HISTORY_BYTES;
    for (var query : queries) {
      points += Math.min(window.periods(query.period()), Window.MOST_MINUTES);
      bytes += RESULT_BYTES + (long) Protocol.QUERY.mostBytesPerByte() * query.label().length();
    }
    return bytes + Math.min(points, pointsLeft) * POINT_BYTES;
  }

  private CompletableFuture<Result> fill() {
    if (next == queries.size()
        || pointsLeft == 0
        || (!results.isEmpty() && exchange.elapsedMillis() > PAGE_MILLIS))
      return completedFuture(this::write);
    var histories = new LinkedHashMap<String, CompletableFuture<Optional<History>>>();
    int end = next;
    for (int parts = 0; end < Math.min(queries.size(), next + QUERIES_AT_ONCE); end++) {
      var series = queries.get(end).series();
      if (series == null || histories.containsKey(series.queue())) continue;
      var known = exchange.backend().directory().known(exchange.account(), series.queue());
      parts += known == null ? 1 : known.parts().size();
      if (parts > PARTS_AT_ONCE && !histories.isEmpty()) break;
      histories.put(series.queue(), read(series.queue()));
    }
    int until = end;
    return CompletableFuture.allOf(histories.values().toArray(CompletableFuture<?>[]::new))
        .thenCompose(_ -> {
          while (next < until && pointsLeft > 0) add(queries.get(next), histories);
          return fill();
        });
  }

  /** Gives nothing if the cluster cannot serve it just now. */
  private CompletableFuture<Optional<History>> read(String queue) {
    return Series.historyOf(exchange, queue)
        .thenApply(Optional::of)
        .exceptionallyCompose(failure ->
            Refusals.unwrap(failure) instanceof RefusedException refused
                    && !Refusals.explain(refused.refusal()).error().isSendersFault()
                ? completedFuture(Optional.empty())
                : failedFuture(failure));
  }

  private void add(DataQuery query, Map<String, CompletableFuture<Optional<History>>> histories) {
    var series = query.series();
    var all =
        series == null
            ? Optional.of(List.<Window.Point>of())
            : Objects.requireNonNull(histories.get(series.queue()))
                .join()
                .map(history -> window.points(history, series.metric(), query.period()));
    var due =
        all.map(points -> isNewestFirst ? points.reversed() : points).orElse(List.of()).stream()
            .filter(this::isYetToBeGiven)
            .toList();
    var given = due.subList(0, Math.min(due.size(), pointsLeft));
    boolean isWhole = given.size() == due.size();
    results.add(
        describe(
            query, given, all.isEmpty() ? "InternalError" : isWhole ? "Complete" : "PartialData"));
    // An autoscaler that ignores the status would take that answer for an empty queue.
    if (all.isEmpty() && ++unserved == queries.size()) throw Refusals.explain(Refusal.UNAVAILABLE);
    pointsLeft -= given.size();
    givenSeconds = isWhole ? NONE_GIVEN : given.getLast().seconds();
    if (isWhole) next++;
  }

  private boolean isYetToBeGiven(Window.Point point) {
    return givenSeconds == NONE_GIVEN
        || (isNewestFirst ? point.seconds() < givenSeconds : point.seconds() > givenSeconds);
  }

  private static Result describe(DataQuery query, List<Window.Point> points, String status) {
    long[] times = points.stream().mapToLong(Window.Point::seconds).toArray();
    double[] values = points.stream().mapToDouble(query.statistic()::of).toArray();
    return out -> {
      out.text("Id", query.id());
      out.text("Label", query.label());
      out.times("Timestamps", times);
      out.decimals("Values", values);
      out.text("StatusCode", status);
    };
  }

  private void write(Output out) {
    out.structures("MetricDataResults", Output.MEMBER, results);
    if (next < queries.size())
      out.text("NextToken", next + "-" + (givenSeconds == NONE_GIVEN ? "" : givenSeconds));
    out.structures("Messages", Output.MEMBER, List.of());
  }
}

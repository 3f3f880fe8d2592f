package com.tidewell.tideq.gateway.actions.metrics;

import com.google.common.primitives.ImmutableDoubleArray;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.wide.History;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;

/** The time that a request asks about. It begins on a minute. */
record Window(long startSeconds, long endSeconds) {
  static final int MINUTE = 60;

  /** A history has a day's minutes, and one or two more that have begun. */
  static final int MOST_MINUTES = 1_442;

  private static final long LAST_SECONDS = Instant.parse("9999-01-01T00:00:00Z").getEpochSecond();
  private static final Set<Integer> SHORT_PERIODS = Set.of(1, 5, 10, 20, 30);

  /** The readings, one a minute, of the period that begins then. */
  record Point(long seconds, ImmutableDoubleArray readings) {}

  static Window of(Params params) {
    long start = secondsOf(params, "StartTime");
    long end = secondsOf(params, "EndTime");
    if (start >= end) throw Params.invalid("StartTime", "It must be before EndTime.");
    return new Window(start / MINUTE * MINUTE, end);
  }

  /** In seconds. A shorter one finds a reading in every minute, as for SQS. */
  static int periodIn(Params params) {
    int period = params.integer("Period", 1, Integer.MAX_VALUE);
    if (period % MINUTE != 0 && !SHORT_PERIODS.contains(period))
      throw Params.invalid("Period", "It must be a multiple of 60.");
    return Math.max(period, MINUTE);
  }

  long periods(int period) {
    return Math.ceilDiv(endSeconds - startSeconds, period);
  }

  /**
   * The oldest first. A sample of several minutes gives each an equal part of a count, and the
   * whole of a level.
   */
  List<Point> points(History history, Metric metric, int period) {
    var bySeconds = new TreeMap<Long, Double>();
    for (var sample : metric.addsUp() ? history.ofParts() : history.whole()) {
      long first = minuteOf(sample.period().startMillis());
      long end = Math.max(first + MINUTE, minuteOf(sample.period().endMillis()));
      double value = metric.in(sample) * (metric.addsUp() ? (double) MINUTE / (end - first) : 1);
      long from = Math.max(Math.max(first, startSeconds), end - (long) MOST_MINUTES * MINUTE);
      for (long seconds = from; seconds < Math.min(end, endSeconds); seconds += MINUTE)
        bySeconds.merge(seconds, value, metric.addsUp() ? Double::sum : Double::max);
    }
    var byPeriod = new TreeMap<Long, ImmutableDoubleArray.Builder>();
    bySeconds.forEach((seconds, reading) ->
        byPeriod
            .computeIfAbsent(
                seconds - (seconds - startSeconds) % period, _ -> ImmutableDoubleArray.builder(1))
            .add(reading));
    return byPeriod.entrySet().stream()
        .map(each -> new Point(each.getKey(), each.getValue().build()))
        .toList();
  }

  private static long minuteOf(long millis) {
    return Math.floorDiv(millis, 1000 * MINUTE) * MINUTE;
  }

  /** The Query protocol has it in ISO 8601, and the others in seconds. */
  private static long secondsOf(Params params, String name) {
    String text = params.text(name);
    try {
      double seconds =
          text.contains("T")
              ? (double) Instant.parse(text).getEpochSecond()
              : Double.parseDouble(text);
      if (seconds >= 0 && seconds < LAST_SECONDS) return (long) seconds;
    } catch (DateTimeException | NumberFormatException _) {
      // It is refused below.
    }
    throw Params.invalid(name, "It must be a time from 1970 on, in seconds or in ISO 8601.");
  }
}

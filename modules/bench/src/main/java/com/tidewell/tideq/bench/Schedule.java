package com.tidewell.tideq.bench;

import static java.util.Objects.requireNonNull;

import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** An open loop's rate over time, as a multiple of {@code --rate}. Times count from its start. */
final class Schedule {
  private static final double RAMP_START = 0.05;

  private final NavigableMap<Long, Double> steps = new ConcurrentSkipListMap<>();

  /** The rate climbs through half of the warm-up, or cold JVMs would start with a long backlog. */
  private final long rampNanos;

  Schedule(Options options, Options.Mode mode) {
    rampNanos = mode == Options.Mode.RUN ? options.warmup.toNanos() / 2 : 0;
    steps.put(Long.MIN_VALUE, 1.0);
    options.rateAt.forEach((time, rate) ->
        steps.put(options.warmup.plus(time).toNanos(), (double) rate / options.rate));
  }

  void changeAt(long nanos, double multiple) {
    steps.put(nanos, multiple);
  }

  double multipleAt(long nanos) {
    if (nanos < rampNanos) return Math.max(RAMP_START, (double) nanos / rampNanos);
    return requireNonNull(steps.floorEntry(nanos)).getValue();
  }

  /** How many seconds' worth of {@code --rate} fall due in that span, leaving the ramp aside. */
  double secondsDue(long fromNanos, long toNanos) {
    double nanos = 0;
    long end = toNanos;
    for (var step : steps.headMap(toNanos, false).descendingMap().entrySet()) {
      long start = Math.max(fromNanos, step.getKey());
      nanos += Math.max(0, end - start) * step.getValue();
      end = start;
    }
    return nanos / 1e9;
  }
}

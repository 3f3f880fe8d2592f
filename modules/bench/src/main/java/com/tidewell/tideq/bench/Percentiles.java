package com.tidewell.tideq.bench;

import org.HdrHistogram.Histogram;

/** A summary of durations, in milliseconds. */
record Percentiles(double p50, double p99, double p999, double max) {
  static final String HEADING =
      "%-24s %9s %9s %9s %9s".formatted("milliseconds", "p50", "p99", "p99.9", "max");

  static Percentiles of(Histogram micros) {
    return new Percentiles(
        micros.getValueAtPercentile(50) / 1e3,
        micros.getValueAtPercentile(99) / 1e3,
        micros.getValueAtPercentile(99.9) / 1e3,
        micros.getMaxValue() / 1e3);
  }

  String row(String name) {
    return "%-24s %9.2f %9.2f %9.2f %9.2f".formatted(name, p50, p99, p999, max);
  }
}

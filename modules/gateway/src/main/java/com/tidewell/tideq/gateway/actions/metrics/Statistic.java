package com.tidewell.tideq.gateway.actions.metrics;

import com.tidewell.tideq.gateway.wire.Params;
import java.util.Arrays;
import java.util.function.ToDoubleFunction;
import java.util.regex.Pattern;

/** What makes one value of a period's readings. */
record Statistic(String name, ToDoubleFunction<double[]> function) {
  private static final Pattern PERCENTILE = Pattern.compile("p(100|\\d{1,2}(\\.\\d{1,10})?)");

  static Statistic named(String name, String member) {
    return new Statistic(
        name,
        switch (name) {
          case "Sum" -> readings -> Arrays.stream(readings).sum();
          case "Average" -> readings -> Arrays.stream(readings).average().orElseThrow();
          case "Minimum" -> readings -> Arrays.stream(readings).min().orElseThrow();
          case "Maximum" -> readings -> Arrays.stream(readings).max().orElseThrow();
          case "SampleCount" -> readings -> readings.length;
          default -> percentile(name, member);
        });
  }

  boolean isPercentile() {
    return name.startsWith("p");
  }

  double of(Window.Point point) {
    return function.applyAsDouble(point.readings());
  }

  private static ToDoubleFunction<double[]> percentile(String name, String member) {
    if (!PERCENTILE.matcher(name).matches())
      throw Params.invalid(
          member,
          "It must be Sum, Average, Minimum, Maximum, SampleCount or a percentile like p99.");
    double percent = Double.parseDouble(name.substring(1));
    return readings -> {
      int rank = (int) Math.ceil(percent * readings.length / 100);
      return Arrays.stream(readings).sorted().toArray()[Math.max(1, rank) - 1];
    };
  }
}

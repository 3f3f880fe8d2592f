package com.tidewell.tideq.gateway.actions.metrics;

import com.google.common.primitives.ImmutableDoubleArray;
import com.tidewell.tideq.gateway.wire.Params;
import java.util.function.ToDoubleFunction;
import java.util.regex.Pattern;

/** What makes one value of a period's readings. */
record Statistic(String name, ToDoubleFunction<ImmutableDoubleArray> function) {
  private static final Pattern PERCENTILE = Pattern.compile("p(100|\\d{1,2}(\\.\\d{1,10})?)");

  static Statistic named(String name, String member) {
    return new Statistic(
        name,
        switch (name) {
          case "Sum" -> readings -> readings.stream().sum();
          case "Average" -> readings -> readings.stream().average().orElseThrow();
          case "Minimum" -> readings -> readings.stream().min().orElseThrow();
          case "Maximum" -> readings -> readings.stream().max().orElseThrow();
          case "SampleCount" -> ImmutableDoubleArray::length;
          default -> percentile(name, member);
        });
  }

  boolean isPercentile() {
    return name.startsWith("p");
  }

  double of(Window.Point point) {
    return function.applyAsDouble(point.readings());
  }

  private static ToDoubleFunction<ImmutableDoubleArray> percentile(String name, String member) {
    if (!PERCENTILE.matcher(name).matches())
      throw Params.invalid(
          member,
          "It must be Sum, Average, Minimum, Maximum, SampleCount or a percentile like p99.");
    double percent = Double.parseDouble(name.substring(1));
    return readings -> {
      int rank = (int) Math.ceil(percent * readings.length() / 100);
      return readings.stream().sorted().toArray()[Math.max(1, rank) - 1];
    };
  }
}

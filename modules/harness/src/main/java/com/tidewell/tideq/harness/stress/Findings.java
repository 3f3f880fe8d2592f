package com.tidewell.tideq.harness.stress;

import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.List;

/**
 * A case's result in one line. A figure with a target reads "name 310>250 MISS" or "name 90<=250".
 */
final class Findings {
  private final List<String> figures = new ArrayList<>();

  void atMost(String name, double value, double target) {
    note(value <= target ? "%s %s<=%s" : "%s %s>%s MISS", name, brief(value), brief(target));
  }

  void atLeast(String name, double value, double target) {
    note(value >= target ? "%s %s>=%s" : "%s %s<%s MISS", name, brief(value), brief(target));
  }

  @FormatMethod
  void note(String format, Object... values) {
    figures.add(format.formatted(values));
  }

  static String brief(double value) {
    if (Double.isInfinite(value)) return "never";
    return value >= 100 || value == Math.rint(value)
        ? "%.0f".formatted(value)
        : "%.1f".formatted(value);
  }

  @Override
  public String toString() {
    return String.join(", ", figures);
  }
}

package com.tidewell.tideq.harness.stress;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** How many calls took up to each number of microseconds. */
record Latencies(Multiset<Long> micros, double maxMillis) {
  static Latencies of(JsonNode json) {
    Multiset<Long> micros = TreeMultiset.create();
    json.path("histogram")
        .forEachEntry((bound, calls) -> micros.add(Long.valueOf(bound), calls.asInt()));
    return new Latencies(micros, json.path("max").asDouble(0));
  }

  static Latencies sum(Stream<Latencies> parts) {
    Multiset<Long> micros = TreeMultiset.create();
    double maxMillis = 0;
    for (Latencies part : parts.toList()) {
      micros.addAll(part.micros);
      maxMillis = Math.max(maxMillis, part.maxMillis);
    }
    return new Latencies(micros, maxMillis);
  }

  double p50Millis() {
    return quantileMillis(0.5);
  }

  double p99Millis() {
    return quantileMillis(0.99);
  }

  /** Infinite if no call ended. */
  private double quantileMillis(double quantile) {
    double left = micros.size() * quantile;
    for (var bucket : micros.entrySet()) {
      left -= bucket.getCount();
      if (left <= 0) return bucket.getElement() / 1000.0;
    }
    return Double.POSITIVE_INFINITY;
  }
}

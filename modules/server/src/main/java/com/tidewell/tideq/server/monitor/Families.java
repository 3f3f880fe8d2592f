package com.tidewell.tideq.server.monitor;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;

/** Collects the metric families of one scrape. */
final class Families {
  private final List<MetricSnapshot> all = new ArrayList<>();
  private final Consumer<MetricSnapshot> sink;

  Families() {
    sink = all::add;
  }

  /** Writes each family at once and keeps none, for a page that may be very large. */
  Families(OutputStream text) {
    sink = family -> write(text, List.of(family));
  }

  void gauge(String name, String help, Number value) {
    gauges(name, help, Map.of(Labels.EMPTY, value), Number::doubleValue);
  }

  void counter(String name, String help, Number value) {
    counters(name, help, Map.of(Labels.EMPTY, value), Number::doubleValue);
  }

  <T> void gauges(String name, String help, Map<Labels, T> rows, ToDoubleFunction<T> value) {
    var family = GaugeSnapshot.builder().name(name).help(help);
    rows.forEach((labels, row) ->
        family.dataPoint(
            GaugeSnapshot.GaugeDataPointSnapshot.builder()
                .labels(labels)
                .value(value.applyAsDouble(row))
                .build()));
    add(family.build());
  }

  /** The library adds {@code _total} to the name. */
  <T> void counters(String name, String help, Map<Labels, T> rows, ToDoubleFunction<T> value) {
    var family = CounterSnapshot.builder().name(name).help(help);
    rows.forEach((labels, row) ->
        family.dataPoint(
            CounterSnapshot.CounterDataPointSnapshot.builder()
                .labels(labels)
                .value(value.applyAsDouble(row))
                .build()));
    add(family.build());
  }

  void add(MetricSnapshot family) {
    sink.accept(family);
  }

  byte[] toText() {
    var text = new ByteArrayOutputStream();
    write(text, all);
    return text.toByteArray();
  }

  private static void write(OutputStream text, List<MetricSnapshot> families) {
    try {
      PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(families));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

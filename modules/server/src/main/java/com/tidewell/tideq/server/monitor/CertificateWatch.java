package com.tidewell.tideq.server.monitor;

import com.tidewell.tideq.transport.tls.Validity;
import io.prometheus.metrics.model.snapshots.Labels;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/** Tells Prometheus and the cluster's status how long a node's certificates will last. */
public final class CertificateWatch {
  private final Supplier<Map<String, Validity>> byUse;

  public CertificateWatch(Supplier<Map<String, Validity>> byUse) {
    this.byUse = byUse;
  }

  void describe(Families out) {
    var now = Instant.now();
    var rows = new HashMap<Labels, Validity>();
    byUse.get().forEach((use, validity) -> rows.put(Labels.of("use", use), validity));
    out.gauges(
        "tideq_certificate_left_seconds",
        "Until the first certificate of a loaded file ends. Negative once it has.",
        rows,
        validity -> (double) validity.leftAt(now).toSeconds());
    out.gauges(
        "tideq_certificate_lifetime_seconds",
        "How long that one was issued for.",
        rows,
        validity -> (double) validity.lifetime().toSeconds());
  }

  /** Empty unless one is overdue for renewal. */
  Map<String, Long> vitals() {
    var now = Instant.now();
    return byUse.get().values().stream()
        .filter(validity -> validity.isOverdueAt(now))
        .map(validity -> Math.max(0, validity.leftAt(now).toSeconds()))
        .min(Long::compare)
        .map(seconds -> Map.of("certificateSecondsLeft", seconds))
        .orElse(Map.of());
  }
}

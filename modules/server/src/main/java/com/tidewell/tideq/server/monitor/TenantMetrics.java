package com.tidewell.tideq.server.monitor;

import com.tidewell.tideq.api.Backend;
import com.tidewell.tideq.gateway.tenancy.Usage;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The text of {@code /metrics/tenants}: each tenant's calls to this node, and its bytes in the
 * shards that this node leads.
 */
final class TenantMetrics {
  private TenantMetrics() {}

  static byte[] render(
      Backend backend, Map<Long, Usage.Totals> byAccount, List<ShardReading> shards) {
    var rows = new HashMap<Labels, Usage.Totals>();
    byAccount.forEach((account, totals) -> {
      var tenant = backend.tenants().withAccount(account);
      if (tenant != null) rows.put(Labels.of("tenant", tenant.name()), totals);
    });
    var out = new Families();
    out.counters(
        "tideq_tenant_calls", "Signed calls, refused ones too.", rows, Usage.Totals::calls);
    out.counters("tideq_tenant_request_bytes", "Their bodies.", rows, Usage.Totals::requestBytes);
    out.gauges(
        "tideq_tenant_stored_bytes",
        "In the shards that this node leads, as its quota counts them.",
        storedBytes(backend, shards),
        Long::doubleValue);
    return out.toText();
  }

  /** A tenant that fills the disks through many queues may have none among the largest. */
  private static Map<Labels, Long> storedBytes(Backend backend, List<ShardReading> shards) {
    var rows = new HashMap<Labels, Long>();
    for (var shard : shards) {
      for (var figures : shard.census().queues()) {
        var queue = backend.directory().queueOf(figures.subject());
        var owner = queue == null ? null : backend.tenants().withAccount(queue.account());
        if (owner != null)
          rows.merge(Labels.of("tenant", owner.name()), figures.storedBytes(), Long::sum);
      }
    }
    return rows;
  }
}

package com.tidewell.tideq.server.monitor;

import com.tidewell.tideq.api.Backend;
import com.tidewell.tideq.gateway.tenancy.Usage;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.HashMap;
import java.util.Map;

/** The text of {@code /metrics/tenants}: the calls that each tenant has made to this node. */
final class TenantMetrics {
  private TenantMetrics() {}

  static byte[] render(Backend backend, Map<Long, Usage.Totals> byAccount) {
    var rows = new HashMap<Labels, Usage.Totals>();
    byAccount.forEach((account, totals) -> {
      var tenant = backend.tenants().withAccount(account);
      if (tenant != null) rows.put(Labels.of("tenant", tenant.name()), totals);
    });
    var out = new Families();
    out.counters(
        "tideq_tenant_calls", "Signed calls, refused ones too.", rows, Usage.Totals::calls);
    out.counters("tideq_tenant_request_bytes", "Their bodies.", rows, Usage.Totals::requestBytes);
    return out.toText();
  }
}

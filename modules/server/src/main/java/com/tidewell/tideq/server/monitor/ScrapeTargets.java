package com.tidewell.tideq.server.monitor;

import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.gateway.http.Response;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.json.JsonMapper;

/** The cluster's nodes, in the form of Prometheus's HTTP service discovery. */
final class ScrapeTargets {
  private ScrapeTargets() {}

  static Response of(Admin admin) {
    // Prometheus keeps its last list after an error, which is better than one from an old copy.
    if (!admin.isReady()) return Response.plain(503, "not ready\n");
    var targets =
        admin.nodes().stream()
            .map(node -> node.member().endpoint().replaceAll("^\\w+://|/$", ""))
            .toList();
    return Response.of(
        200,
        "Content-Type: application/json\r\n",
        Bytes.wrap(JsonMapper.shared().writeValueAsBytes(List.of(Map.of("targets", targets)))));
  }
}

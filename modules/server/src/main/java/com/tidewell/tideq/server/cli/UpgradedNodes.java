package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.client.BlockingClient;
import com.tidewell.tideq.client.Call;
import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.server.UserException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import tools.jackson.databind.JsonNode;

/**
 * For commands that only a node of this release can answer. Amid an upgrade, one of the last would
 * ignore their new members, or give the advice and the version of its own release.
 *
 * @param anyStatus from whichever node answered
 */
record UpgradedNodes(Tideq tideq, JsonNode anyStatus) {
  static UpgradedNodes of(Tideq tideq) {
    return new UpgradedNodes(tideq, tideq.admin("Status", Map.of()));
  }

  /** The last release's will do until a node is upgraded. */
  JsonNode status() {
    return areAll() || endpoints().isEmpty() ? anyStatus : admin("Status", Map.of());
  }

  JsonNode admin(String action, Object request) {
    if (areAll()) return tideq.admin(action, request);
    UserException.require(
        !endpoints().isEmpty(),
        "every node of the cluster file that answers still runs the last release. Upgrade first, or use that release's command.");
    try (var client =
        new BlockingClient(endpoints(), tideq.cluster().trust(), Call.DEFAULT_TIMEOUT)) {
      return tideq.admin(client, action, request);
    }
  }

  private boolean areAll() {
    return upOn(build -> build < ClusterVersion.CURRENT).isEmpty();
  }

  private List<URI> endpoints() {
    var upgraded = upOn(build -> build >= ClusterVersion.CURRENT);
    return tideq.cluster().nodes().stream()
        .filter(node -> upgraded.contains(node.id()))
        .map(ClusterFile.Node::endpoint)
        .toList();
  }

  private List<Integer> upOn(IntPredicate isBuild) {
    return anyStatus
        .path("nodes")
        .valueStream()
        .filter(
            node -> node.path("up").asBoolean() && isBuild.test(node.path("buildVersion").asInt(0)))
        .map(node -> node.path("id").asInt())
        .toList();
  }
}

package com.tidewell.tideq.server.salvage;

import com.google.common.base.Stopwatch;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.client.CallFailedException;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.server.UserException;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/**
 * Makes a sandbox serve, by accepting the loss of the catalog and then of every shard. The copy's
 * replica survives where it has one, and an empty one elsewhere, since a recovered shard answers
 * only once all others do. Each gets a second voter, without which it takes no moved message.
 */
final class Reopening {
  private static final Duration PATIENCE = Duration.ofMinutes(5);
  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final int VOTERS = 2;

  private final NodeCopy copy;
  private final Sandbox sandbox;
  private final Salvage.Calls admin;
  private final Consumer<String> notes;
  private final Stopwatch sinceChange = Stopwatch.createStarted();
  private Map<Integer, List<JsonNode>> unsettled = Map.of();
  private String obstacle = "";

  Reopening(NodeCopy copy, Sandbox sandbox, Salvage.Calls admin, Consumer<String> notes) {
    this.copy = copy;
    this.sandbox = sandbox;
    this.admin = admin;
    this.notes = notes;
  }

  void run() throws IOException, InterruptedException {
    sandbox.start(copy.id());
    sinceChange.reset().start();
    while (!advance()) {
      sandbox.requireAlive();
      UserException.require(
          sinceChange.elapsed().compareTo(PATIENCE) < 0,
          "the copy of node %d does not come to serve. %s".formatted(copy.id(), obstacle));
      Thread.sleep(PAUSE);
    }
  }

  /** Returns whether all serve. */
  private boolean advance() throws IOException {
    try {
      var status = admin.call("Status", Map.of());
      var found = unsettledIn(status);
      if (!found.keySet().equals(unsettled.keySet()) && !found.isEmpty())
        notes.accept(
            found.containsKey(Groups.CATALOG_SHARD)
                ? "Opening its catalog."
                : "Shards left to open: " + found.size());
      if (!found.equals(unsettled)) sinceChange.reset().start();
      unsettled = found;
      obstacle = status.path("problems").toString();
      for (var groups : found.values()) staff(groups);
      for (var shard : found.entrySet()) {
        if (!isLed(shard.getValue())) accept(shard.getKey(), status);
      }
      return found.isEmpty();
    } catch (CallFailedException e) {
      // The node holds no such key, and no majority is needed to say so.
      if (e.errorCode().equals("SignatureDoesNotMatch")) throw e;
      obstacle = String.valueOf(e.getMessage());
      return false;
    }
  }

  /** By shard, its groups. The catalog comes alone, since it says where the shards are. */
  private Map<Integer, List<JsonNode>> unsettledIn(JsonNode status) {
    var catalog = List.of(status.path("catalog"));
    if (!isLed(catalog)) return Map.of(Groups.CATALOG_SHARD, catalog);
    var found = new LinkedHashMap<Integer, List<JsonNode>>();
    for (var shard : status.path("shards")) {
      var groups = List.of(shard.path("stream"), shard.path("state"));
      if (!isLed(groups) || !groups.stream().allMatch(this::hasVoters))
        found.put(shard.path("shard").asInt(), groups);
    }
    return Collections.unmodifiableMap(found);
  }

  private static boolean isLed(List<JsonNode> groups) {
    return groups.stream().allMatch(group -> group.path("leader").asInt() != 0);
  }

  private boolean hasVoters(JsonNode group) {
    var replicas = group.path("replicas");
    return replicas
            .valueStream()
            .filter(replica -> !replica.path("learner").asBoolean(false))
            .filter(replica -> sandbox.running().contains(replica.path("node").asInt()))
            .count()
        >= Math.min(VOTERS, replicas.size());
  }

  private void staff(List<JsonNode> groups) throws IOException {
    var hosts = nodesOf(groups.getFirst().path("replicas"), "node");
    for (int host : hosts) {
      if (hosts.stream().filter(sandbox.running()::contains).count() < VOTERS
          && !sandbox.running().contains(host)) sandbox.start(host);
    }
  }

  private void accept(int shard, JsonNode status) {
    var gone =
        nodesOf(status.path("nodes"), "id").stream()
            .filter(node -> !sandbox.running().contains(node))
            .toList();
    String name = shard == Groups.CATALOG_SHARD ? "catalog" : Integer.toString(shard);
    var loss = new HashMap<String, Object>(Map.of("shard", name, "goneNodes", gone));
    if (copy.shards().contains(shard) && mustBeNamed(shard, loss, status))
      loss.put("fromNode", copy.id());
    var _ = admin.call("AcceptLoss", loss);
  }

  /**
   * Where the shard is placed on the copy, no stand-in holds more. But a replica that has moved
   * away is overlooked, and the catalog's gives way to the node's copy of the other history.
   */
  private boolean mustBeNamed(int shard, Map<String, Object> loss, JsonNode status) {
    var own =
        admin
            .call("PreviewLoss", loss)
            .path("replicas")
            .valueStream()
            .filter(replica -> replica.path("node").asInt() == copy.id())
            .toList();
    if (shard != Groups.CATALOG_SHARD) return own.isEmpty();
    return own.stream().allMatch(replica -> replica.path("lastIndex").asLong() > 0)
        && status
            .path("nodes")
            .valueStream()
            .anyMatch(node -> node.path("version").asInt(0) >= ClusterVersion.V9);
  }

  private static List<Integer> nodesOf(JsonNode list, String member) {
    return list.valueStream().map(each -> each.path(member).asInt()).toList();
  }
}

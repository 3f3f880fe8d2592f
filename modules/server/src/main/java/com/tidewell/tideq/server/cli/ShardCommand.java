package com.tidewell.tideq.server.cli;

import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.server.UserException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(name = "shard", description = "Add shards, or check and repair a shard or the catalog.")
final class ShardCommand extends Subcommand {
  private static final String SHARD = "A shard's number, or 'catalog'.";

  /** As long as a node keeps a call open. */
  private static final Duration VERIFY_TIMEOUT =
      Duration.ofMillis(Admin.VERIFY_MILLIS).plusMinutes(1);

  @Command(
      description = "Add empty shards, for good. New queues, and new parts of wide ones, go there.")
  void add(
      @Parameters(
              paramLabel = "N",
              description = "How many. 'tideq status' says when some are needed.")
          int count,
      @Mixin Output output) {
    UserException.require(
        count >= 1 && count <= Admin.MAX_SHARDS, "N must be from 1 to " + Admin.MAX_SHARDS);
    var nodes = UpgradedNodes.of(tideq());
    // A total, so that a repeat of the call adds no more.
    int total = nodes.anyStatus().path("shards").size() + count;
    output.print(
        nodes.admin("AddShards", Map.of("total", total)),
        answer -> "The cluster has %d shards.".formatted(answer.path("shards").asInt()));
  }

  @Command(
      description =
          "Compare the replicas, and read and mend their bodies. Exit with 0 if all were checked and are equal.")
  int verify(
      @Parameters(paramLabel = "SHARD", description = SHARD) String shard, @Mixin Output output) {
    output.note("Reading each replica. With a deep backlog this can take up to an hour.");
    var answer = tideq().admin("VerifyShard", Map.of("shard", shard), VERIFY_TIMEOUT);
    var table = new Table("GROUP", "AT ENTRY", "EQUAL", "DIFFERENT", "UNCHECKED");
    var bodies = new Table("NODE", "BODIES READ", "FOUND BAD", "STILL MISSING", "LOST");
    boolean sound = true;
    for (var group : answer.path("groups")) {
      table.row(
          group.path("group").asString(),
          group.path("index"),
          Table.joined(group.path("equal")),
          Table.joined(group.path("different")),
          Table.joined(group.path("unchecked")));
      for (var check : group.path("bodies"))
        bodies.row(
            check.path("node"),
            check.path("read"),
            check.path("bad"),
            check.path("missing"),
            check.path("lost"));
      sound &=
          !group.path("equal").isEmpty()
              && group.path("different").isEmpty()
              && group.path("unchecked").isEmpty();
    }
    output.print(answer, _ -> shard.equals("catalog") ? table : table + "\n\n" + bodies);
    return sound ? 0 : 1;
  }

  @Command(
      name = "delete-lost",
      description = "Delete the messages whose bodies are damaged on every replica.")
  void deleteLost(
      @Parameters(paramLabel = "SHARD", description = "A shard's number.") String shard,
      @Mixin Confirmation confirmation,
      @Mixin Output output) {
    confirmation.require(
        "deletes lost messages, and lets their FIFO groups and topics go on without them", shard);
    output.print(
        tideq().admin("DeleteLostMessages", Map.of("shard", shard)),
        answer -> "Lost messages deleted: " + answer.path("deleted").asLong());
  }

  @Command(
      name = "accept-loss",
      description =
          "Last resort when a majority has lost its data: go on from the replica that holds most.")
  void acceptLoss(
      @Parameters(paramLabel = "SHARD", description = SHARD) String shard,
      @Option(
              names = "--gone",
              split = ",",
              paramLabel = "ID",
              description =
                  "Nodes that are down and will never return with their data. Two that do could serve old state.")
          @Nullable List<Integer> gone,
      @Option(
              names = "--from",
              paramLabel = "ID",
              description =
                  "Go on from this node's replica, even if another holds more or the shard has moved away. It is for reading a diverged replica.")
          @Nullable Integer from,
      @Option(
              names = "--node-count",
              paramLabel = "N",
              description =
                  "For the catalog: how many nodes the cluster has, up or down. It is needed beside --yes.")
          @Nullable String nodeCount,
      @Mixin Confirmation confirmation,
      @Mixin Output output) {
    List<Integer> goneNodes = Objects.requireNonNullElse(gone, List.of());
    var loss = new HashMap<String, Object>(Map.of("shard", shard, "goneNodes", goneNodes));
    if (from != null) loss.put("fromNode", from);
    BiFunction<String, Object, JsonNode> admin =
        from == null ? tideq()::admin : UpgradedNodes.of(tideq())::admin;
    var preview = admin.apply("PreviewLoss", loss);
    if (shard.equals("catalog"))
      requireNoneForgotten(
          goneNodes,
          nodeCount != null
              ? nodeCount
              : confirmation.ask("How many nodes does the cluster have, up or down?"));
    remnants(preview).toString().lines().forEach(output::note);
    if (!shard.equals("catalog"))
      output.note(
          "Sends that the kept stream lacks are lost. Dead letters and redriven messages are moved"
              + " again. Receives, counts and purges get 503 until every other shard is up."
              + " A lost publish may have reached only some of its queues. Topics deliver again what a queue"
              + " has lately lost, which a worker may still hold.");
    var keep =
        preview
            .path("replicas")
            .valueStream()
            .filter(replica -> replica.path("kept").asBoolean())
            .map(replica -> replica.path("mark").asString())
            .toList();
    confirmation.require("may lose acknowledged messages, and bring deleted ones back", shard);
    loss.put("keep", keep);
    output.print(
        admin.apply("AcceptLoss", loss),
        answer ->
            "Going on from the replicas on nodes " + Table.joined(answer.path("keptNodes")) + ".");
  }

  /** The nodes that run cannot miss one that joined after their copies were made. */
  private void requireNoneForgotten(List<Integer> goneNodes, @Nullable String nodeCount) {
    var known = new TreeSet<>(goneNodes);
    var removed = new HashSet<Integer>();
    for (var node : tideq().admin("ListNodes", Map.of()).path("nodes")) {
      known.add(node.path("id").asInt());
      if (node.path("role").asString().equals("removed")) removed.add(node.path("id").asInt());
    }
    var forgotten =
        tideq().cluster().nodes().stream()
            .map(ClusterFile.Node::id)
            .filter(id -> !known.contains(id))
            .toList();
    UserException.require(
        forgotten.isEmpty(),
        "Nodes %s are in the cluster file but not in this copy of the catalog, and may have a newer one. Start them and wait until 'tideq nodes list' shows them, or name them as gone."
            .formatted(forgotten));
    if (nodeCount == null)
      throw new UserException(
          "Add --node-count with the number of the cluster's nodes, up or down. One that this copy of the catalog lacks may have a newer one.");
    var count = Ints.tryParse(nodeCount.strip());
    var members = Sets.difference(known, removed);
    UserException.require(
        count != null && count == members.size(),
        "This copy of the catalog has the %d nodes %s, and you count '%s'. A node that it lacks may have a newer one: start that, or name it as gone."
            .formatted(members.size(), members, nodeCount.strip()));
  }

  private static Table remnants(JsonNode preview) {
    var table = new Table("GROUP", "NODE", "LAST TERM", "LAST ENTRY", "BODIES MISSING", "FATE");
    for (var replica : preview.path("replicas"))
      table.row(
          replica.path("group").asString(),
          replica.path("node"),
          replica.path("lastTerm"),
          replica.path("lastIndex"),
          replica.path("missingBodies"),
          replica.path("kept").asBoolean() ? "kept" : "overwritten");
    return table;
  }
}

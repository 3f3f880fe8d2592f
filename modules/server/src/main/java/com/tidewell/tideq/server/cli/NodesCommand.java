package com.tidewell.tideq.server.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(name = "nodes", description = "List, drain and remove nodes, and vouch for their disks.")
final class NodesCommand extends Subcommand {
  private static final Duration POLL = Duration.ofSeconds(1);
  private static final int OBSTACLES_SHOWN = 10;

  @Command(description = "List the nodes, with the replicas and leads placed on each.")
  void list(@Mixin Output output) {
    output.print(
        tideq().admin("ListNodes", Map.of()),
        answer -> {
          var table =
              new Table(
                  "NODE",
                  "ROLE",
                  "REPLICAS",
                  "LEADS",
                  "LED TRAFFIC",
                  "ALL TRAFFIC",
                  "BYTES",
                  "ZONE",
                  "MACHINE",
                  "ENDPOINT");
          for (var node : answer.path("nodes")) {
            table.row(
                node.path("id"),
                node.path("role").asString(),
                node.path("replicas"),
                node.path("leads"),
                node.path("leadTrafficPercent") + "%",
                node.path("replicaTrafficPercent") + "%",
                node.path("replicaBytesPercent") + "%",
                node.path("zone").asString(),
                node.path("machine").asString(),
                node.path("endpoint").asString());
          }
          return table;
        });
  }

  @Command(description = "Move every replica off a node, alive or dead.")
  void drain(
      @Parameters(paramLabel = "ID") int id,
      @Option(
              names = "--wait",
              description =
                  "Show progress until it holds none. The drain goes on if you interrupt.")
          boolean wait,
      @Mixin Output output)
      throws InterruptedException {
    var drained = tideq().admin("DrainNode", Map.of("id", id));
    if (wait) awaitEmpty(id, output);
    output.print(
        drained,
        node ->
            wait
                ? "Node %d is empty. 'tideq nodes remove %d' forgets it.".formatted(id, id)
                : role(node) + " Add --wait to follow its progress.");
  }

  @Command(description = "Let a drained node hold replicas again.")
  void undrain(@Parameters(paramLabel = "ID") int id, @Mixin Output output) {
    output.print(tideq().admin("UndrainNode", Map.of("id", id)), NodesCommand::role);
  }

  @Command(description = "Forget a node that has been drained. Its ID is never used again.")
  void remove(@Parameters(paramLabel = "ID") int id, @Mixin Output output) throws IOException {
    var removed = tideq().admin("RemoveNode", Map.of("id", id));
    tideq().update(cluster -> cluster.withoutNode(id));
    output.print(removed, NodesCommand::role);
  }

  @Command(
      name = "can-stop",
      description = "Exit with 0 if every group would keep its majority without this node.")
  int canStop(@Parameters(paramLabel = "ID") int id, @Mixin Output output) {
    var answer = tideq().admin("CanStopNode", Map.of("id", id));
    boolean canStop = answer.path("canStop").asBoolean();
    var obstacles = answer.path("obstacles").valueStream().map(JsonNode::asString).toList();
    output.print(
        answer,
        _ ->
            canStop
                ? "Node " + id + " can be stopped."
                : "Do not stop node "
                    + id
                    + " now.\n"
                    + Terminal.some(obstacles, OBSTACLES_SHOWN, "\n"));
    return canStop ? 0 : 1;
  }

  @Command(
      description = {
        "Say that a node's disk is as the node left it, so that its waiting shards serve.",
        "Nothing is discarded. But if the disk was put back to a snapshot or a backup, or the node"
            + " was named as gone, acknowledged sends can be lost: start the absent nodes instead."
      })
  void vouch(@Parameters(paramLabel = "ID") int id, @Mixin Output output) {
    output.print(
        UpgradedNodes.of(tideq()).admin("VouchForDisk", Map.of("id", id)),
        answer -> {
          int replicas = answer.path("replicas").asInt();
          return replicas == 0
              ? "No replica on node %d waits for that, so nothing was done.".formatted(id)
              : "Node %d's disk counts again, for %s."
                  .formatted(id, Terminal.counted(replicas, "waiting replica"));
        });
  }

  private void awaitEmpty(int id, Output output) throws InterruptedException {
    int shown = 0;
    for (int held = replicasOn(id); held > 0; held = replicasOn(id)) {
      if (held != shown)
        output.note("Node " + id + " still holds " + Terminal.counted(held, "replica") + ".");
      shown = held;
      Thread.sleep(POLL);
    }
  }

  private int replicasOn(int id) {
    return tideq()
        .admin("ListNodes", Map.of())
        .path("nodes")
        .valueStream()
        .filter(node -> node.path("id").asInt() == id)
        .mapToInt(node -> node.path("replicas").asInt())
        .sum();
  }

  private static String role(JsonNode node) {
    return "Node " + node.path("id") + " is " + node.path("role").asString() + ".";
  }
}

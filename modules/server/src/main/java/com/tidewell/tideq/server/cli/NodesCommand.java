package com.tidewell.tideq.server.cli;

import java.io.IOException;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(name = "nodes", description = "List, drain and remove nodes.")
final class NodesCommand extends Subcommand {
  @Command(description = "List the nodes, with the replicas and leads placed on each.")
  void list(@Mixin Output output) {
    output.print(
        tideq().admin("ListNodes", Map.of()),
        answer -> {
          var table =
              new Table(
                  "Node",
                  "Role",
                  "Replicas",
                  "Leads",
                  "Led traffic",
                  "All traffic",
                  "Bytes",
                  "Zone",
                  "Machine",
                  "Endpoint");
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

  @Command(
      description = "Move every replica off a node, alive or dead. 'nodes list' shows progress.")
  void drain(@Parameters(paramLabel = "ID") int id, @Mixin Output output) {
    output.print(tideq().admin("DrainNode", Map.of("id", id)), NodesCommand::role);
  }

  @Command(description = "Let a drained node hold replicas again.")
  void undrain(@Parameters(paramLabel = "ID") int id, @Mixin Output output) {
    output.print(tideq().admin("UndrainNode", Map.of("id", id)), NodesCommand::role);
  }

  @Command(description = "Forget a node that has been drained. Its ID is never used again.")
  void remove(@Parameters(paramLabel = "ID") int id, @Mixin Output output) throws IOException {
    var removed = tideq().admin("RemoveNode", Map.of("id", id));
    var cluster = tideq().cluster();
    tideq()
        .save(cluster.withNodes(cluster.nodes().stream().filter(node -> node.id() != id).toList()));
    output.print(removed, NodesCommand::role);
  }

  @Command(
      name = "can-stop",
      description = "Exit with 0 if every group would keep its majority without this node.")
  int canStop(@Parameters(paramLabel = "ID") int id, @Mixin Output output) {
    var answer = tideq().admin("CanStopNode", Map.of("id", id));
    boolean canStop = answer.path("canStop").asBoolean();
    var obstacles =
        answer
            .path("obstacles")
            .valueStream()
            .map(JsonNode::asString)
            .collect(Collectors.joining("\n"));
    output.print(
        answer,
        _ ->
            canStop
                ? "Node " + id + " can be stopped."
                : "Do not stop node " + id + " now.\n" + obstacles);
    return canStop ? 0 : 1;
  }

  private static String role(JsonNode node) {
    return "Node " + node.path("id") + " is " + node.path("role").asString() + ".";
  }
}

package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.server.NodeConfig;
import com.tidewell.tideq.server.NodeProcess;
import com.tidewell.tideq.server.UserException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(name = "nodes", description = "List, add, drain and remove nodes.")
final class NodesCommand extends Subcommand {
  @Command(description = "List the nodes, with the replicas and leads placed on each.")
  void list(@Mixin Output output) {
    output.print(
        tideq().admin("ListNodes", Map.of()),
        answer -> {
          var table = new Table("Node", "Role", "Replicas", "Leads", "Zone", "Machine", "Endpoint");
          for (var node : answer.path("nodes")) {
            table.row(
                node.path("id"),
                node.path("role").asString(),
                node.path("replicas"),
                node.path("leads"),
                node.path("zone").asString(),
                node.path("machine").asString(),
                node.path("endpoint").asString());
          }
          return table;
        });
  }

  @Command(
      description = "Admit a new node, and write its directory. Replicas move to it once it runs.")
  void add(
      @Parameters(paramLabel = "HOST") String address,
      @Option(
              names = "--dir",
              required = true,
              paramLabel = "NODE_DIR",
              description = "The directory to write.")
          Path dir,
      @Option(
              names = "--port",
              paramLabel = "PORT",
              description = "Its client port (default: " + Hosts.DEFAULT_PORT + ").")
          @Nullable Integer port,
      @Option(
              names = "--peer-port",
              paramLabel = "PORT",
              description = "Default: 1000 above the client port.")
          @Nullable Integer peerPort,
      @Option(names = "--zone", paramLabel = "NAME", description = "Its zone, if nodes have zones.")
          @Nullable String zone,
      @Option(names = "--machine", paramLabel = "NAME", description = "Default: the host.")
          @Nullable String machine,
      @Option(
              names = "--like",
              paramLabel = "NODE_DIR",
              description =
                  "A node whose settings to copy (default: one that the cluster file names).")
          @Nullable Path like,
      @Mixin Output output)
      throws IOException {
    UserException.require(!Files.exists(NodeConfig.file(dir)), dir + " already holds a node");
    var model = NodeConfig.read(like != null ? like : anyNodeDir());
    var host = new Hosts.Host(address, port, peerPort, zone, machine, null, null);
    var wanted = host.member(1).toFounder();
    Files.createDirectories(dir);
    var added =
        tideq()
            .admin(
                "AddNode",
                Map.of(
                    "peer",
                    wanted.peer(),
                    "endpoint",
                    wanted.endpoint(),
                    "zone",
                    wanted.zone(),
                    "machine",
                    wanted.machine()));
    int id = added.path("id").asInt();
    NodeProcess.create(
        dir,
        model.forAnother(
            id, host.listenAddress(host.clientPort()), host.listenAddress(host.linkPort())));

    var nodes = new ArrayList<>(tideq().cluster().nodes());
    nodes.add(
        new ClusterFile.Node(
            id, URI.create(wanted.endpoint()), dir.toAbsolutePath().normalize().toString(), null));
    tideq().save(tideq().cluster().withNodes(nodes));
    output.print(
        added,
        _ ->
            "Added node %d. Put %s on %s, and run there:%n  tideq node --dir %s"
                .formatted(id, dir, address, dir));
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

  private Path anyNodeDir() {
    return tideq().cluster().nodes().stream()
        .map(ClusterFile.Node::dir)
        .filter(Objects::nonNull)
        .map(Path::of)
        .filter(dir -> Files.exists(NodeConfig.file(dir)))
        .findFirst()
        .orElseThrow(() ->
            new UserException(
                "no node's directory is on this machine. Name a directory that has a node.yaml with --like."));
  }

  private static String role(JsonNode node) {
    return "Node " + node.path("id") + " is " + node.path("role").asString() + ".";
  }
}

package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.client.CallFailedException;
import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.server.MasterKeyFile;
import com.tidewell.tideq.server.NodeChildren;
import com.tidewell.tideq.server.NodeProcess;
import com.tidewell.tideq.server.UserException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    name = "join",
    description = "Add a node to a running cluster. Replicas move to it once it runs.")
final class JoinCommand extends Subcommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofMillis(500);

  @Parameters(
      paramLabel = "HOST",
      description = "The name or address at which nodes and clients reach it.")
  private String address = "";

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "NODE_DIR",
      description = "The directory to write.")
  private Path dir = Path.of("");

  @Option(
      names = "--port",
      paramLabel = "N",
      description = "Its client port (default: " + Hosts.DEFAULT_PORT + ").")
  private @Nullable Integer port;

  @Option(
      names = "--peer-port",
      paramLabel = "PORT",
      description = "Default: 1000 above the client port.")
  private @Nullable Integer peerPort;

  @Option(names = "--zone", paramLabel = "NAME", description = "Its zone, if nodes have zones.")
  private @Nullable String zone;

  @Option(names = "--machine", paramLabel = "NAME", description = "Default: the host.")
  private @Nullable String machine;

  @Option(names = "--memory-mb", paramLabel = "N", description = "The memory that it may use.")
  private @Nullable Integer memoryMb;

  @Option(
      names = "--replaces",
      paramLabel = "ID",
      description = "Also drain this node, alive or dead.")
  private @Nullable Integer replaces;

  @Option(
      names = "--start",
      description = "Start it on this machine, in the background, and wait until it is ready.")
  private boolean start;

  @Mixin private Confirmation confirmation = new Confirmation();
  @Mixin private Output output = new Output();

  @Override
  public Integer call() throws IOException, InterruptedException {
    var cluster = tideq().cluster();
    var written = Founding.readBeside(tideq().clusterFile());
    var host = new Hosts.Host(address, port, peerPort, zone, machine, memoryMb, null, null);
    written.requireOf(tideq());
    var whereabouts = new Whereabouts(tideq().admin("ListNodes", Map.of()));
    var founding = written.locatedIn(whereabouts);
    requireAdmissible(founding, host);

    var added = admit(founding, host);
    int id = added.path("id").asInt();
    founding.createNode(dir, id, host, whereabouts.movedBesides(founding.founders()));
    new MasterKeyFile(dir.resolve(MasterKeyFile.NAME))
        .addAllOf(new MasterKeyFile(EncryptionCommand.fileBeside(tideq().clusterFile())));
    var node =
        new ClusterFile.Node(
            id,
            URI.create(added.path("endpoint").asString()),
            dir.toAbsolutePath().normalize().toString(),
            null);
    record(node);
    // A second node that has joined can no longer take the first one's place.
    boolean drainsFirst = isJoining(added);
    if (drainsFirst) drainReplaced();
    if (start) {
      var children = new NodeChildren(/* areScratchCopies= */ false);
      record(node.withPid(children.start(dir.toAbsolutePath())));
      Readiness.await(List.of(node.endpoint()), cluster.trust(), children);
      if (isJoining(added)) added = awaitJoined(id, children);
    }
    if (!drainsFirst) drainReplaced();
    int shardsToAdd = tideq().admin("ListNodes", Map.of()).path("shardsToAdd").asInt(0);
    output.print(added, _ -> whatNext(id));
    if (shardsToAdd > 0)
      output.note("This many nodes need more shards. Once all run: tideq shard add " + shardsToAdd);
    return 0;
  }

  private void drainReplaced() {
    if (replaces != null) tideq().admin("DrainNode", Map.of("id", replaces));
  }

  private static boolean isJoining(JsonNode node) {
    return node.path("role").asString().equals("joining");
  }

  private JsonNode awaitJoined(int id, NodeChildren children)
      throws IOException, InterruptedException {
    output.note("Node " + id + " runs, and copies every shard. 'tideq status' shows any obstacle.");
    while (true) {
      for (var node : tideq().admin("ListNodes", Map.of()).path("nodes")) {
        if (node.path("id").asInt() == id && !isJoining(node)) return node;
      }
      children.requireAlive();
      Thread.sleep(POLL);
    }
  }

  /** Finds what can be found before the cluster is told, since an ID is never taken back. */
  private void requireAdmissible(Founding founding, Hosts.Host host) throws IOException {
    var members = tideq().admin("ListNodes", Map.of());
    UserException.require(
        replaces == null
            || members
                .path("nodes")
                .valueStream()
                .anyMatch(node -> node.path("id").asInt() == replaces),
        "--replaces: the cluster has no node " + replaces);
    var config = founding.config(1, host);
    for (String known : members.findValuesAsString("machine"))
      Hosts.requireOneSpelling("machine", known, host.machineName());
    var zones = new TreeSet<>(members.findValuesAsString("zone"));
    if (zone != null) confirmIfNew(zone, zones);
    else
      UserException.require(
          zones.stream().allMatch(String::isEmpty),
          "the nodes have zones, so give the new one's with --zone: " + String.join(", ", zones));
    NodeProcess.requireUnused(dir, config);
    requireMasterKeys();
  }

  private void requireMasterKeys() throws IOException {
    try {
      EncryptionCommand.requireWholeFile(
          tideq(), "The new node would refuse calls that need them.");
    } catch (CallFailedException e) {
      // While a node of 0.2.0 is left to answer so, nothing is encrypted.
      if (!e.errorCode().equals("InvalidAction")) throw e;
    }
  }

  /** A second name for one zone would put two replicas where they fail together. */
  private void confirmIfNew(String wanted, Set<String> zones) {
    if (zones.contains(wanted)) return;
    confirmation.require(
        "adds the zone %s, which must not fail together with any of %s"
            .formatted(wanted, String.join(", ", zones)),
        wanted);
  }

  private JsonNode admit(Founding founding, Hosts.Host host) {
    var wanted = host.member(1, founding.config(1, host).usesClientTls()).toFounder();
    return tideq()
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
  }

  private void record(ClusterFile.Node node) throws IOException {
    tideq().update(cluster -> cluster.withNode(node));
  }

  private String whatNext(int id) {
    var joined =
        start
            ? "Node %d has joined, and logs to %s.".formatted(id, dir.resolve("node.log"))
            : "Added node %d. Put %s on %s, and run there:%n  tideq node --dir %s"
                .formatted(id, dir, address, dir);
    return replaces == null
        ? joined
        : "%s%nThen run 'tideq nodes drain %d --wait', and 'tideq nodes remove %d'."
            .formatted(joined, replaces, replaces);
  }
}

package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.server.NodeConfig;
import com.tidewell.tideq.server.UserException;
import com.tidewell.tideq.server.YamlFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe a new cluster, and the act of creating it. */
final class ClusterOptions {
  private static final int DEFAULT_NODES = 3;
  private static final int MIN_DEFAULT_SHARDS = 32;
  private static final int MOST_PLANNED_NODES = 4_096;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Where the cluster's files go (default: ${DEFAULT-VALUE}).")
  private Path dir = Path.of(Tideq.DEFAULT_DIR);

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "How many nodes (default: " + DEFAULT_NODES + ").")
  private @Nullable Integer nodes;

  @Option(
      names = "--planned-nodes",
      paramLabel = "N",
      description = "How many nodes the cluster may grow to, which sets its number of shards.")
  private @Nullable Integer plannedNodes;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "How many shards to begin with (default: 4 a planned node, at least 32).")
  private @Nullable Integer shards;

  @Option(
      names = "--port",
      paramLabel = "N",
      description =
          "The first node's client port (default: "
              + Hosts.DEFAULT_PORT
              + "). Peer ports are 1000 higher.")
  private @Nullable Integer port;

  @Option(names = "--tls", description = "Use TLS on both ports even on loopback, as --hosts does.")
  private boolean tls;

  Path clusterFile() {
    return dir.resolve("cluster.json");
  }

  private Path nodeDir(int id) {
    return dir.toAbsolutePath().normalize().resolve("node" + id);
  }

  /** A node that joined may live elsewhere. The others move with the cluster's directory. */
  Path dirOf(ClusterFile.Node node) {
    var usual = nodeDir(node.id());
    return Files.exists(usual) || node.dir() == null ? usual : Path.of(node.dir());
  }

  Hosts loopbackHosts() {
    return Hosts.onLoopback(
        Objects.requireNonNullElse(nodes, DEFAULT_NODES),
        Objects.requireNonNullElse(port, Hosts.DEFAULT_PORT));
  }

  Hosts hostsFrom(Path file) throws IOException {
    UserException.require(
        nodes == null && port == null, "--hosts takes the place of --nodes and --port");
    tls = true;
    return YamlFiles.read(file, Hosts.class);
  }

  /** Writes and formats each node's directory. The cluster file comes last, so it marks success. */
  ClusterFile create(Hosts hosts) throws IOException {
    UserException.require(
        !Files.exists(clusterFile()), dir + " already holds a cluster. Choose another --dir.");
    int count = hosts.nodes().size();
    var founding = Founding.of(hosts, shardCount(hosts), tls);
    // Every node's settings are checked before anything is written.
    for (var host : hosts.nodes()) {
      var _ = founding.config(1, host);
    }
    for (int id = 1; id <= count; id++)
      founding.createNode(nodeDir(id), id, hosts.nodes().get(id - 1));
    YamlFiles.create(Founding.fileBeside(clusterFile()), founding);
    var authority = founding.authority().certificate();
    Files.writeString(dir.resolve("ca.pem"), authority);

    var entries =
        founding.founders().stream()
            .map(founder ->
                new ClusterFile.Node(
                    founder.id(),
                    URI.create(founder.endpoint()),
                    nodeDir(founder.id()).toString(),
                    null));
    var cluster = ClusterFile.of(founding.admin(), entries.toList()).withAuthority(authority);
    cluster.write(clusterFile());
    return cluster;
  }

  /** The options override the hosts file. */
  private int shardCount(Hosts hosts) {
    int count = hosts.nodes().size();
    UserException.require(
        shards == null || plannedNodes == null, "give --shards or --planned-nodes, not both");
    if (shards != null) return shards;
    if (plannedNodes == null && hosts.shards() != null) return hosts.shards();
    int planned =
        plannedNodes != null
            ? plannedNodes
            : Objects.requireNonNullElse(hosts.plannedNodes(), count);
    UserException.require(
        planned >= count && planned <= MOST_PLANNED_NODES,
        "the planned number of nodes must be from %d to %d, not %d"
            .formatted(count, MOST_PLANNED_NODES, planned));
    return shardsFor(planned);
  }

  private static int shardsFor(int nodes) {
    return Math.max(MIN_DEFAULT_SHARDS, Admin.SHARDS_PER_NODE * nodes);
  }

  String growthAdvice() throws IOException {
    int count = Founding.readBeside(clusterFile()).shards();
    return "It has %d shards, which spread evenly over up to %d nodes. Beyond that, run 'tideq shard add'."
        .formatted(count, Math.max(1, count / Admin.SHARDS_PER_NODE));
  }

  /** Reads the cluster in the directory, and refuses options that contradict it. */
  ClusterFile reopen() throws IOException {
    var cluster = ClusterFile.read(clusterFile());
    var first = cluster.nodes().getFirst();
    requireSame("--nodes", nodes, cluster.nodes().size());
    requireSame("--port", port, first.endpoint().getPort());
    var config = NodeConfig.read(dirOf(first));
    requireSame("--shards", shards, config.shards());
    UserException.require(
        plannedNodes == null || shardsFor(plannedNodes) == config.shards(),
        "the cluster in "
            + dir
            + " was planned for another size. Leave --planned-nodes out, or choose another --dir.");
    UserException.require(
        !tls || config.tlsOnLoopback(),
        "the cluster in "
            + dir
            + " was made without --tls. Leave it out, or choose another --dir.");
    return cluster;
  }

  private void requireSame(String option, @Nullable Integer asked, int actual) {
    UserException.require(
        asked == null || asked == actual,
        "the cluster in %s has %s %d. Leave that option out, or choose another --dir."
            .formatted(dir, option, actual));
  }
}

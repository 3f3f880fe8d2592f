package com.tidewell.tideq.harness.rig;

import com.google.common.base.Preconditions;
import com.google.common.util.concurrent.Uninterruptibles;
import com.tidewell.tideq.harness.support.Report;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** A new cluster on the loopback interface, whose nodes reach each other through proxies. */
public final class LocalCluster implements Closeable {
  private static final YAMLMapper YAML = new YAMLMapper();

  private final List<NodeProcess> nodes = new CopyOnWriteArrayList<>();
  private final Thread cleanUpAtExit = new Thread(this::killAll);
  private final Path dir;
  private final Ports ports;
  private final Network network;

  /** Formats the nodes under {@code dir}, but does not start them. */
  public LocalCluster(ClusterSpec spec, Path dir, Report report) throws IOException {
    Preconditions.checkArgument(
        spec.nodes() >= 3 && spec.nodes() <= Ports.MOST_NODES,
        "a local cluster has 3 to %s nodes",
        Ports.MOST_NODES);
    this.dir = dir;
    ports = Ports.reserve();
    init(spec, dir, ports);
    Path shim = dir.resolve("shim.so");
    try {
      Shim.build(shim);
    } catch (IOException e) {
      report.say("WARNING: disk and clock faults need gcc, and will do nothing. %s", e);
    }
    network = new Network(spec.nodes(), ports, report);
    for (int id = 1; id <= spec.nodes(); id++) {
      Path nodeDir = dir.resolve("node" + id);
      configure(id, nodeDir.resolve("node.yaml"), spec);
      nodes.add(new NodeProcess(id, nodeDir, spec.build(), shim, report));
    }
    Runtime.getRuntime().addShutdownHook(cleanUpAtExit);
  }

  /** One at a time, because the first use of {@code bin/tideq} builds it. */
  private static synchronized void init(ClusterSpec spec, Path dir, Ports ports)
      throws IOException {
    Commands.run(
        spec.build().launcher(),
        "init",
        "--dir=" + dir,
        "--nodes=" + spec.nodes(),
        "--shards=" + spec.shards(),
        "--port=" + ports.firstClient());
  }

  private void configure(int id, Path file, ClusterSpec spec) {
    var settings = (ObjectNode) YAML.readTree(file);
    spec.settings().forEach(settings::put);
    for (JsonNode founder : settings.path("founders")) {
      int peer = founder.path("id").asInt();
      if (peer != id) {
        ((ObjectNode) founder).put("peer", "127.0.0.1:" + ports.proxy(id, peer));
      }
    }
    YAML.writeValue(file, settings);
  }

  public Path clusterFile() {
    return dir.resolve("cluster.json");
  }

  /** Gives every node a new master key, and returns its ID. */
  public String addMasterKey() throws IOException {
    String json =
        Commands.run(
            Build.current().launcher(), "--cluster", dir, "encryption", "new-key", "--json");
    return YAML.readTree(json.substring(json.indexOf('{'))).path("keyId").asString();
  }

  public Network network() {
    return network;
  }

  public List<NodeProcess> nodes() {
    return List.copyOf(nodes);
  }

  public NodeProcess node(int id) {
    return nodes.get(id - 1);
  }

  /** The node's own, with no proxy in front of it. */
  public int peerPort(NodeProcess node) {
    return ports.peer(node.id());
  }

  /** The node with the next ID, or the first after the last. */
  public NodeProcess after(NodeProcess node) {
    return nodes.get(node.id() % nodes.size());
  }

  public void startAll() throws IOException {
    for (NodeProcess node : nodes) {
      node.start();
    }
  }

  /** On platform threads, which do not queue behind the workload. */
  public void killAll() {
    nodes.stream()
        .map(node -> Thread.ofPlatform().start(node::kill))
        .toList()
        .forEach(Uninterruptibles::joinUninterruptibly);
  }

  @Override
  public void close() throws IOException {
    killAll();
    Runtime.getRuntime().removeShutdownHook(cleanUpAtExit);
    network.close();
    ports.close();
    for (NodeProcess node : nodes()) {
      node.forgetMark();
    }
  }
}

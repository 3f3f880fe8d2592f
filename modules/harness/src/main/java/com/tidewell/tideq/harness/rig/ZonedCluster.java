package com.tidewell.tideq.harness.rig;

import com.tidewell.tideq.harness.support.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * A new cluster for measurements: with TLS, on a {@link Fabric}, and with cores for each node.
 * Unlike in a {@link LocalCluster}, nothing that nodes exchange passes through this process.
 */
public final class ZonedCluster implements AutoCloseable {
  /** Who runs where. */
  public record Seating(List<Cores> nodes, Cores network, Cores clients) {
    /** With 0 for {@code coresEach}, nine nodes get one each of 14 cores, and two of 32. */
    public static Seating of(Cores all, int nodes, int coresEach) {
      int each = coresEach > 0 ? coresEach : Math.max(1, all.count() * 2 / 3 / nodes);
      int rest = Math.max(2, all.count() - each * nodes);
      int network = Math.clamp(rest / 4, 1, Fabric.ZONES);
      return new Seating(
          IntStream.range(0, nodes).mapToObj(i -> all.slice(i * each, each)).toList(),
          all.slice(each * nodes, network),
          all.slice(each * nodes + network, rest - network));
    }

    public int nodeCores() {
      return nodes.stream().mapToInt(Cores::count).sum();
    }
  }

  private final List<NodeProcess> nodes = new ArrayList<>();
  private final Fabric fabric;
  private final Path dir;

  /** Formats the nodes under {@code dir}, but does not start them. */
  public ZonedCluster(
      ClusterSpec spec, Seating seating, int roundTripMicros, Path dir, Report report)
      throws IOException {
    this.dir = dir;
    var yaml = new YAMLMapper();
    var hosts =
        IntStream.rangeClosed(1, spec.nodes())
            .mapToObj(id -> Map.of("host", Fabric.addressOf(id), "zone", "z" + Fabric.zoneOf(id)))
            .toList();
    Path hostsFile = dir.resolve("hosts.yaml");
    yaml.writeValue(hostsFile, Map.of("shards", spec.shards(), "nodes", hosts));
    Commands.run(spec.build().launcher(), "init", "--dir=" + dir, "--hosts=" + hostsFile);
    Path shim = dir.resolve("shim.so");
    Shim.build(shim);
    fabric = new Fabric(spec.nodes(), roundTripMicros, seating, dir, report);
    for (int id = 1; id <= spec.nodes(); id++) {
      Path nodeDir = dir.resolve("node" + id);
      var settings = (ObjectNode) yaml.readTree(nodeDir.resolve("node.yaml"));
      spec.settings().forEach(settings::put);
      yaml.writeValue(nodeDir.resolve("node.yaml"), settings);
      var wrapper = new ArrayList<>(fabric.enter(id));
      wrapper.addAll(seating.nodes().get(id - 1).pin());
      var node = new NodeProcess(id, nodeDir, spec.build(), shim, report);
      node.runUnder(wrapper);
      nodes.add(node);
    }
  }

  public Path clusterFile() {
    return dir.resolve("cluster.json");
  }

  public Fabric fabric() {
    return fabric;
  }

  public List<NodeProcess> nodes() {
    return List.copyOf(nodes);
  }

  public NodeProcess node(int id) {
    return nodes.get(id - 1);
  }

  /** Stops all nodes at one moment, for so long. */
  public void freeze(int millis) throws IOException {
    String pids =
        nodes.stream()
            .map(node -> Long.toString(node.handle().orElseThrow().pid()))
            .collect(Collectors.joining(" "));
    Commands.run("sh", "-c", "kill -STOP %s; sleep %de-3; kill -CONT %1$s".formatted(pids, millis));
  }

  @Override
  public void close() {
    nodes.forEach(NodeProcess::kill);
    fabric.close();
  }
}

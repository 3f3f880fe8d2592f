package com.tidewell.tideq.server.salvage;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sun.management.OperatingSystemMXBean;
import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.server.BackupRuntime;
import com.tidewell.tideq.server.NodeChildren;
import com.tidewell.tideq.server.NodeConfig;
import com.tidewell.tideq.server.NodeConfig.Member;
import com.tidewell.tideq.server.NodeTls;
import com.tidewell.tideq.server.UserException;
import com.tidewell.tideq.server.YamlFiles;
import com.tidewell.tideq.transport.tls.Authority;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A scratch copy of one node, and empty stand-ins for its peers, as processes on loopback.
 *
 * <p>They cannot reach the cluster. A node that listens on loopback dials nothing else, and their
 * certificates are of an authority that no other node trusts. Their founders have new addresses, so
 * they store nothing in the cluster's backup.
 */
final class Sandbox implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final int PEER_OFFSET = 1_000;
  private static final String PROCESS_FILE = "process";

  private final NodeCopy copy;
  private final Path dir;
  private final Salvage.Means means;
  private final Authority authority = Authority.create();
  private final List<Integer> ids;
  private final Set<Integer> running = new TreeSet<>();
  private final NodeChildren children = new NodeChildren(/* areScratchCopies= */ true);
  private final Thread atExit = new Thread(children::kill, "sandbox");

  /** It starts no node yet, and clears what an earlier one has left in that directory. */
  Sandbox(NodeCopy copy, ClusterFile cluster, Path dir, Salvage.Means means) throws IOException {
    this.copy = copy;
    this.dir = dir;
    this.means = means;
    var known = new TreeSet<>(List.of(copy.id()));
    copy.config().founders().forEach(founder -> known.add(founder.id()));
    cluster.nodes().forEach(node -> known.add(node.id()));
    ids = List.copyOf(known);
    UserException.require(
        Collections.disjoint(
            BackupRuntime.siteOf(config(copy.id()).founders()),
            BackupRuntime.siteOf(copy.config().founders())),
        "those ports are the cluster's own. Choose another --port.");
    clear(dir);
    Files.createDirectory(dir);
    var endpoint = URI.create(at(copy.id(), null, null).endpoint());
    cluster
        .withNodes(List.of(new ClusterFile.Node(copy.id(), endpoint, null, null)))
        .withAuthority(authority.identity().certificate())
        .write(clusterFile());
    Runtime.getRuntime().addShutdownHook(atExit);
  }

  /** Ends the nodes that a killed run has left there, and deletes it. */
  static void clear(Path dir) throws IOException {
    if (!Files.exists(dir)) return;
    for (var nodeDir : MoreFiles.listFiles(dir)) {
      if (!Files.exists(nodeDir.resolve(PROCESS_FILE))) continue;
      String noted = Files.readString(nodeDir.resolve(PROCESS_FILE));
      ProcessHandle.allProcesses()
          .filter(process -> nameOf(process).equals(noted) && process.destroyForcibly())
          .forEach(process -> process.onExit().join());
    }
    MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  /** Its ID alone may be another's by the next run. */
  private static String nameOf(ProcessHandle process) {
    return process.pid() + " " + process.info().startInstant();
  }

  /** It names only the copy's node. */
  Path clusterFile() {
    return dir.resolve("cluster.json");
  }

  Set<Integer> running() {
    return Collections.unmodifiableSet(running);
  }

  void requireAlive() throws IOException {
    children.requireAlive();
  }

  /** The copy's node gets its data, and any other none. */
  void start(int id) throws IOException {
    UserException.require(
        ids.contains(id),
        "the copy's catalog has a node %d. Add it to the cluster file's nodes, with any endpoint."
            .formatted(id));
    running.add(id);
    requireMemory();
    var nodeDir = dir.resolve("node" + id);
    YamlFiles.create(NodeConfig.file(nodeDir), config(id));
    NodeTls.create(nodeDir, authority.identity().certificate(), authority.issue(id, List.of(HOST)));
    if (id == copy.id()) copy.copyDataTo(nodeDir);
    var process = ProcessHandle.of(children.start(nodeDir));
    if (process.isPresent())
      Files.writeString(nodeDir.resolve(PROCESS_FILE), nameOf(process.get()));
  }

  private void requireMemory() {
    long neededMb = running.stream().mapToLong(this::memoryMb).sum();
    long totalMb =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    UserException.require(
        neededMb <= totalMb,
        "the copy and its stand-ins need %d MB or more, and this machine has %d. Use a larger one, or lower --stand-in-mb."
            .formatted(neededMb, totalMb));
  }

  private int memoryMb(int id) {
    int own = copy.config().totalMemoryMb();
    return id == copy.id() ? own : Math.min(own, means.standInMb());
  }

  private Member at(int id, @Nullable String zone, @Nullable String machine) {
    int port = means.firstPort() + ids.indexOf(id);
    return new Member(
        id, HOST + ":" + (port + PEER_OFFSET), "https://" + HOST + ":" + port, zone, machine);
  }

  private NodeConfig config(int id) {
    var old = copy.config();
    var founders =
        old.founders().stream().map(each -> at(each.id(), each.zone(), each.machine())).toList();
    var joined =
        ids.stream()
            .filter(node -> founders.stream().noneMatch(founder -> founder.id() == node))
            .map(node -> at(node, null, null))
            .toList();
    var own = at(id, null, null);
    return new NodeConfig(
        id,
        old.secret(),
        /* secretFile= */ null,
        old.masterKeysFile(),
        old.shards(),
        old.cellSize(),
        URI.create(own.endpoint()).getAuthority(),
        own.peer(),
        /* publicUrl= */ null,
        /* tlsOnLoopback= */ true,
        /* behindTlsProxy= */ false,
        /* trustedProxies= */ null,
        /* certificateFile= */ null,
        /* keyFile= */ null,
        /* authorityFile= */ null,
        /* nodeCertificateFile= */ null,
        /* nodeKeyFile= */ null,
        memoryMb(id),
        /* threads= */ null,
        /* maxDiskMb= */ null,
        old.bufferedWrites(),
        /* diskNeverGoesBack= */ true,
        /* replaceAfterSeconds= */ Integer.MAX_VALUE,
        /* warmUpSeconds= */ 0,
        founders,
        joined);
  }

  /** The nodes' logs stay, until {@link #clear}. */
  @Override
  public void close() {
    children.kill();
  }
}

package com.tidewell.tideq.server;

import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.NodeMemory;
import com.tidewell.tideq.base.disk.Disk;
import com.tidewell.tideq.cluster.Node;
import com.tidewell.tideq.server.monitor.LogOutput;
import com.tidewell.tideq.server.warmup.WarmUp;
import com.tidewell.tideq.storage.NodeStorage;
import io.netty.channel.Channel;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The node that a process runs, from its start to its stop. */
public final class NodeProcess {
  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
  private static final String REMOVED =
      "has been removed from the cluster, and serves no more. To use this machine again, make a new node with 'tideq join'.";
  private static final String FORGOTTEN =
      "is unknown to the catalog, which was restored from a copy older than this node. It may have the only copies of messages, so it stops and keeps its data. See 'A node that the catalog has forgotten' in docs/operations/recovery.md.";
  private static final int EXIT_FAILED = 70;

  /** How long a start waits for the backup's store to say whether this site has been replaced. */
  private static final int SEAL_SECONDS = 5;

  private final NodeConfig config;
  private final HeapCeiling heapCeiling;
  private final NodeServer server;
  private final Node node;
  private final CompletableFuture<String> dismissed = new CompletableFuture<>();
  private @Nullable Channel clientListener;
  private boolean isWarm;
  private boolean stopping;

  private NodeProcess(NodeConfig config, Path configFile, Path nodeDir) throws IOException {
    this.config = config;
    SiteSeal.requireNone(nodeDir);
    // The lock shows that no running node has this directory.
    try (var _ = NodeServer.openDisk(nodeDir, config, NodeProcess::fail)) {
      heapCeiling = new HeapCeiling(nodeDir, new NodeMemory(config.memoryBytes()));
    }
    var addresses = new PeerAddresses(HostNames.ofSystem(nodeDir));
    server =
        UnreadableDisk.outlast(
            config,
            nodeDir,
            (disk, failedReads) ->
                new NodeServer(config, nodeDir, disk, failedReads, addresses, NodeProcess::fail));
    var masterKeys = new MasterKeyFile(Path.of(Objects.requireNonNull(config.masterKeysFile())));
    masterKeys.load(server.keyring());
    masterKeys.follow(server.keyring());
    node = server.node();
    if (!NodeChildren.isScratchCopy()) server.backup().whenSealed(() -> SiteSeal.obey(nodeDir));
    addresses.learnFrom(node::peerAddress);
    var _ = server.servePeers();
    new MoveWatch(configFile, config, server).start();
  }

  /** Makes the directory if need be, and refuses it if {@link #create} could not use it. */
  public static void requireUnused(Path nodeDir, NodeConfig config) throws IOException {
    UserException.require(
        !Files.exists(NodeConfig.file(nodeDir)), nodeDir + " already holds a node");
    Files.createDirectories(nodeDir);
    try (var disk = NodeServer.openDisk(nodeDir, config, NodeProcess::fail)) {
      requireBlank(nodeDir, disk);
    }
  }

  /** Makes the directory of a node that has never run. */
  public static void create(Path nodeDir, NodeConfig config) throws IOException {
    requireUnused(nodeDir, config);
    format(nodeDir, config);
    YamlFiles.create(NodeConfig.file(nodeDir), config);
  }

  /**
   * Records that the node has never run, which an empty directory does not show: that may have been
   * wiped. Only such nodes can found a cluster.
   */
  public static void format(Path nodeDir, NodeConfig config) throws IOException {
    try (var disk = NodeServer.openDisk(nodeDir, config, NodeProcess::fail)) {
      requireBlank(nodeDir, disk);
      // A node that joins learns from its first peer whether the cluster is that far.
      boolean founds = config.founding().stream().anyMatch(founder -> founder.id() == config.id());
      NodeStorage.format(disk, founds ? ClusterVersion.CURRENT : ClusterVersion.NONE);
      new DataOwnership(config, nodeDir, disk).mark();
    }
    HeapCeiling.create(nodeDir);
  }

  private static void requireBlank(Path nodeDir, Disk disk) {
    UserException.require(
        NodeStorage.isBlank(disk), NodeConfig.dataDir(nodeDir) + " already holds data");
  }

  /** Returns once the node is fit to {@link #serveClients}, or knows that it has been removed. */
  public static NodeProcess start(Path nodeDir, Path configFile) throws IOException {
    var config = NodeConfig.readFile(configFile);
    // The launcher sizes the heap, and has to find the setting without a YAML parser.
    UserException.require(
        Integer.getInteger("tideq.memoryMb", config.totalMemoryMb()) == config.totalMemoryMb(),
        configFile
            + ": write 'memoryMb: "
            + config.totalMemoryMb()
            + "' on a line of its own, in UTF-8.");
    WarmUp.prepare(config);
    var process = new NodeProcess(config, configFile, nodeDir);
    var looked =
        process.server.backup().firstLook().completeOnTimeout(true, SEAL_SECONDS, TimeUnit.SECONDS);
    var calm = new CompletableFuture<Boolean>();
    process.node.afterFirstRush(() -> calm.complete(true));
    process.node.whenRemoved(() -> process.dismissed.complete(REMOVED));
    process.node.whenForgotten(() -> process.dismissed.complete(FORGOTTEN));
    var rush = CompletableFuture.anyOf(calm, process.dismissed);
    var settled = rush.thenCompose(_ -> nextSecond());
    var warmUp = new WarmUp(config, nodeDir, process.node).run(process.server.isFirstRun(), rush);
    process.isWarm = warmUp.filter(WarmUp.COMPILED::equals).isPresent();
    var compiler = ManagementFactory.getCompilationMXBean();
    if (compiler != null)
      process.node.watchCompiler(compiler::getTotalCompilationTime, !process.isWarm);
    settled.join();
    looked.join();
    return process;
  }

  /**
   * A key whose end this node has only just learnt of may have worked until this second. A call
   * that is signed in a later one is surely no repeat, and gets 403 in place of 503.
   */
  private static CompletableFuture<Boolean> nextSecond() {
    long waitMillis = 1_001 - System.currentTimeMillis() % 1_000;
    return new CompletableFuture<Boolean>()
        .completeOnTimeout(true, waitMillis, TimeUnit.MILLISECONDS);
  }

  public synchronized void serveClients() throws IOException {
    if (stopping || dismissed.isDone()) return;
    clientListener = server.serveClients();
    HeapWarmer.ofThisProcess().ifPresent(HeapWarmer::followCollections);
    ThreadPriorities.manage(NodeServer::cpuMillis, isWarm);
    server.tls().followRenewals();
  }

  /** Returns only if this node learns that it has been removed or forgotten, which it then logs. */
  public void awaitRemoval() {
    LOG.error("Node {} {}", config.id(), dismissed.join());
  }

  /** Lets the process end without failing a call. Nothing needs saving: every start recovers. */
  public synchronized void stop() {
    stopping = true;
    var shutdown = new Shutdown(config.id(), server);
    boolean handedOver = shutdown.endService(clientListener);
    if (shutdown.checkpoint()) heapCeiling.lowerIfDataFits();
    LOG.info(
        "Node {} stops{}", config.id(), handedOver ? "" : ", though it still leads some groups");
    LogOutput.ofProcess().flush();
  }

  /** Skips shutdown hooks: after a failed sync or a broken invariant, nothing more may be said. */
  static void fail(Throwable cause) {
    LOG.error("The node stops at once", cause);
    LogOutput.ofProcess().flush();
    Runtime.getRuntime().halt(EXIT_FAILED);
  }
}

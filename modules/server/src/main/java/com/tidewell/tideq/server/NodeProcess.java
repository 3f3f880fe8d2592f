package com.tidewell.tideq.server;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.NodeMemory;
import com.tidewell.tideq.base.NodeMemory.Share;
import com.tidewell.tideq.cluster.Network;
import com.tidewell.tideq.cluster.Node;
import com.tidewell.tideq.cluster.NodeSpec;
import com.tidewell.tideq.cluster.hosting.ShardSizes;
import com.tidewell.tideq.cluster.placement.Weighing;
import com.tidewell.tideq.gateway.Gateway;
import com.tidewell.tideq.gateway.GatewaySettings;
import com.tidewell.tideq.gateway.tenancy.Admins;
import com.tidewell.tideq.server.monitor.Monitor;
import com.tidewell.tideq.storage.NodeStorage;
import com.tidewell.tideq.storage.StorageSettings;
import com.tidewell.tideq.storage.local.LocalDisk;
import com.tidewell.tideq.transport.Acceptor;
import com.tidewell.tideq.transport.ConnectionLimit;
import com.tidewell.tideq.transport.LoopGroup;
import com.tidewell.tideq.transport.Mesh;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running node. */
public final class NodeProcess {
  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
  private static final long HAND_OVER_SECONDS = 5;
  private static final long CHECKPOINT_SECONDS = 5;
  private static final long WIND_DOWN_MILLIS = 1_000;
  private static final int EXIT_FAILED = 70;

  private final NodeConfig config;
  private final OpenFiles files = OpenFiles.ofThisProcess();
  private final NodeTls tls;
  private final HeapCeiling heapCeiling;
  private final LoopGroup loopGroup;
  private final List<Loop> loops;
  private final Node node;
  private final NodeStorage storage;
  private final Monitor monitor;
  private final Gateway gateway;
  private final CompletableFuture<Boolean> removed = new CompletableFuture<>();
  private @Nullable Channel clientListener;

  private NodeProcess(NodeConfig config, Path nodeDir) throws IOException {
    this.config = config;
    tls = new NodeTls(config, nodeDir);
    long memoryBytes = config.memoryBytes();
    var settings = storageSettings(config);
    var disk = LocalDisk.open(NodeConfig.dataDir(nodeDir), settings, NodeProcess::fail);
    heapCeiling = new HeapCeiling(nodeDir, new NodeMemory(memoryBytes).heapBytes());
    storage = NodeStorage.open(disk, settings);
    loopGroup = new LoopGroup(config.loopCount(), NodeProcess::fail);
    loops = loopGroup.loops();
    LOG.info(
        "Node {} starts with {} loops; its data is {}",
        config.id(),
        loops.size(),
        storage.condition());

    var founders = config.founders().stream().map(NodeConfig.Member::toFounder).toList();
    var spec =
        new NodeSpec(
            config.id(),
            config.shards(),
            founders,
            NodeProcess::cpuMillis,
            memoryBytes,
            config.replaceAfterMillis(),
            Weighing.DEFAULT);
    var raftSettings = ShardSizes.raft(spec);
    var addresses = new PeerAddresses();
    var mesh = new CompletableFuture<Mesh>();
    var security = tls.linkSecurity();
    Network network =
        greeter -> {
          mesh.complete(new Mesh(security, config.id(), loopGroup, greeter, addresses));
          return mesh.join()::peers;
        };
    node = on(loops.getFirst(), () -> Node.start(spec, raftSettings, storage, loops, network));
    monitor =
        new Monitor(
            node,
            config.shards(),
            storage,
            loopGroup,
            new Admins(node.backend(0).tenants().adminKeys(), config.secretBytes()));
    gateway =
        new Gateway(
            new GatewaySettings(
                config.secretBytes(),
                config.publicUrl(),
                spec.memory().bytes(Share.REQUESTS),
                spec.memory().bytes(Share.CONNECTIONS),
                files.clientConnections()),
            monitor,
            monitor::watch);
    addresses.learnFrom(node);
    mesh.join().listen(socketAddress("peerListen", config.peerListen()), files.forStrangers());
  }

  /** Makes the directory of a node that has never run. */
  public static void create(Path nodeDir, NodeConfig config) throws IOException {
    UserException.require(
        !Files.exists(NodeConfig.file(nodeDir)), nodeDir + " already holds a node");
    Files.createDirectories(nodeDir);
    try (var disk =
        LocalDisk.open(NodeConfig.dataDir(nodeDir), storageSettings(config), NodeProcess::fail)) {
      NodeStorage.format(disk);
    }
    HeapCeiling.create(nodeDir);
    YamlFiles.create(NodeConfig.file(nodeDir), config);
  }

  public static NodeProcess start(Path nodeDir) throws IOException {
    var config = NodeConfig.read(nodeDir);
    // The launcher sizes the heap, and has to find the setting without a YAML parser.
    UserException.require(
        Integer.getInteger("tideq.memoryMb", config.totalMemoryMb()) == config.totalMemoryMb(),
        NodeConfig.file(nodeDir)
            + ": write 'memoryMb: "
            + config.totalMemoryMb()
            + "' on a line of its own, in UTF-8.");
    var process = new NodeProcess(config, nodeDir);
    var calm = new CompletableFuture<Boolean>();
    process.node.afterFirstRush(() -> calm.complete(true));
    process.node.whenRemoved(() -> process.removed.complete(true));
    CompletableFuture.anyOf(calm, process.removed).join();
    if (!process.removed.isDone()) process.serveClients();
    return process;
  }

  /** Returns only if this node learns that it has been removed, which it then logs. */
  public void awaitRemoval() {
    removed.join();
    LOG.error(
        "Node {} has been removed from the cluster, and serves no more. To use this machine again, make a new node with 'tideq join'.",
        config.id());
  }

  /** Lets the process end without failing a call. Nothing needs saving: every start recovers. */
  public void stop() {
    var _ = handOver();
    if (clientListener != null) clientListener.close().awaitUninterruptibly();
    gateway.windDown().completeOnTimeout(null, WIND_DOWN_MILLIS, TimeUnit.MILLISECONDS).join();
    // A lead may have been steered back here meanwhile.
    boolean handedOver = handOver();
    if (checkpoint()) heapCeiling.lowerIfDataFits();
    LOG.info(
        "Node {} stops{}", config.id(), handedOver ? "" : ", though it still leads some groups");
  }

  /** What a start replays waits on the heap, and the next start may have a smaller one. */
  private boolean checkpoint() {
    var saved = new CompletableFuture<Boolean>();
    storage.checkpoint(() -> saved.complete(true));
    return saved.completeOnTimeout(false, CHECKPOINT_SECONDS, TimeUnit.SECONDS).join();
  }

  private boolean handOver() {
    var handedOver = new CompletableFuture<Boolean>();
    node.handOver(() -> handedOver.complete(true));
    return handedOver.completeOnTimeout(false, HAND_OVER_SECONDS, TimeUnit.SECONDS).join();
  }

  private void serveClients() throws IOException {
    for (int i = 0; i < loops.size(); i++) {
      int lane = i;
      loops.get(lane).execute(() -> gateway.attach(node.backend(lane)));
    }
    clientListener =
        Acceptor.listen(
            socketAddress("clientListen", config.clientListen()),
            loopGroup,
            new ConnectionLimit(files.forClientPort()),
            tls.securing(this::serveClient, loops));
    HeapWarmer.ofThisProcess().ifPresent(HeapWarmer::followCollections);
    tls.followRenewals();
    LOG.info(
        "Node {} listens for clients on {}, {}",
        config.id(),
        config.clientListen(),
        config.usesClientTls() ? "with TLS" : "in plain text");
    LOG.info(
        "A limit of {} open files allows {} client connections",
        files.limit(),
        files.clientConnections());
  }

  private void serveClient(Channel channel, int lane) {
    gateway.serve(
        channel, node.backend(lane), () -> loopGroup.moveClient(channel, lane, this::serveClient));
  }

  private static StorageSettings storageSettings(NodeConfig config) {
    var settings =
        StorageSettings.of(config.memoryBytes()).withDirectWrites(!config.bufferedWrites());
    return config.maxDiskMb() == null
        ? settings
        : settings.withMaxDiskBytes(config.maxDiskMb() << 20);
  }

  private static InetSocketAddress socketAddress(String setting, String value) {
    var address = NodeConfig.address(setting, value);
    return new InetSocketAddress(address.getHost(), address.getPort());
  }

  private static <T> T on(Loop loop, Supplier<T> task) {
    var result = new CompletableFuture<T>();
    loop.execute(() -> result.complete(task.get()));
    return result.join();
  }

  private static long cpuMillis() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis();
  }

  /** Skips shutdown hooks: after a failed sync or a broken invariant, nothing more may be said. */
  private static void fail(Throwable cause) {
    LOG.error("The node stops at once", cause);
    Runtime.getRuntime().halt(EXIT_FAILED);
  }
}

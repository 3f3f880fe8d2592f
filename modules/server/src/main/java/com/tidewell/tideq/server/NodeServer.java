package com.tidewell.tideq.server;

import com.google.common.util.concurrent.Uninterruptibles;
import com.tidewell.tideq.backup.NodeBackup;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.NodeMemory.Share;
import com.tidewell.tideq.base.disk.Disk;
import com.tidewell.tideq.cluster.Network;
import com.tidewell.tideq.cluster.Node;
import com.tidewell.tideq.cluster.NodeSpec;
import com.tidewell.tideq.cluster.hosting.ShardSizes;
import com.tidewell.tideq.cluster.placement.Weighing;
import com.tidewell.tideq.gateway.Gateway;
import com.tidewell.tideq.gateway.GatewaySettings;
import com.tidewell.tideq.gateway.encryption.Keyring;
import com.tidewell.tideq.gateway.search.PayloadMatcher;
import com.tidewell.tideq.gateway.tenancy.Admins;
import com.tidewell.tideq.gateway.topic.Audience;
import com.tidewell.tideq.queue.support.ViewCaps;
import com.tidewell.tideq.server.monitor.CertificateWatch;
import com.tidewell.tideq.server.monitor.Monitor;
import com.tidewell.tideq.server.monitor.TenantScrapes;
import com.tidewell.tideq.storage.FailedReads;
import com.tidewell.tideq.storage.FounderAddresses;
import com.tidewell.tideq.storage.Migration;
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
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts a node together with its storage, threads, links and gateway. A process may have several.
 */
public final class NodeServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeServer.class);

  private final NodeConfig config;
  private final OpenFiles files;
  private final NodeTls tls;
  private final LoopGroup loopGroup;
  private final List<Loop> loops;
  private final Node node;
  private final NodeStorage storage;
  private final FounderAddresses founderAddresses;
  private final Mesh mesh;
  private final Gateway gateway;
  private final Keyring keyring;
  private final NodeBackup backup;
  private final boolean isFirstRun;

  /**
   * Takes the disk over, and starts the node. It listens on neither port yet.
   *
   * @param onFailure takes whatever a loop's task throws
   */
  public NodeServer(
      NodeConfig config,
      Path nodeDir,
      Disk disk,
      FailedReads failedReads,
      Mesh.AddressBook addresses,
      Consumer<Throwable> onFailure)
      throws IOException {
    this.config = config;
    keyring = new Keyring(config.secretBytes());
    // Each loads a native library, which takes half a second.
    var tlsLoad = new FutureTask<>(() -> new NodeTls(config, nodeDir));
    Thread.ofPlatform().name("certificates").daemon().start(tlsLoad);
    var ownership = new DataOwnership(config, nodeDir, disk);
    ownership.check();
    UserException.require(
        !Migration.isDue(disk),
        "%s is in a format older than 9, and has not been changed. Stop every node, run 'tideq migrate %s' on this one and the same on the others, and start them. To upgrade with no outage, see docs/operations/upgrades.md."
            .formatted(NodeConfig.dataDir(nodeDir), nodeDir));
    storage = NodeStorage.open(disk, storageSettings(config), failedReads);
    ownership.mark();
    isFirstRun =
        switch (storage.condition()) {
          // 'tideq init' makes the directories in one place, and they are copied to their machines.
          case SOUND, COPIED -> storage.groups().isEmpty();
          case DAMAGED, EMPTY -> false;
        };
    founderAddresses = new FounderAddresses(disk, peersOfFounders(config));
    tls = resultOf(tlsLoad);
    loopGroup = new LoopGroup(config.loopCount(), onFailure);
    loops = loopGroup.loops();
    LOG.info(
        "Node {} starts with {} loops; its data is {}, and its mark is {}",
        config.id(),
        loops.size(),
        storage.condition(),
        storage.mark());

    var spec =
        new NodeSpec(
            config.id(),
            config.shards(),
            config.cellSize(),
            config.founding(),
            config.moved(),
            founderAddresses::hasChanged,
            NodeServer::cpuMillis,
            config.memoryBytes(),
            config.replaceAfterMillis(),
            Weighing.DEFAULT,
            ViewCaps.DEFAULT,
            !NodeChildren.isScratchCopy(),
            () -> new PayloadMatcher(keyring, config.secretBytes(), this::mayHaveInherited),
            Audience::admits);
    var raftSettings = ShardSizes.raft(spec);
    var joined = new CompletableFuture<Mesh>();
    var security = tls.linkSecurity();
    Network network =
        greeter -> {
          long unsentBytes = spec.memory().offHeap().linkBytes();
          joined.complete(
              new Mesh(
                  security,
                  config.id(),
                  loopGroup,
                  storage.version(),
                  greeter,
                  addresses,
                  unsentBytes));
          return joined.join()::peers;
        };
    backup = BackupRuntime.forNode(config);
    node =
        on(
            loops.getFirst(),
            () -> Node.start(spec, raftSettings, storage, loops, backup.over(network)));
    loops.getFirst().execute(() -> backup.start(node));
    mesh = joined.join();
    int peers = on(loops.getFirst(), node::memberCount) - 1;
    files = OpenFiles.ofThisProcess().withPeers(peers, loops.size());
    var monitor =
        new Monitor(
            node,
            storage,
            loopGroup,
            new Admins(node.backend(0).tenants().adminKeys(), config.secretBytes()),
            keyring,
            new TenantScrapes(config.secretBytes(), config.publicUrl()),
            new CertificateWatch(tls::validities));
    gateway =
        new Gateway(
            new GatewaySettings(
                config.secretBytes(),
                keyring,
                config.publicUrl(),
                config.proxies(),
                spec.memory().bytes(Share.REQUESTS),
                spec.memory().bytes(Share.CONNECTIONS),
                spec.memory().bytes(Share.CALLERS),
                files.clientConnections()),
            monitor,
            monitor::watch);
    monitor.watchTenants(gateway::callsByTenant);
  }

  /** Opens and locks a node's data directory. */
  public static LocalDisk openDisk(Path nodeDir, NodeConfig config, Consumer<Throwable> onFailure) {
    return LocalDisk.open(
        NodeConfig.dataDir(nodeDir),
        storageSettings(config),
        OpenFiles.ofThisProcess().forPages(),
        () -> MarkFile.open(nodeDir, config),
        onFailure);
  }

  public Node node() {
    return node;
  }

  /** Takes up the addresses in those settings. */
  void relocate(NodeConfig edited) {
    founderAddresses.follow(peersOfFounders(edited));
    node.relocate(edited.founding(), edited.moved());
  }

  private static Map<Integer, String> peersOfFounders(NodeConfig config) {
    var peers = new TreeMap<Integer, String>();
    config.founders().forEach(founder -> peers.put(founder.id(), founder.peer()));
    return peers;
  }

  NodeBackup backup() {
    return backup;
  }

  /** Whether its disk is as {@code format} left it. */
  boolean isFirstRun() {
    return isFirstRun;
  }

  NodeStorage storage() {
    return storage;
  }

  Keyring keyring() {
    return keyring;
  }

  Gateway gateway() {
    return gateway;
  }

  NodeTls tls() {
    return tls;
  }

  /** Returns the listening channel. */
  public Channel servePeers() throws IOException {
    return mesh.listen(socketAddress("peerListen", config.peerListen()), files.forStrangers());
  }

  /** Returns the listening channel. */
  public Channel serveClients() throws IOException {
    for (int i = 0; i < loops.size(); i++) {
      int lane = i;
      loops.get(lane).execute(() -> gateway.attach(node.backend(lane)));
    }
    var listener = listenForClients(socketAddress("clientListen", config.clientListen()));
    LOG.info(
        "Node {} listens for clients on {}, {}",
        config.id(),
        config.clientListen(),
        config.usesClientTls() ? "with TLS" : "in plain text");
    LOG.info(
        "A limit of {} open files allows {} client connections",
        files.limit(),
        files.clientConnections());
    return listener;
  }

  /** Opens a further port, once {@link #serveClients} has been called. */
  Channel listenForClients(InetSocketAddress address) throws IOException {
    return Acceptor.listen(
        address,
        loopGroup,
        new ConnectionLimit(files.forClientPort()),
        tls.securing(this::serveClient, loops));
  }

  /** Ends the node as a crash would, and frees its threads, files and memory. */
  @Override
  public void close() {
    loopGroup.close();
    // Their dedup keys are off the heap.
    node.shards().forEach(shard -> shard.stream().close());
    storage.close();
  }

  private void serveClient(Channel channel, int lane) {
    gateway.serve(
        channel, node.backend(lane), () -> loopGroup.moveClient(channel, lane, this::serveClient));
  }

  private static StorageSettings storageSettings(NodeConfig config) {
    return storageSettings(config, config.memoryBytes());
  }

  static StorageSettings storageSettings(NodeConfig config, long memoryBytes) {
    var settings = StorageSettings.of(memoryBytes).withDirectWrites(!config.bufferedWrites());
    return config.maxDiskMb() == null
        ? settings
        : settings.withMaxDiskBytes(config.maxDiskMb() << 20);
  }

  static InetSocketAddress socketAddress(String setting, String value) {
    var address = NodeConfig.address(setting, value);
    return new InetSocketAddress(address.getHost(), address.getPort());
  }

  private static <T> T on(Loop loop, Supplier<T> task) {
    var result = new CompletableFuture<T>();
    loop.execute(() -> result.complete(task.get()));
    return result.join();
  }

  private static <T> T resultOf(FutureTask<T> task) throws IOException {
    try {
      return Uninterruptibles.getUninterruptibly(task);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException cause) throw cause;
      if (e.getCause() instanceof RuntimeException cause) throw cause;
      throw new IllegalStateException(e);
    }
  }

  static long cpuMillis() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis();
  }

  private boolean mayHaveInherited(long heir, long former, long lossMark) {
    return node.backend(0).admin().mayHaveInherited(heir, former, lossMark);
  }
}

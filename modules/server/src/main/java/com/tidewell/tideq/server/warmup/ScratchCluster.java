package com.tidewell.tideq.server.warmup;

import com.tidewell.tideq.client.Credentials;
import com.tidewell.tideq.client.Trust;
import com.tidewell.tideq.cluster.Node;
import com.tidewell.tideq.cluster.placement.Cells;
import com.tidewell.tideq.gateway.Gateway;
import com.tidewell.tideq.server.NodeConfig;
import com.tidewell.tideq.server.NodeServer;
import com.tidewell.tideq.server.NodeTls;
import com.tidewell.tideq.storage.FailedReads;
import com.tidewell.tideq.storage.NodeStorage;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Three small nodes in this process, on loopback ports that the system picks. Their links are
 * plain, since the real node's links run that code already. If its clients use TLS so do theirs,
 * with its certificate: making one would take seconds.
 */
final class ScratchCluster implements AutoCloseable {
  static final int NODES = 3;

  private static final String LOOPBACK = "127.0.0.1";
  private static final String ANY_PORT = LOOPBACK + ":0";
  private static final int SHARDS = 6;
  private static final int MEMORY_MB = 384;
  private static final int THREADS = 2;
  private static final long DISK_MB = 384;

  private final NodeConfig model;
  private final Path modelDir;
  private final Path dir;
  private final Consumer<Throwable> onFailure;
  private final String secret = NodeConfig.newSecret();
  private final Map<Integer, NodeServer> servers = new HashMap<>();
  private final Map<Integer, InetSocketAddress> peers = new ConcurrentHashMap<>();
  private final Map<Integer, URI> endpoints = new ConcurrentHashMap<>();

  ScratchCluster(NodeConfig model, Path modelDir, Path dir, Consumer<Throwable> onFailure) {
    this.modelDir = modelDir.toAbsolutePath();
    this.model = model;
    this.dir = dir;
    this.onFailure = onFailure;
  }

  Credentials admin() {
    var key = Gateway.adminKey(config(1).secretBytes());
    return new Credentials(key.id(), key.secret());
  }

  Trust trust() throws IOException {
    return new Trust(
        model.usesClientTls() ? Files.readString(NodeTls.authorityFile(model, modelDir)) : null);
  }

  /** Of the nodes that run now. Safe for any thread. */
  List<URI> endpoints() {
    return List.copyOf(endpoints.values());
  }

  Node node(int id) {
    return Objects.requireNonNull(servers.get(id)).node();
  }

  void start(int id) throws IOException {
    var config = config(id);
    var nodeDir = dir.resolve("node" + id);
    boolean isNew = Files.notExists(nodeDir);
    var disk = NodeServer.openDisk(nodeDir, config, onFailure);
    NodeServer server;
    try {
      if (isNew) NodeStorage.format(disk);
      server =
          new NodeServer(
              config, nodeDir, disk, FailedReads.STOP_THE_START, this::addressesOf, onFailure);
    } catch (IOException | RuntimeException e) {
      disk.close();
      throw e;
    }
    servers.put(id, server);
    peers.put(id, addressOf(server.servePeers()));
    endpoints.put(id, URI.create(endpoint(addressOf(server.serveClients()).getPort())));
  }

  /** Its ports are forgotten first, since another program may take them. */
  void crash(int id) {
    peers.remove(id);
    endpoints.remove(id);
    var server = servers.remove(id);
    if (server != null) server.close();
  }

  @Override
  public void close() {
    peers.clear();
    List.copyOf(servers.keySet()).forEach(this::crash);
  }

  private List<InetSocketAddress> addressesOf(int id) {
    var address = peers.get(id);
    return address == null ? List.of() : List.of(address);
  }

  private NodeConfig config(int id) {
    var founders =
        IntStream.rangeClosed(1, NODES)
            .mapToObj(each -> new NodeConfig.Member(each, ANY_PORT, endpoint(0), null, null))
            .toList();
    return new NodeConfig(
        id,
        secret,
        /* secretFile= */ null,
        /* masterKeysFile= */ null,
        SHARDS,
        Cells.UNBOUNDED,
        ANY_PORT,
        ANY_PORT,
        model.publicUrl() != null ? endpoint(0) : null,
        /* tlsOnLoopback= */ false,
        /* behindTlsProxy= */ false,
        /* trustedProxies= */ null,
        model.usesClientTls() ? NodeTls.certificateFile(model, modelDir).toString() : null,
        model.usesClientTls() ? NodeTls.keyFile(model, modelDir).toString() : null,
        /* authorityFile= */ null,
        /* nodeCertificateFile= */ null,
        /* nodeKeyFile= */ null,
        MEMORY_MB,
        THREADS,
        DISK_MB,
        model.bufferedWrites(),
        /* diskNeverGoesBack= */ true,
        /* replaceAfterSeconds= */ null,
        /* warmUpSeconds= */ 0,
        founders,
        /* movedNodes= */ null);
  }

  private String endpoint(int port) {
    return (model.usesClientTls() ? "https://" : "http://") + LOOPBACK + ":" + port;
  }

  private static InetSocketAddress addressOf(Channel listener) {
    return (InetSocketAddress) listener.localAddress();
  }
}

package com.tidewell.tideq.server;

import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.gateway.tenancy.Vault;
import com.tidewell.tideq.storage.FailedReads;
import com.tidewell.tideq.storage.NodeStorage;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A whole cluster inside this process, with one node and one tenant. Its data ends with it. */
public final class EphemeralNode {
  private static final String TENANT = "dev";

  /** Without a cap it would refuse sends unless the disk had 2 GB free. */
  private static final long DISK_MB = 1_024;

  private final NodeConfig config = NodeConfig.solitary(NodeConfig.MIN_MEMORY_MB, DISK_MB);
  private final NodeServer server;

  /** Returns once the tenant exists. */
  public EphemeralNode(AccessKey key) throws IOException {
    var dir = ThrowawayDirectory.create();
    var disk = NodeServer.openDisk(dir.path(), config, dir.unlessGone(NodeProcess::fail));
    NodeStorage.format(disk, ClusterVersion.CURRENT);
    new DataOwnership(config, dir.path(), disk).mark();
    server =
        new NodeServer(
            config,
            dir.path(),
            disk,
            FailedReads.STOP_THE_START,
            _ -> List.of(),
            dir.unlessGone(NodeProcess::fail));
    createTenant(key);
  }

  /**
   * Opens the port, and gives its number. So that whoever waits for that port finds everything in
   * place, the preparation is done before, through a loopback port of its own.
   */
  public int serve(InetSocketAddress address, Consumer<InetSocketAddress> preparation)
      throws IOException {
    var own = server.serveClients();
    preparation.accept(addressOf(own));
    own.close().awaitUninterruptibly();
    return addressOf(server.listenForClients(address)).getPort();
  }

  /** The admin API takes no key from its caller, since a real one must be random. */
  private void createTenant(AccessKey key) {
    var sealed =
        new Vault(config.secretBytes()).seal(key, Scope.ALL, Instant.now().getEpochSecond());
    var backend = server.node().backend(0);
    var _ =
        CompletableFuture.supplyAsync(backend::tenants, backend.loop())
            .thenComposeAsync(
                tenants -> tenants.create(new Tenant(TENANT, key.account()), sealed),
                backend.loop())
            .join();
  }

  private static InetSocketAddress addressOf(Channel listener) {
    return (InetSocketAddress) listener.localAddress();
  }
}

package com.tidewell.tideq.server;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.transport.Acceptor;
import com.tidewell.tideq.transport.LinkSecurity;
import com.tidewell.tideq.transport.tls.ClientTls;
import com.tidewell.tideq.transport.tls.Identity;
import com.tidewell.tideq.transport.tls.Newcomers;
import com.tidewell.tideq.transport.tls.PeerTls;
import com.tidewell.tideq.transport.tls.Validity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A node's certificates, and which of its ports use them. */
public final class NodeTls {
  static final String AUTHORITY = "tls/ca.pem";
  static final String CERTIFICATE = "tls/node.pem";
  static final String KEY = "tls/node-key.pem";

  private static final long REFRESH_SECONDS = 2;

  /** One works out as many handshakes as these can begin and finish beside their calls. */
  private static final int LOOPS_PER_HELPER = 4;

  private final NodeConfig config;
  private final @Nullable ClientTls clients;
  private final @Nullable PeerTls peers;

  NodeTls(NodeConfig config, Path nodeDir) throws IOException {
    this.config = config;
    var certificate = certificateFile(config, nodeDir);
    var key = keyFile(config, nodeDir);
    peers =
        config.usesPeerTls() ? new PeerTls(authorityFile(config, nodeDir), certificate, key) : null;
    if (config.certificateFile() != null) {
      certificate = nodeDir.resolve(config.certificateFile());
      key = nodeDir.resolve(requireNonNull(config.keyFile()));
    }
    clients = config.usesClientTls() ? new ClientTls(certificate, key) : null;
  }

  /** Writes the files with which a new node proves who it is, and knows its peers. */
  public static void create(Path nodeDir, String authority, Identity node) throws IOException {
    PrivateFiles.create(nodeDir.resolve(AUTHORITY), authority);
    PrivateFiles.create(nodeDir.resolve(CERTIFICATE), node.certificate());
    PrivateFiles.create(nodeDir.resolve(KEY), node.key());
  }

  LinkSecurity linkSecurity() {
    return peers == null
        ? LinkSecurity.loopbackOnly(config.secretBytes())
        : LinkSecurity.withTls(config.secretBytes(), peers, config.tlsOnLoopback());
  }

  /** Puts TLS in front of that server of clients, if their port uses it. */
  Acceptor.Server securing(Acceptor.Server server, List<? extends Loop> loops) {
    var tls = clients;
    if (tls == null) return server;
    var helpers =
        ThreadPriorities.yieldingPool("handshakes", Math.max(1, loops.size() / LOOPS_PER_HELPER));
    var newcomers = loops.stream().map(loop -> new Newcomers(loop, helpers)).toList();
    return (channel, lane) ->
        newcomers
            .get(lane)
            .add(
                channel,
                () -> {
                  tls.secure(channel, newcomers.get(lane)::workOut);
                  server.serve(channel, lane);
                });
  }

  /** Of each file of certificates that it has loaded, by what that is used for. */
  Map<String, Validity> validities() {
    var all = new TreeMap<String, Validity>();
    if (clients != null) all.put("clients", clients.validity());
    if (peers != null) {
      all.put("peers", peers.validity());
      all.put("authority", peers.authorityValidity());
    }
    return all;
  }

  /** Polls, because file watches miss the symbolic links that renewal tools swap. */
  void followRenewals() {
    if (clients == null && peers == null) return;
    Runnable refresh =
        () -> {
          if (clients != null) clients.refresh();
          if (peers != null) peers.refresh();
        };
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("certificates").daemon().factory())
            .scheduleWithFixedDelay(refresh, REFRESH_SECONDS, REFRESH_SECONDS, TimeUnit.SECONDS);
  }

  public static Path authorityFile(NodeConfig config, Path nodeDir) {
    return nodeDir.resolve(requireNonNullElse(config.authorityFile(), AUTHORITY));
  }

  public static Path certificateFile(NodeConfig config, Path nodeDir) {
    return nodeDir.resolve(requireNonNullElse(config.nodeCertificateFile(), CERTIFICATE));
  }

  public static Path keyFile(NodeConfig config, Path nodeDir) {
    return nodeDir.resolve(requireNonNullElse(config.nodeKeyFile(), KEY));
  }
}

package com.tidewell.tideq.server.cli;

import com.google.common.net.HostAndPort;
import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.client.BlockingClient;
import com.tidewell.tideq.client.Credentials;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.server.EphemeralNode;
import com.tidewell.tideq.server.NodeConfig;
import com.tidewell.tideq.server.UserException;
import com.tidewell.tideq.server.YamlFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe a node for an app's own tests, and the act of starting it. */
final class EphemeralOptions {
  @Option(
      names = "--ephemeral",
      required = true,
      description = "Run one node in this process instead, and delete its data at the end.")
  boolean ephemeral;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Where it serves plain HTTP; port 0 takes any (default: 127.0.0.1:9324).")
  private String listen = "127.0.0.1:" + Hosts.DEFAULT_PORT;

  @Option(
      names = "--account-id",
      paramLabel = "ID",
      description = "The twelve digits in URLs and ARNs (default: 123456789012).")
  private String accountId = "123456789012";

  @Option(names = "--access-key", paramLabel = "KEY", description = "Default: test.")
  private String accessKey = "test";

  @Option(names = "--secret-key", paramLabel = "SECRET", description = "Default: test.")
  private String secretKey = "test";

  @Option(names = "--queues", paramLabel = "FILE", description = "A YAML file of queues to create.")
  private @Nullable Path queues;

  /** Returns the endpoint, once it serves. */
  String start() throws IOException {
    var address = NodeConfig.address("--listen", listen);
    var key = key();
    Consumer<InetSocketAddress> preparation = queues == null ? _ -> {} : creationOf(queues);
    int port =
        new EphemeralNode(key)
            .serve(new InetSocketAddress(address.getHost(), address.getPort()), preparation);
    return "http://" + HostAndPort.fromParts(address.getHost(), port);
  }

  String describeKey() {
    return "account " + accountId + " and access key " + accessKey;
  }

  private AccessKey key() {
    long account = QueueName.parseAccount(accountId);
    UserException.require(account > 0, "--account-id must be twelve digits, not all of them zero");
    UserException.require(
        accessKey.matches("[\\w.-]{1,128}")
            && !com.tidewell.tideq.gateway.auth.Credentials.namesAdmin(accessKey),
        "--access-key must have 1 to 128 letters, digits, dots, hyphens and underscores, and not begin as an admin key does");
    UserException.require(
        secretKey.matches("\\p{Graph}{1,128}"),
        "--secret-key must have 1 to 128 ASCII characters, and no space");
    return new AccessKey(accessKey, secretKey, account);
  }

  /** Reads the file now, so that a mistake in it is reported before anything starts. */
  private Consumer<InetSocketAddress> creationOf(Path file) throws IOException {
    var wanted = YamlFiles.read(file, QueuesFile.class);
    return node -> {
      var endpoint = URI.create("http://" + node.getHostString() + ":" + node.getPort());
      try (var client = new BlockingClient(List.of(endpoint))) {
        wanted.create(file, client, new Credentials(accessKey, secretKey), accountId);
      }
    };
  }
}

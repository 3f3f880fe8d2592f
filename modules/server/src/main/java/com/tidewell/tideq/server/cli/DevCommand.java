package com.tidewell.tideq.server.cli;

import com.google.common.net.HostAndPort;
import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.BlockingClient;
import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.client.Credentials;
import com.tidewell.tideq.server.NodeChildren;
import com.tidewell.tideq.server.NodeConfig;
import com.tidewell.tideq.server.UserException;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "dev",
    description = "Run a cluster on this machine, with a process for each node, until Ctrl-C.")
final class DevCommand implements Callable<Integer> {
  private static final String FIRST_TENANT = "dev";

  @Mixin private ClusterOptions options = new ClusterOptions();

  @ArgGroup(exclusive = false, heading = "%nFor an app's own tests:%n")
  private @Nullable EphemeralOptions ephemeral;

  @Spec private @Nullable CommandSpec command;

  private final NodeChildren children = new NodeChildren(/* areScratchCopies= */ false);

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (ephemeral == null) startCluster();
    else startEphemeral(ephemeral);
    Thread.currentThread().join();
    return 0;
  }

  private void startEphemeral(EphemeralOptions node) throws IOException {
    var parsed = Objects.requireNonNull(command).commandLine().getParseResult();
    for (var option : parsed.matchedOptions()) {
      UserException.require(
          option.group() != null || option.inherited(),
          "--ephemeral runs one node with one shard at --listen, so leave out "
              + option.longestName());
    }
    System.out.printf(
        "ready: %s with %s. Its data ends with this process.%n", node.start(), node.describeKey());
  }

  private void startCluster() throws IOException, InterruptedException {
    var cluster = Files.exists(options.clusterFile()) ? reopen() : create();
    cluster.nodes().forEach(node -> MigrateCommand.migrate(options.dirOf(node)));
    Runtime.getRuntime().addShutdownHook(new Thread(children::stop, "stop"));
    var started = new ArrayList<ClusterFile.Node>();
    for (var node : cluster.nodes()) {
      var dir = options.dirOf(node);
      started.add(
          new ClusterFile.Node(node.id(), node.endpoint(), dir.toString(), children.start(dir)));
    }
    Readiness.await(cluster.endpoints(), cluster.trust(), children);

    try (var client = new BlockingClient(cluster)) {
      children.requireAlive();
      client.call(cluster.admin(), Actions.admin("FinalizeUpgrade"), Map.of());
      ClusterFileLock.update(
          options.clusterFile(),
          current -> {
            var changed = current.tenant().isEmpty() ? withFirstTenant(current, client) : current;
            for (var node : started) changed = changed.withNode(node);
            return changed;
          });
      // Later the tenant is the user's, who may have shut it out or filled its quota.
      if (cluster.tenant().isEmpty())
        carryOneMessage(client, ClusterFile.read(options.clusterFile()).tenant().orElseThrow());
    }
    System.out.printf(
        "ready: %s, with keys in %s and a console at %s/console. Ctrl-C stops the cluster.%n",
        cluster.endpoints().stream().map(URI::toString).collect(Collectors.joining(" ")),
        options.clusterFile(),
        cluster.endpoints().getFirst());
  }

  private ClusterFile create() throws IOException {
    var hosts = options.loopbackHosts();
    for (var host : hosts.nodes()) {
      for (int port : List.of(host.clientPort(), host.linkPort()))
        requireFree(host.address(port), "Choose another --port.");
    }
    return options.create(hosts);
  }

  private ClusterFile reopen() throws IOException {
    var cluster = options.reopen();
    for (var node : cluster.nodes()) {
      var config = NodeConfig.read(options.dirOf(node));
      String remedy =
          "Is node "
              + node.id()
              + " still running"
              + (node.pid() == null ? "?" : ", as process " + node.pid() + "?");
      for (String address : List.of(config.clientListen(), config.peerListen()))
        requireFree(address, remedy);
    }
    return cluster;
  }

  /** Whatever has the port would answer in our node's place, and pass for it. */
  private static void requireFree(String address, String remedy) throws IOException {
    var parts = HostAndPort.fromString(address);
    try (var socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(parts.getHost(), parts.getPort()));
    } catch (BindException e) {
      throw new UserException(
          "cannot listen on " + address + ": " + e.getMessage() + ". " + remedy, e);
    }
  }

  private static ClusterFile withFirstTenant(ClusterFile cluster, BlockingClient client) {
    var key =
        client.call(cluster.admin(), Actions.admin("CreateTenant"), Map.of("name", FIRST_TENANT));
    var credentials =
        new Credentials(key.path("accessKey").asString(), key.path("secretKey").asString());
    return cluster.withTenant(credentials, key.path("accountId").asString());
  }

  private static void carryOneMessage(BlockingClient client, Credentials key) {
    var name = "tideq-check-" + UUID.randomUUID();
    var url =
        client
            .call(key, Actions.sqs("CreateQueue"), Map.of("QueueName", name))
            .path("QueueUrl")
            .asString();
    client.call(key, Actions.sqs("SendMessage"), Map.of("QueueUrl", url, "MessageBody", name));
    var message =
        client
            .call(key, Actions.sqs("ReceiveMessage"), Map.of("QueueUrl", url, "WaitTimeSeconds", 5))
            .path("Messages")
            .path(0);
    UserException.require(
        message.path("Body").asString("").equals(name), "the test message did not come back");
    client.call(
        key,
        Actions.sqs("DeleteMessage"),
        Map.of("QueueUrl", url, "ReceiptHandle", message.path("ReceiptHandle").asString()));
    client.call(key, Actions.sqs("DeleteQueue"), Map.of("QueueUrl", url));
  }
}

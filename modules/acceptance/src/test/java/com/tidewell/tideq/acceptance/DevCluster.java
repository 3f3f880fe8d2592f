package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.BlockingClient;
import com.tidewell.tideq.client.ClusterFile;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.SqsClientBuilder;
import tools.jackson.databind.JsonNode;

/** A cluster of real processes, started and driven through {@code bin/tideq} as a user would. */
final class DevCluster implements AutoCloseable {
  static final Path ROOT = Path.of(System.getProperty("tideq.root"));
  static final Path LAUNCHER = ROOT.resolve("bin/tideq");

  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final Path launcher;
  private final Path dir;
  private final Process dev;
  private volatile ClusterFile file;
  private final Map<Integer, ProcessHandle> processes = new ConcurrentHashMap<>();

  DevCluster(Path launcher, Path dir, int nodes, int port, String... options) throws IOException {
    this.launcher = launcher;
    this.dir = dir;
    var arguments =
        new ArrayList<>(List.of("dev", "--dir=" + dir, "--nodes=" + nodes, "--port=" + port));
    arguments.addAll(List.of(options));
    dev = command(arguments).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    assertThat(dev.inputReader().readLine()).as("the first line of tideq dev").startsWith("ready");
    file = ClusterFile.read(clusterFile());
    file.nodes()
        .forEach(node -> processes.put(node.id(), ProcessHandle.of(node.pid()).orElseThrow()));
  }

  /** Starts nodes 1 to n, and returns when they are ready. */
  static DevCluster start(int nodes, String... options) throws IOException {
    return start(LAUNCHER, nodes, options);
  }

  static DevCluster start(Path launcher, int nodes, String... options) throws IOException {
    return new DevCluster(
        launcher, Files.createTempDirectory("tideq-test"), nodes, FreePorts.take(nodes), options);
  }

  /** Adds and starts a node, and returns its ID. */
  int join(Path nodeDir, String... options) throws IOException, InterruptedException {
    var arguments =
        new ArrayList<>(
            List.of(
                "join", "127.0.0.1", "--start", "--dir=" + nodeDir, "--port=" + FreePorts.take(1)));
    arguments.addAll(List.of(options));
    try {
      return tideq(arguments.toArray(String[]::new)).path("id").asInt();
    } finally {
      file = ClusterFile.read(clusterFile());
      var last = file.nodes().getLast();
      ProcessHandle.of(last.pid()).ifPresent(process -> processes.put(last.id(), process));
    }
  }

  void rereadFile() throws IOException {
    file = ClusterFile.read(clusterFile());
  }

  ClusterFile file() {
    return file;
  }

  ProcessHandle process(int id) {
    return processes.get(id);
  }

  Path clusterFile() {
    return dir.resolve("cluster.json");
  }

  List<Integer> ids() {
    return file.nodes().stream().map(ClusterFile.Node::id).toList();
  }

  URI endpoint(int node) {
    return file.nodes().get(node - 1).endpoint();
  }

  Path nodeDir(int node) {
    return Path.of(file.nodes().get(node - 1).dir());
  }

  /** A stock client of the first tenant. */
  SqsClientBuilder sdk(int node) {
    return sdk(node, file.accessKey(), file.secretKey());
  }

  SqsClientBuilder sdk(int node, String accessKey, String secretKey) {
    var builder = SqsClient.builder();
    if (endpoint(node).getScheme().equals("https")) {
      builder.httpClientBuilder(
          Apache5HttpClient.builder()
              .tlsTrustManagersProvider(file.trust().managers()::getTrustManagers));
    }
    return builder
        .endpointOverride(endpoint(node))
        .region(Region.US_EAST_1)
        .credentialsProvider(
            StaticCredentialsProvider.create(AwsBasicCredentials.create(accessKey, secretKey)));
  }

  /** Runs a command against this cluster. */
  Program run(Object... arguments) throws IOException, InterruptedException {
    var start = Stream.of(launcher, "--cluster", clusterFile());
    return Program.run(Stream.concat(start, Stream.of(arguments)).toArray());
  }

  /** Runs a command that must succeed, with {@code --json}. */
  JsonNode tideq(String... arguments) throws IOException, InterruptedException {
    return run(Stream.concat(Stream.of(arguments), Stream.of("--json")).toArray()).json();
  }

  /** Calls the admin API, which is quicker than a command. */
  JsonNode admin(String action, Map<String, ?> request) {
    try (var client = new BlockingClient(file)) {
      return client.call(file.admin(), Actions.admin(action), request);
    }
  }

  /** Fetches one of a node's pages, with a bearer token unless that is null. */
  CompletableFuture<HttpResponse<String>> get(int node, String path, String token) {
    var request = HttpRequest.newBuilder(endpoint(node).resolve(path));
    if (token != null) request.header("Authorization", "Bearer " + token);
    try (var http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(file.trust().sslContext())
            .build()) {
      return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
    }
  }

  /** The node that leads the first shard. */
  int leader() {
    return admin("Status", Map.of()).at("/shards/0/state/leader").asInt();
  }

  /** Sends SIGKILL, and waits for the process to be gone. */
  void kill(int node) {
    var process = processes.get(node);
    process.destroyForcibly();
    process.onExit().join();
  }

  /** Sends SIGTERM, and waits for the process to be gone. */
  void stop(int node) {
    var process = processes.get(node);
    process.destroy();
    process.onExit().join();
  }

  void restart(int node) throws IOException {
    restart(node, launcher);
  }

  void restart(int node, Path build) throws IOException {
    var nodeDir = nodeDir(node);
    var process =
        new ProcessBuilder(build.toString(), "node", "--dir", nodeDir.toString())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(nodeDir.resolve("node.log").toFile()))
            .start();
    processes.put(node, process.toHandle());
  }

  void awaitReady(int node) throws InterruptedException {
    awaitHealth(node, "ready");
  }

  /** For a node that may have no majority. */
  void awaitLive(int node) throws InterruptedException {
    awaitHealth(node, "live");
  }

  private void awaitHealth(int node, String state) throws InterruptedException {
    await(
        "node " + node + " is " + state,
        () ->
            get(node, "/health/" + state, null)
                .handle((response, _) -> response != null && response.statusCode() == 200)
                .join());
  }

  static void await(String what, BooleanSupplier condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime()).as("waiting until %s", what).isLessThan(deadlineNanos);
      Thread.sleep(50);
    }
  }

  /** Fails as soon as one of the workers does. */
  static void await(String what, List<Future<?>> workers, BooleanSupplier condition)
      throws InterruptedException {
    await(
        what,
        () -> {
          for (var worker : workers) {
            if (worker.state() == Future.State.FAILED)
              throw new AssertionError(worker.exceptionNow());
          }
          return condition.getAsBoolean();
        });
  }

  /** The nodes of a group in the status. */
  static List<Integer> nodesOf(JsonNode group) {
    return group
        .path("replicas")
        .valueStream()
        .map(replica -> replica.path("node").asInt())
        .toList();
  }

  @Override
  public void close() throws IOException {
    ids().forEach(this::kill);
    dev.destroy();
    dev.onExit().join();
    MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  private ProcessBuilder command(List<String> arguments) {
    var line = new ArrayList<>(List.of(launcher.toString()));
    line.addAll(arguments);
    return new ProcessBuilder(line);
  }
}

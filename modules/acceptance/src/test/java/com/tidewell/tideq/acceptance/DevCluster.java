package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.tidewell.tideq.client.ClusterFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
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
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.SqsClientBuilder;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A cluster of real processes, started and driven through {@code bin/tideq} as a user would. */
final class DevCluster implements AutoCloseable {
  static final Path ROOT = Path.of(System.getProperty("tideq.root"));

  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final Path launcher;
  private final Path dir;
  private final Process dev;
  private volatile ClusterFile file;
  private final Map<Integer, ProcessHandle> processes = new ConcurrentHashMap<>();

  private DevCluster(Path launcher, Path dir, int nodes, int port, String... options)
      throws IOException {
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
    return start(ROOT.resolve("bin/tideq"), nodes, options);
  }

  static DevCluster start(Path launcher, int nodes, String... options) throws IOException {
    return new DevCluster(
        launcher, Files.createTempDirectory("tideq-test"), nodes, freePorts(nodes), options);
  }

  /** Starts the cluster in an archive of another's directory, on ports that are free now. */
  static DevCluster restore(Path archive) throws IOException, InterruptedException {
    var dir = Files.createTempDirectory("tideq-test");
    tar("-xf", archive, dir);
    var nodes = ClusterFile.read(dir.resolve("cluster.json")).nodes();
    int port = freePorts(nodes.size());
    int shift = port - nodes.getFirst().endpoint().getPort();
    var settings = new ArrayList<>(List.of(dir.resolve("cluster.json")));
    nodes.forEach(node -> settings.add(dir.resolve("node" + node.id()).resolve("node.yaml")));
    for (var file : settings) {
      var ports = Pattern.compile("(?<=127.0.0.1:)\\d+").matcher(Files.readString(file));
      Files.writeString(
          file, ports.replaceAll(old -> "" + (Integer.parseInt(old.group()) + shift)));
    }
    return new DevCluster(ROOT.resolve("bin/tideq"), dir, nodes.size(), port);
  }

  /** Kills every node, and packs the cluster's directory. */
  void archive(Path archive) throws IOException, InterruptedException {
    ids().forEach(this::kill);
    file.withNodes(
            file.nodes().stream()
                .map(node -> new ClusterFile.Node(node.id(), node.endpoint(), null, null))
                .toList())
        .write(clusterFile());
    tar(
        "-cSzf",
        archive,
        dir,
        "--exclude=node.log",
        "--exclude=tls",
        "--exclude=founding.yaml",
        "--exclude=LOG*",
        "--exclude=OPTIONS*",
        ".");
  }

  private static void tar(String mode, Path archive, Path dir, String... more)
      throws IOException, InterruptedException {
    var line = new ArrayList<>(List.of("tar", mode, archive.toString(), "-C", dir.toString()));
    line.addAll(List.of(more));
    var tar = new ProcessBuilder(line).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    assertThat(tar.waitFor()).as("the exit status of %s", line).isZero();
  }

  /** Adds and starts a node, and returns its ID. */
  int join(Path nodeDir, String... options) throws IOException, InterruptedException {
    var arguments =
        new ArrayList<>(
            List.of("join", "127.0.0.1", "--start", "--dir=" + nodeDir, "--port=" + freePorts(1)));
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

  Path clusterFile() {
    return dir.resolve("cluster.json");
  }

  List<Integer> ids() {
    return file.nodes().stream().map(ClusterFile.Node::id).toList();
  }

  URI endpoint(int node) {
    return file.nodes().get(node - 1).endpoint();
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

  /** Runs a command against this cluster with {@code --json}. */
  JsonNode tideq(String... arguments) throws IOException, InterruptedException {
    var all = new ArrayList<>(List.of("--cluster", clusterFile().toString()));
    all.addAll(List.of(arguments));
    all.add("--json");
    var process = command(all).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    var output = process.getInputStream().readAllBytes();
    assertThat(process.waitFor()).as("the exit status of %s", all).isZero();
    return JsonMapper.shared().readTree(output);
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
    var nodeDir = Path.of(file.nodes().get(node - 1).dir());
    var process =
        command(List.of("node", "--dir", nodeDir.toString()))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(nodeDir.resolve("node.log").toFile()))
            .start();
    processes.put(node, process.toHandle());
  }

  void awaitReady(int node) throws InterruptedException {
    var request = HttpRequest.newBuilder(endpoint(node).resolve("/health/ready")).build();
    try (var http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(file.trust().sslContext())
            .build()) {
      await(
          "node " + node + " is ready",
          () ->
              http.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                  .handle((response, _) -> response != null && response.statusCode() == 200)
                  .join());
    }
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

  /** The first of a run of free client ports, below the range of outgoing connections. */
  private static int freePorts(int count) {
    return new SplittableRandom()
        .ints(12_000, 19_000)
        .filter(first ->
            IntStream.range(first, first + count)
                .allMatch(port -> isFree(port) && isFree(port + 1000)))
        .findFirst()
        .orElseThrow();
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}

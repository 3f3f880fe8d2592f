package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.client.ClusterFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A cluster that {@code tideq init} has written, and whose nodes a test starts in its own way. */
final class PlacedCluster implements AutoCloseable {
  private final Path dir;
  private final int firstPort;
  private final String javaOptions;
  private final Map<Integer, Process> processes = new HashMap<>();

  /** Each host is a name. Nodes and commands look names up only in {@link #hostsFile}. */
  PlacedCluster(Path dir, String... hosts) throws IOException, InterruptedException {
    this.dir = dir;
    firstPort = FreePorts.take(hosts.length + 1);
    javaOptions = "-Djdk.net.hosts.file=" + hostsFile();
    var plan = new StringBuilder("shards: 3\nnodes:\n");
    for (int id = 1; id <= hosts.length; id++)
      plan.append("  - {host: %s, port: %d}\n".formatted(hosts[id - 1], port(id)));
    var planFile = Files.writeString(dir.resolve("hosts.yaml"), plan);
    Program.run(DevCluster.LAUNCHER, "init", "--hosts", planFile, "--dir", files()).succeeds();
  }

  /** What {@code init} wrote. */
  Path files() {
    return dir.resolve("prod");
  }

  Path nodeDir(int id) {
    return files().resolve("node" + id);
  }

  Path hostsFile() {
    return dir.resolve("etc-hosts");
  }

  int port(int id) {
    return firstPort + id - 1;
  }

  /** Has the node listen on that loopback address alone. */
  void listenOn(int id, String address) throws IOException {
    var file = nodeDir(id).resolve("node.yaml");
    Files.writeString(
        file, Files.readString(file).replaceAll("(Listen: \"?)[0-9.]+", "$1" + address));
  }

  void start(int id, Map<String, String> environment, List<?> command) throws IOException {
    var builder =
        new ProcessBuilder(command.stream().map(Object::toString).toList())
            .redirectErrorStream(true)
            .redirectOutput(logFile(id).toFile());
    builder.environment().putAll(environment);
    builder.environment().merge("TIDEQ_JAVA_OPTS", javaOptions, (own, all) -> own + " " + all);
    processes.put(id, builder.start());
  }

  Process process(int id) {
    return processes.get(id);
  }

  String log(int id) {
    try {
      return Files.readString(logFile(id));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The node must listen on 127.0.0.1. */
  boolean isReady(int id) {
    assertThat(process(id).isAlive()).as(() -> log(id)).isTrue();
    var request =
        HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + port(id) + "/health/ready"))
            .timeout(Duration.ofSeconds(5));
    try (var http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(ClusterFile.read(files().resolve("cluster.json")).trust().sslContext())
            .build()) {
      return http.sendAsync(request.build(), HttpResponse.BodyHandlers.discarding())
          .handle((response, _) -> response != null && response.statusCode() == 200)
          .join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void awaitReady(int... ids) throws InterruptedException {
    for (int id : ids) DevCluster.await("node " + id + " is ready", () -> isReady(id));
  }

  Program run(Map<String, String> environment, Object... arguments)
      throws IOException, InterruptedException {
    var all = new HashMap<>(environment);
    all.put("TIDEQ_JAVA_OPTS", javaOptions);
    var start = Stream.of(DevCluster.LAUNCHER, "--cluster", files());
    return Program.run(all, "", Stream.concat(start, Stream.of(arguments)).toList());
  }

  /** Makes a tenant with the queue "orders", and gives the environment for its commands. */
  Map<String, String> newTenant() throws IOException, InterruptedException {
    var key = run(Map.of(), "tenant", "create", "acme", "--json").json();
    var environment =
        Map.of(
            "TIDEQ_ACCESS_KEY", key.path("accessKey").asString(),
            "TIDEQ_SECRET_KEY", key.path("secretKey").asString());
    run(environment, "queue", "create", "orders").succeeds();
    return environment;
  }

  void kill(int id) {
    process(id).destroyForcibly().onExit().join();
  }

  @Override
  public void close() {
    processes.keySet().forEach(this::kill);
  }

  private Path logFile(int id) {
    return dir.resolve("node" + id + ".log");
  }
}

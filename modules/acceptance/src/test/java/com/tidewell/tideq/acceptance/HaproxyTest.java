package com.tidewell.tideq.acceptance;

import static com.tidewell.tideq.acceptance.StockClients.SCRIPTS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Stopwatch;
import com.google.common.io.Closer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import javax.net.SocketFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Stock clients call through deploy/haproxy.cfg, while nodes hang or die. */
class HaproxyTest {
  private static final String HOUR_SECONDS = "3600";

  @TempDir private Path dir;

  private String config = Files.readString(DevCluster.ROOT.resolve("deploy/haproxy.cfg"));

  private int maxConnections = 200;
  private String listenHost = "127.0.0.1";

  HaproxyTest() throws IOException {}

  /** With every timeout out of the way, only the health check can free a worker. */
  @Test
  void everyWorkerGoesOnWhileANodeHangs() throws Exception {
    replace("timeout server 35s", "timeout server 1h");
    replace("timeout client 5m", "timeout client 1h");

    var result = hang(9, Duration.ZERO, HOUR_SECONDS, HOUR_SECONDS);

    assertThat(result.path("jobs").asInt()).isPositive();
    assertThat(result.path("ranTwice").asInt()).isZero();
  }

  /** It needs a machine on which the other nodes answer within a lease. */
  @Test
  @EnabledIfSystemProperty(named = "hangSeconds", matches = "\\d+")
  void withEveryDefaultNoJobRunsTwice() throws Exception {
    var result = hang(40, Duration.ofSeconds(Long.getLong("hangSeconds")), "30");

    System.out.println(result);
    assertThat(result.path("ranTwice").asInt()).isZero();
    assertThat(result.path("errors")).isEmpty();
  }

  @Test
  void callsFindTheirQueuesLeadersInBothProtocolsAndAfterAFailover() throws Exception {
    // On a slow machine every node would count as silent.
    replace("gpc0_rate(50ms)", "gpc0_rate(1h)");
    var json = Program.install("boto3").resolve("bin/python");
    var query = Program.install("debian").resolve("python");
    routed((cluster, await) -> {
      await.goal(query, "led");
      await.goal(json, "wide");
      await.goal(json, "led");
      cluster.kill(cluster.leader());
      await.goal(json, "led");
    });
  }

  @Test
  void clientsComeOverIpv4AndIpv6AndMayNameAWholeUrl() throws Exception {
    assumeTrue(NetworkInterface.getByInetAddress(InetAddress.ofLiteral("::1")) != null);
    listenHost = "[::]";
    int port = FreePorts.take(1);
    try (var cluster = DevCluster.start(3, "--shards", "1", "--tls")) {
      var sockets = cluster.file().trust().sslContext().getSocketFactory();
      var haproxy = startHaproxy(cluster, port);
      try {
        DevCluster.await(
            "it listens",
            () -> catchThrowable(() -> get(sockets, "127.0.0.1", port, "/health/live")) == null);

        for (var host : List.of("127.0.0.1", "::1")) {
          assertThat(get(sockets, host, port, "https://x/health/live")).endsWith("\r\nlive\n");
          assertThat(get(sockets, host, port, "https://x/metrics")).startsWith("HTTP/1.1 403");
        }
      } finally {
        haproxy.destroyForcibly().waitFor();
      }
    }
  }

  /** The call names a host that the nodes' certificates lack, which 3.3 and later would check. */
  @Test
  void theAuditLogHasTheClientsAddressAndNeverTheOneThatItClaims() throws Exception {
    var python = Program.install("boto3").resolve("bin/python");
    keepOneNode();
    int port = FreePorts.take(1);
    try (var cluster = DevCluster.start(1, "--shards", "1", "--tls");
        var tenant = new Tenant(cluster)) {
      var settings = cluster.nodeDir(1).resolve("node.yaml");
      Files.writeString(settings, "trustedProxies: [127.0.0.1]\n", StandardOpenOption.APPEND);
      cluster.kill(1);
      cluster.restart(1);
      cluster.awaitReady(1);
      var sockets = cluster.file().trust().sslContext().getSocketFactory();
      var haproxy = startHaproxy(cluster, port);
      try {
        Callable<String> visit = () -> get(sockets, "127.0.0.1", port, "/health/ready");
        DevCluster.await("it listens", () -> catchThrowable(visit::call) == null);
        for (int entrance : List.of(port, cluster.endpoint(1).getPort())) {
          String url = tenant.createQueue("jobs" + entrance);
          new StockClients(tenant, dir)
              .run(
                  python,
                  SCRIPTS.resolve("forged.py"),
                  "alias.test",
                  entrance,
                  authority(cluster),
                  url);
        }
      } finally {
        haproxy.destroyForcibly().waitFor();
      }

      DevCluster.await("all is logged", () -> AuditLogTest.done(cluster, tenant).size() >= 2);
      assertThat(AuditLogTest.done(cluster, tenant))
          .extracting(line ->
              line.path("from").asString().replaceFirst(":.*", " for ")
                  + line.path("forwardedFor").asString("itself"))
          .containsExactly("127.0.0.1 for 127.0.9.9", "127.0.9.9 for itself");
    }
  }

  /** With one thread and one node, all calls on messages could meet on one connection. */
  @Test
  void sendsAndDeletesShareHttp2AndALargeReceiveNeitherFailsNorStopsThem() throws Exception {
    var python = Program.install("boto3").resolve("bin/python");
    keepOneNode();
    replace("maxsslrate 300", "maxsslrate 300\n    nbthread 1");
    addHeader("Node-Version %[res.ver]");
    int port = FreePorts.take(1);
    try (var cluster = DevCluster.start(1, "--shards", "1", "--tls");
        var tenant = new Tenant(cluster)) {
      var sockets = cluster.file().trust().sslContext().getSocketFactory();
      var haproxy = startHaproxy(cluster, port);
      try {
        Callable<String> visit = () -> get(sockets, "127.0.0.1", port, "/health/ready");
        DevCluster.await("it listens", () -> catchThrowable(visit::call) == null);

        assertThat(
                new StockClients(tenant, dir)
                    .run(python, SCRIPTS.resolve("deaf.py"), port, authority(cluster)))
            .isEqualTo("2.0 1.1 2.0");
      } finally {
        haproxy.destroyForcibly().waitFor();
      }
    }
  }

  /** The node answers each itself, and none has come by the connection that tenants share. */
  @Test
  void oddRequestsKeepOffTheSharedConnectionAndAnUnfinishedOneGetsNo4xx() throws Exception {
    keepOneNode();
    addHeader("Node-Version %[res.ver]");
    replace("timeout http-request 10s", "timeout http-request 3s");
    int port = FreePorts.take(1);
    try (var cluster = DevCluster.start(1, "--shards", "1", "--tls")) {
      var sockets = cluster.file().trust().sslContext().getSocketFactory();
      var haproxy = startHaproxy(cluster, port);
      try {
        DevCluster.await(
            "it serves",
            () -> catchThrowable(() -> get(sockets, "127.0.0.1", port, "/health/ready")) == null);
        String rest = " HTTP/1.1\r\nHost: x\r\nX-Amz-Target: AmazonSQS.SendMessage\r\n";
        String end = "Connection: close\r\nContent-Length: 0\r\n\r\n";

        assertThat(exchange(sockets, "127.0.0.1", port, "POST /" + rest + end))
            .contains("node-version: 2.0");
        for (String odd :
            List.of(
                "P".repeat(200) + " /" + rest,
                "POST " + "s".repeat(200) + "://x/" + rest,
                "POST /" + rest + "Connection: upgrade\r\n",
                "POST /" + rest + "A: b\r\n".repeat(80)))
          assertThat(exchange(sockets, "127.0.0.1", port, odd + end)).contains("node-version: 1.1");

        String unfinished = "POST /" + rest + "Content-Length: 9\r\n\r\n{";
        assertThat(exchange(sockets, "127.0.0.1", port, unfinished)).isEmpty();
        try (var cutOff = sockets.createSocket("127.0.0.1", port)) {
          cutOff.getOutputStream().write(unfinished.getBytes(UTF_8));
          cutOff.shutdownOutput();
          assertThat(cutOff.getInputStream().readAllBytes()).isEmpty();
        }
      } finally {
        haproxy.destroyForcibly().waitFor();
      }
    }
  }

  private static String get(SocketFactory sockets, String host, int port, String target)
      throws IOException {
    return exchange(
        sockets, host, port, "GET " + target + " HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n");
  }

  private static String exchange(SocketFactory sockets, String host, int port, String request)
      throws IOException {
    try (var socket = sockets.createSocket(host, port)) {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  /** Handshakes that queue for longer than the timeouts are wasted, and bring ever more. */
  @Test
  void aBurstOfClientsIsLetInAtASteadyRateAndSharesConnectionsToNodes() throws Exception {
    addHeader("From-Port %bp");
    int port = FreePorts.take(1);
    int clients = 900;
    try (var cluster = DevCluster.start(3, "--shards", "1", "--tls");
        var threads = Executors.newFixedThreadPool(50)) {
      var sockets = cluster.file().trust().sslContext().getSocketFactory();
      Callable<String> visit = () -> get(sockets, "127.0.0.1", port, "/health/ready");
      var haproxy = startHaproxy(cluster, port);
      try {
        DevCluster.await("it listens", () -> catchThrowable(visit::call) == null);
        var burst = Stopwatch.createStarted();
        var ports = new HashSet<String>();
        for (var answer : threads.invokeAll(Collections.nCopies(clients, visit))) {
          assertThat(answer.get()).startsWith("HTTP/1.1 200");
          answer.get().lines().filter(line -> line.startsWith("from-port")).forEach(ports::add);
        }

        assertThat(burst.elapsed()).isGreaterThan(Duration.ofSeconds(2));
        assertThat(ports).hasSizeBetween(1, clients / 2);
      } finally {
        haproxy.destroyForcibly().waitFor();
      }
    }
  }

  /** In a longer line each client has given up before its turn, and still spends it. */
  @Test
  void noMoreClientsWaitInTheKernelThanAreLetInWithinASecond() throws Exception {
    assertThat(config).contains("maxsslrate 300");
    maxConnections = 400;
    var address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), FreePorts.take(1));
    try (var cluster = DevCluster.start(3, "--shards", "1", "--tls");
        var clients = Closer.create()) {
      var haproxy = startHaproxy(cluster, address.getPort());
      try {
        DevCluster.await(
            "it listens", () -> catchThrowable(() -> SocketChannel.open(address).close()) == null);
        signal("STOP", haproxy.pid());
        int waiting = 0;
        for (int i = 0; i < maxConnections; i++) {
          var client = clients.register(SocketChannel.open());
          client.configureBlocking(false);
          if (client.connect(address) || client.finishConnect()) waiting++;
        }
        assertThat(waiting).isBetween(1, 300);
      } finally {
        haproxy.destroyForcibly().waitFor();
      }
    }
  }

  @Test
  void aSilentLeaderIsPassedOver() throws Exception {
    var python = Program.install("boto3").resolve("bin/python");
    routed((_, await) -> await.goal(python, "silent"));
  }

  /** Runs routed.py, which ends only once it has seen its goal. */
  private interface Await {
    void goal(Path python, String goal) throws Exception;
  }

  private interface Steps {
    void run(DevCluster cluster, Await await) throws Exception;
  }

  private void routed(Steps steps) throws Exception {
    addHeader("Served-By %s");
    int port = FreePorts.take(1);
    try (var cluster = DevCluster.start(3, "--shards", "3", "--tls");
        var tenant = new Tenant(cluster)) {
      var clients = new StockClients(tenant, dir);
      var script = SCRIPTS.resolve("routed.py");
      var haproxy = startHaproxy(cluster, port);
      try {
        steps.run(
            cluster,
            (python, goal) ->
                clients.run(python, script, "https://127.0.0.1:" + port, authority(cluster), goal));
      } finally {
        haproxy.destroyForcibly().waitFor();
      }
    }
  }

  private JsonNode hang(int workers, Duration atLeast, String leaseSeconds, String... sdkTimeout)
      throws Exception {
    var python = Program.install("boto3").resolve("bin/python");
    int port = FreePorts.take(1);
    try (var cluster = DevCluster.start(3, "--shards", "1", "--tls");
        var tenant = new Tenant(cluster);
        var threads = Executors.newCachedThreadPool()) {
      tenant.createQueue("jobs", "VisibilityTimeout", leaseSeconds);
      var command = new ArrayList<Object>(List.of(python, SCRIPTS.resolve("workers.py")));
      command.addAll(List.of("https://127.0.0.1:" + port, authority(cluster), workers));
      command.addAll(List.of(sdkTimeout));
      var haproxy = startHaproxy(cluster, port);
      try {
        var run = threads.submit(() -> new StockClients(tenant, dir).run(command.toArray()));
        awaitEach(workers, "busy", run);
        long pid = cluster.file().nodes().get(cluster.leader() - 1).pid();
        signal("STOP", pid);
        Files.createFile(dir.resolve("hung"));
        Thread.sleep(atLeast);
        awaitEach(workers, "goes-on", run);
        signal("CONT", pid);
        // What the node had taken before it hung may yet claim a message.
        Thread.sleep(atLeast);
        Files.createFile(dir.resolve("stop"));
        return JsonMapper.shared().readTree(run.get());
      } finally {
        haproxy.destroyForcibly().waitFor();
        threads.shutdownNow();
      }
    }
  }

  private Process startHaproxy(DevCluster cluster, int port) throws Exception {
    // -Dhaproxy=PATH names another release than Debian's.
    var program =
        System.getProperty("haproxy", Program.install("haproxy").resolve("haproxy").toString());
    var tls = cluster.nodeDir(1).resolve("tls");
    var identity =
        Files.readString(tls.resolve("node.pem")) + Files.readString(tls.resolve("node-key.pem"));
    replace("[::]:443", listenHost + ":" + port);
    replace("/etc/haproxy/queues.pem", Files.writeString(dir.resolve("queues.pem"), identity));
    replace("/etc/haproxy/tideq-ca.pem", authority(cluster));
    for (int node : cluster.ids())
      config = config.replace("10.0." + node + ".5:9324", cluster.endpoint(node).getAuthority());
    var file = Files.writeString(dir.resolve("haproxy.cfg"), config).toString();
    assertThat(Program.run(program, "-c", "-dW", "-n", maxConnections, "-f", file).succeeds())
        .doesNotContain("WARNING");
    return new ProcessBuilder(program, "-db", "-n", "" + maxConnections, "-f", file)
        .redirectErrorStream(true)
        .redirectOutput(dir.resolve("haproxy.log").toFile())
        .start();
  }

  private void awaitEach(int workers, String stage, Future<?> run) throws InterruptedException {
    DevCluster.await(
        "each worker's file says " + stage,
        List.of(run),
        () ->
            IntStream.range(0, workers).allMatch(i -> Files.exists(dir.resolve(i + "." + stage))));
  }

  private void keepOneNode() {
    config = config.replaceAll("server node[23]", "# $0");
  }

  private void addHeader(String header) {
    String last = "http-response sc-inc-gpc0(1)";
    replace(last, last + "\n    http-response set-header " + header);
  }

  private void replace(String shipped, Object own) {
    assertThat(config).containsOnlyOnce(shipped);
    config = config.replace(shipped, own.toString());
  }

  private static Path authority(DevCluster cluster) {
    return cluster.nodeDir(1).resolve("tls/ca.pem");
  }

  private static void signal(String name, long pid) throws Exception {
    Program.run("sh", "-c", "kill -" + name + " " + pid).succeeds();
  }
}

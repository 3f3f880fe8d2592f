package com.tidewell.tideq.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.tidewell.tideq.client.Call;
import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.client.Credentials;
import com.tidewell.tideq.simkit.KnownBug;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands reach a node that has no majority, and knows only an earlier admin key. */
class AdminKeyChoiceTest {
  private final List<String> accepted = new CopyOnWriteArrayList<>();
  private volatile String confirmation = ",'silentNodes':[]";

  @Test
  void aRevocationThroughAnEarlierReleaseIsNotCalledConfirmed(@TempDir Path dir)
      throws IOException {
    assertThat(run(dir, "key", "revoke", "LEAKED")).isZero();
    confirmation = "";
    assertThat(run(Files.createDirectory(dir.resolve("mixed")), "key", "revoke", "LEAKED")).isOne();
  }

  @Test
  void aNodeThatCannotEndMadeKeysEndsTheKeyItself(@TempDir Path dir) throws IOException {
    HttpHandler former =
        exchange -> {
          if (!new String(exchange.getRequestBody().readAllBytes(), UTF_8).contains("MadeKeys")) {
            answer(exchange, true);
            return;
          }
          try (exchange) {
            String json =
                "{'__type':'com.amazonaws.sqs#InvalidParameterValue','message':'RevokeKey has no member endMadeKeys.'}";
            exchange.sendResponseHeaders(400, json.length());
            exchange.getResponseBody().write(json.replace('\'', '"').getBytes(UTF_8));
          }
        };

    assertThat(run(former, dir, "key", "revoke", "LEAKED")).isOne();
    assertThat(accepted.getLast()).endsWith("RevokeKey");
  }

  @Test
  void aRotationFailsRatherThanSpareTheEarlierKey(@TempDir Path dir) throws IOException {
    int status = run(dir, "admin-key", "rotate", "--grace-seconds", "0");

    assertThat(accepted)
        .anyMatch(target -> target.endsWith("CreateAdminKey"))
        .noneMatch(target -> target.endsWith("ExpireOtherAdminKeys"));
    assertThat(status).isOne();
  }

  @Test
  void aBackupUsesTheEarlierKey(@TempDir Path dir) throws IOException {
    assertThat(run(dir, "catalog", "backup", dir.resolve("backup").toString())).isZero();
    assertThat(dir.resolve("backup")).content().contains("sealed");
  }

  @Test
  void aRestoreUsesTheEarlierKey(@TempDir Path dir) throws IOException {
    String backup = dir.resolve("backup").toString();
    assertThat(run(dir, "catalog", "backup", backup)).isZero();

    var later = Files.createDirectory(dir.resolve("later"));
    assertThat(run(later, "catalog", "restore", backup, "--yes")).isZero();
    assertThat(accepted.getLast()).endsWith("RestoreCatalog");
  }

  @Test
  void aRotationGetsPastACutOffNodeThatABalancerGaveItsConnection(@TempDir Path dir)
      throws IOException {
    var cutOff = new ConcurrentHashMap<String, InetSocketAddress>();
    HttpHandler balancer =
        exchange -> {
          String target = String.valueOf(exchange.getRequestHeaders().getFirst("X-Amz-Target"));
          if (target.contains("AdminKey")) cutOff.putIfAbsent(target, exchange.getRemoteAddress());
          answer(exchange, !cutOff.containsValue(exchange.getRemoteAddress()));
        };

    assertThat(run(balancer, dir, "admin-key", "rotate")).isZero();
    assertThat(accepted.getLast()).endsWith("ExpireOtherAdminKeys");
  }

  @Test
  @KnownBug("After a rotation, printing the metrics token waits about 40 s for hung nodes")
  void theMetricsTokenDoesNotWaitOutAHungNode(@TempDir Path dir) throws IOException {
    long startNanos = System.nanoTime();

    assertThat(run(_ -> {}, dir, "metrics-token")).isZero();

    assertThat(System.nanoTime() - startNanos).isLessThan(Call.DEFAULT_TIMEOUT.toNanos());
  }

  private int run(Path dir, String... command) throws IOException {
    HttpHandler survivor =
        exchange ->
            answer(
                exchange,
                String.valueOf(exchange.getRequestHeaders().getFirst("Authorization"))
                    .contains("=EARLIER/"));
    return run(survivor, dir, command);
  }

  private int run(HttpHandler handler, Path dir, String... command) throws IOException {
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/", handler);
    node.start();
    try {
      var endpoint = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
      var nodes = List.of(new ClusterFile.Node(1, endpoint, null, null));
      ClusterFile.of(new Credentials("EARLIER", "secret"), nodes)
          .withAdmin(new Credentials("MISSED", "secret"))
          .write(dir.resolve("cluster.json"));
      var words = new ArrayList<>(List.of("--cluster", dir.toString()));
      words.addAll(List.of(command));
      return Tideq.commandLine().execute(words.toArray(String[]::new));
    } finally {
      node.stop(0);
    }
  }

  private void answer(HttpExchange exchange, boolean isKnown) throws IOException {
    try (exchange) {
      var headers = exchange.getRequestHeaders();
      if (isKnown) accepted.add(String.valueOf(headers.getFirst("X-Amz-Target")));
      String json =
          isKnown
              ? "{'accessKey':'NEW','secretKey':'secret','page':'sealed'" + confirmation + "}"
              : "{'__type':'com.amazonaws.sqs#ServiceUnavailable','message':'No majority.'}";
      byte[] body = json.replace('\'', '"').getBytes(UTF_8);
      exchange.sendResponseHeaders(isKnown ? 200 : 503, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}

package com.tidewell.tideq.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The files in deploy/, in a real Prometheus. */
@ExtendWith(SharedCluster.class)
class PrometheusTest {
  private static final Path DEPLOY = DevCluster.ROOT.resolve("deploy");
  private static final Path STORIES =
      DevCluster.ROOT.resolve("modules/acceptance/src/test/alert-stories.yaml");

  private static Path programs;

  @TempDir private Path dir;
  private final String address = "127.0.0.1:" + FreePorts.take(1);

  @BeforeAll
  static void install() throws Exception {
    programs = Program.install("prometheus").resolve("root/usr/bin");
  }

  @Test
  void eachAlertFiresInItsStoryAndNoneInAHealthyCluster() throws Exception {
    Program.run(programs.resolve("promtool"), "test", "rules", STORIES).succeeds();

    var rules = Files.readString(DEPLOY.resolve("alerts.yaml"));
    assertThat(Files.readString(STORIES))
        .contains(MetricsTest.found("(?<=- alert: )\\w+", rules).toArray(String[]::new));
  }

  @Test
  void everyNodeIsDiscoveredAndEveryPanelOfTheDashboardHasData(DevCluster cluster, Tenant tenant)
      throws Exception {
    var empty =
        new ArrayList<>(
            JsonMapper.shared()
                .readTree(DEPLOY.resolve("dashboard.json"))
                .findValuesAsString("expr"));
    assertThat(empty).isNotEmpty();
    empty.add("count(up{job=\"tideq\"} == 1) == 3 and count(up{job=\"tideq-tenants\"} == 1) == 3");
    String url = tenant.createQueue("careless");
    var prometheus = startPrometheus(cluster);

    try (var http = HttpClient.newHttpClient()) {
      DevCluster.await(
          "every query has a result",
          () -> {
            workCarelessly(tenant, url);
            empty.removeIf(query -> !ask(http, query).isEmpty());
            return empty.isEmpty();
          });
    } catch (AssertionError e) {
      throw new AssertionError("no result yet for " + empty, e);
    } finally {
      prometheus.destroyForcibly().waitFor();
    }
  }

  @Test
  void aTenantsPrometheusAnswersTheQueriesOfTheManual(Tenant tenant) throws Exception {
    String manual = Files.readString(DevCluster.ROOT.resolve("docs/apps/watching-queues.md"));
    var empty = new ArrayList<>(MetricsTest.found("(?<=\\| `)(sum|max|min) by [^`]+", manual));
    assertThat(empty).hasSize(4);
    String url = tenant.createQueue("careless");
    Files.writeString(dir.resolve("tideq-token"), TenantMetricsTest.tokenOf(tenant));
    var prometheus =
        startPrometheus(
            MetricsTest.found("(?<=```yaml\n)[^`]+", manual)
                .getFirst()
                .replace("60s", "2s")
                .replace("127.0.0.1:9324", tenant.endpoints().getFirst().getAuthority()));

    try (var http = HttpClient.newHttpClient()) {
      DevCluster.await(
          "every query is above zero",
          () -> {
            workCarelessly(tenant, url);
            empty.removeIf(query -> ask(http, query).at("/0/value/1").asDouble(0) > 0);
            return empty.isEmpty();
          });
    } finally {
      prometheus.destroyForcibly().waitFor();
    }
  }

  /** Lets a lease lapse, has a receipt refused, and leaves a message waiting. */
  private static void workCarelessly(Tenant tenant, String url) {
    tenant.send(url, "finished late");
    var message = tenant.take(url);
    tenant.hide(url, message, 0);
    tenant.receive(url).forEach(again -> tenant.delete(url, again));
    Tenant.assertRefused("ReceiptHandleIsInvalid", () -> tenant.delete(url, message));
    tenant.send(url, "waiting");
  }

  /** With our own configuration, but for its ports and its pace. */
  private Process startPrometheus(DevCluster cluster) throws IOException, InterruptedException {
    String settings =
        Files.readString(DEPLOY.resolve("prometheus.yaml"))
            .replaceAll("_interval: \\d+s", "_interval: 2s");
    for (int node : cluster.ids())
      settings =
          settings.replace("127.0.0.1:" + (9323 + node), cluster.endpoint(node).getAuthority());
    Files.copy(DEPLOY.resolve("alerts.yaml"), dir.resolve("alerts.yaml"));
    Files.writeString(dir.resolve("metrics-token"), cluster.run("metrics-token").succeeds());
    return startPrometheus(settings);
  }

  private Process startPrometheus(String settings) throws IOException {
    Files.writeString(dir.resolve("prometheus.yaml"), settings);
    return new ProcessBuilder(
            List.of(
                programs.resolve("prometheus").toString(),
                "--config.file=" + dir.resolve("prometheus.yaml"),
                "--storage.tsdb.path=" + dir.resolve("data"),
                "--web.listen-address=" + address,
                "--log.level=error"))
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

  /** Gives the query's series, of which there are none while Prometheus starts. */
  private JsonNode ask(HttpClient http, String query) {
    String encoded = URLEncoder.encode(query.replace("$__rate_interval", "1m"), UTF_8);
    var request =
        HttpRequest.newBuilder(URI.create("http://" + address + "/api/v1/query?query=" + encoded));
    String answer =
        http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
            .handle((reply, _) -> reply != null && reply.statusCode() == 200 ? reply.body() : "{}")
            .join();
    return JsonMapper.shared().readTree(answer).at("/data/result");
  }
}

package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows remedies of docs/operations/alerts.md, as an operator with only the cluster file. */
class RunbookTest {
  private static DevCluster cluster;

  @TempDir private Path dir;

  @BeforeAll
  static void start() throws Exception {
    cluster = DevCluster.start(1, "--shards", "2");
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @Test
  void whoeverFillsTheDisksIsNamedThoughOverAHundredQueuesAreDeeperAndOlder() throws Exception {
    String token = cluster.tideq("metrics-token").path("token").asString();
    try (var innocent = new Tenant(cluster);
        var culprit = new Tenant(cluster)) {
      for (int i = 0; i < 101; i++) {
        String url = innocent.createQueue("pings-" + i);
        innocent.send(url, "ping");
        innocent.send(url, "ping");
      }
      // Random, since bodies are stored compressed.
      var scan = new byte[600_000];
      new Random(1).nextBytes(scan);
      culprit.send(culprit.createQueue("scans"), Base64.getEncoder().encodeToString(scan));

      for (var page : Map.of("queues", "queue", "tenants", "tenant").entrySet()) {
        String series =
            "tideq_%s_stored_bytes\\{.*%s\"} [6-8]\\d{5}\\.0"
                .formatted(page.getValue(), culprit.name());
        DevCluster.await(
            "a scrape has " + series,
            () ->
                cluster
                    .get(1, "/metrics/" + page.getKey(), token)
                    .join()
                    .body()
                    .lines()
                    .anyMatch(line -> line.matches(series)));
      }
    }
  }

  @Test
  void theQueuesThatGetNoMessagesAreFound() throws Exception {
    try (var tenant = new Tenant(cluster)) {
      for (int i = 0; i < 110; i++) tenant.createQueue("q" + i);
      tenant.send("q0", "long ago");
      assertThat(cluster.run("tenant", "list", "--by-queues").succeeds().lines().toList().get(1))
          .startsWith(tenant.name())
          .endsWith(" 110");
      String script =
          commandsUnder("### TideqCatalogFillsUp")
              .replace("https://HOST:9324", cluster.endpoint(1).toString())
              .replace("--cacert ca.pem ", "")
              .replace("TENANT", tenant.name())
              .replace(
                  "sleep 1d",
                  "TIDEQ_ACCESS_KEY=%s TIDEQ_SECRET_KEY=%s tideq send q7 job >&2"
                      .formatted(
                          tenant.credentials().accessKey(), tenant.credentials().secretKey()));

      assertThat(shell(script)).hasLineCount(109).contains("\"q0\"").doesNotContain("\"q7\"");
    }
  }

  @Test
  void anOperatorActsOnATenantsQueueWithAKeyThatIsThenGone() throws Exception {
    try (var tenant = new Tenant(cluster)) {
      String failed = tenant.createQueue("failed");
      String jobs = tenant.createQueue("jobs", "RedrivePolicy", tenant.redrivePolicy("failed", 1));
      tenant.deadLetter(jobs, failed, "load 7");
      String script =
          commandsUnder("## Queues").replace("TENANT", tenant.name()).replace("QUEUE", "jobs");

      shell(script);
      assertThat(tenant.attributes(jobs)).containsEntry("MessageRetentionPeriod", "1209600");

      String peek =
          script.replace("--rights manage --prefix jobs", "--rights receive --prefix failed");
      assertThat(shell(peek.replaceFirst("queue set jobs .*", "peek failed"))).contains("load 7");

      shell(
          script
              .replace(" --prefix jobs", "")
              .replaceFirst("queue set jobs .*", "redrive failed --yes"));
      assertThat(tenant.take(jobs).body()).isEqualTo("load 7");
      assertThat(cluster.tideq("key", "list", tenant.name()).path("keys")).hasSize(1);
    }
  }

  private static String commandsUnder(String heading) throws Exception {
    String page = Files.readString(DevCluster.ROOT.resolve("docs/operations/alerts.md"));
    int start = page.indexOf("```sh\n", page.indexOf(heading + "\n")) + "```sh\n".length();
    return page.substring(start, page.indexOf("```", start));
  }

  private String shell(String script) throws Exception {
    var environment =
        Map.of(
            "TIDEQ_CLUSTER",
            cluster.clusterFile().toString(),
            "PATH",
            DevCluster.LAUNCHER.getParent() + ":" + System.getenv("PATH"),
            "no_proxy",
            "*");
    var command = List.of("env", "-C", dir, "bash", "-eo", "pipefail", "-c", script);
    return Program.run(environment, "", command).succeeds();
  }
}

package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class MetricsTest {
  private static final Pattern METRIC = Pattern.compile("\\b(tideq|jvm|process)_\\w+");
  private static final String QUEUE = "slow-invoices";
  private static final String FAILED = "failed-invoices";

  private static DevCluster cluster;
  private static String token;

  /** Gives a queue a slow worker, so that every family has a series. */
  @BeforeAll
  static void causeTrouble(DevCluster shared, Tenant tenant) throws Exception {
    cluster = shared;
    token = cluster.tideq("metrics-token").path("token").asString();
    String url = tenant.createQueue(QUEUE);
    tenant.send(url, "invoice 881");
    var first = tenant.take(url);
    tenant.hide(url, first, 0);
    tenant.hide(url, tenant.take(url), 3_600);
    Tenant.assertRefused("ReceiptHandleIsInvalid", () -> tenant.delete(url, first));
    String failed = tenant.createQueue(FAILED);
    String jobs = tenant.createQueue("jobs", "RedrivePolicy", tenant.redrivePolicy(FAILED, 1));
    tenant.deadLetter(jobs, failed, "invoice 882");
    DevCluster.await(
        "the census has the dead letter",
        () ->
            Pattern.compile("dead_letters.*" + FAILED + ".* 1.0")
                .matcher(scrape("/metrics/queues"))
                .find());
    DevCluster.await(
        "the census has the refusal",
        () ->
            Pattern.compile("refused_receipts_total.*" + QUEUE + ".* 1.0")
                .matcher(scrape("/metrics/queues"))
                .find());
  }

  @Test
  void aQueueInTroubleIsNamedOnlyToTheHolderOfTheToken() {
    assertThat(scrape("/metrics/queues"))
        .containsPattern("tideq_queue_lapsed_leases_total.*" + QUEUE + ".* 1.0")
        .containsPattern("tideq_queue_in_flight_messages.*" + QUEUE + ".* 1.0");
    assertThat(scrape("/metrics/queues?tenant=nobody")).doesNotContain(QUEUE);

    for (String page : List.of("queues", "tenants", "targets"))
      assertThat(get(1, "/metrics/" + page, "wrong").statusCode()).isEqualTo(401);
    assertThat(get(1, "/metrics", "wrong").statusCode()).isEqualTo(200);
    assertThat(scrape("/metrics"))
        .doesNotContain(QUEUE, "tenant=", "queue=")
        .containsPattern(
            "tideq_call_errors_total\\{code=\"ReceiptHandleIsInvalid\",fault=\"client\"} [1-9]")
        .containsPattern("tideq_call_duration_seconds_count\\{action=\"send\"} [1-9]");
  }

  @Test
  void aTenantThatKeepsSendingIsNamedWithItsCallsAndBytes(Tenant tenant) throws Exception {
    String url = tenant.createQueue("pings");
    try (var sender = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          sender.scheduleWithFixedDelay(
              () -> tenant.send(url, "x".repeat(5_000)), 0, 20, TimeUnit.MILLISECONDS);
      // On a slow machine a whole watch may pass without a send.
      boolean named = false;
      for (int tries = 0; tries < 30 && !named; tries++) {
        named =
            cluster
                .tideq("tenant", "top", "--seconds=1", "--limit=1000")
                .path("tenants")
                .valueStream()
                .filter(row -> row.path("name").asString().equals(tenant.name()))
                .anyMatch(row ->
                    row.path("requestBytesPerSecond").asDouble()
                        > 1_000 * row.path("callsPerSecond").asDouble());
      }
      assertThat(named).isTrue();
    }
  }

  @Test
  void everyMetricInTheAlertsTheDashboardAndTheRunbookExists() throws IOException {
    var exported =
        (scrape("/metrics") + scrape("/metrics/queues") + scrape("/metrics/tenants"))
            .lines()
            .filter(line -> !line.startsWith("#"))
            .flatMap(MetricsTest::names)
            .collect(Collectors.toSet());

    for (String file :
        List.of(
            "deploy/alerts.yaml",
            "deploy/dashboard.json",
            "docs/operations/alerts.md",
            "docs/operations/monitoring.md",
            "docs/reference/metrics.md")) {
      // This cluster has no TLS. CertificateExpiryTest looks for those.
      var named =
          names(read(file))
              .filter(name -> !name.endsWith("_") && !name.startsWith("tideq_certificate_"))
              .toList();
      assertThat(named).as(file).isNotEmpty().isSubsetOf(exported);
    }
  }

  @Test
  void everyAlertHasARunbookEntry() throws IOException {
    assertThat(found("(?<=- alert: )\\w+", read("deploy/alerts.yaml")))
        .isNotEmpty()
        .isEqualTo(found("(?<=### )\\w+", read("docs/operations/alerts.md")));
  }

  static List<String> found(String pattern, String text) {
    return Pattern.compile(pattern).matcher(text).results().map(MatchResult::group).toList();
  }

  private static Stream<String> names(String text) {
    return METRIC.matcher(text).results().map(MatchResult::group);
  }

  private static String read(String file) throws IOException {
    return Files.readString(DevCluster.ROOT.resolve(file));
  }

  private static String scrape(String path) {
    return cluster.ids().stream()
        .map(node -> get(node, path, token).body())
        .collect(Collectors.joining());
  }

  private static HttpResponse<String> get(int node, String path, String bearer) {
    return cluster.get(node, path, bearer).join();
  }
}

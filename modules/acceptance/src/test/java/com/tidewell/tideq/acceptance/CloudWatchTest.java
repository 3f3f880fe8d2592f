package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.client.Credentials;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.cloudwatch.CloudWatchClient;
import software.amazon.awssdk.services.cloudwatch.model.CloudWatchException;
import software.amazon.awssdk.services.cloudwatch.model.Datapoint;
import software.amazon.awssdk.services.cloudwatch.model.Dimension;
import software.amazon.awssdk.services.cloudwatch.model.DimensionFilter;
import software.amazon.awssdk.services.cloudwatch.model.GetMetricDataRequest;
import software.amazon.awssdk.services.cloudwatch.model.Metric;
import software.amazon.awssdk.services.cloudwatch.model.MetricDataQuery;
import software.amazon.awssdk.services.cloudwatch.model.MetricDataResult;

/** With the SDK for Java, which speaks CBOR. {@link StockClientsTest} has the other protocols. */
@ExtendWith(SharedCluster.class)
class CloudWatchTest {
  private static final String SENT = "NumberOfMessagesSent";

  /** Unlike a count, it outlasts a change of leader. */
  private static final String VISIBLE = "ApproximateNumberOfMessagesVisible";

  private final Instant start = Instant.now().minusSeconds(600);
  private final DevCluster cluster;
  private final Tenant tenant;
  private final CloudWatchClient metrics;

  CloudWatchTest(DevCluster cluster) {
    this.cluster = cluster;
    tenant = new Tenant(cluster);
    metrics = sdk(tenant.credentials());
  }

  @AfterEach
  void close() {
    metrics.close();
    tenant.close();
  }

  /** A change of leader loses the minute's counts, so the run that is judged must have had none. */
  @Test
  void aQueuesMetricsAgreeWithWhatItsClientsDid() {
    for (int run = 0; ; run++) {
      assertThat(run).as("runs with a change of leader").isLessThan(20);
      var terms = terms();
      assertThat(terms).isNotEmpty();
      var read = workAndRead("jobs" + run, "plain" + run);
      if (!terms().equals(terms)) continue;

      assertThat(read.levels).containsExactly(4.0, 1.0, 1.0);
      assertThat(read.counts).containsExactly(7.0, 3.0, 2.0, 1.0, 0.0, 0.0);
      return;
    }
  }

  private record Read(List<Double> levels, List<Double> counts) {}

  private Read workAndRead(String wide, String plain) {
    String wideUrl = tenant.createQueue(wide, "Width", "2");
    for (int i = 0; i < 6; i++) tenant.send(wideUrl, "job");
    tenant.sqs().sendMessage(r -> r.queueUrl(wideUrl).messageBody("later").delaySeconds(900));
    tenant.delete(wideUrl, tenant.take(wideUrl));
    tenant.take(wideUrl);
    var levels =
        Stream.of("Visible", "NotVisible", "Delayed")
            .map(kind -> latest("ApproximateNumberOfMessages" + kind, wide))
            .toList();

    String plainUrl = tenant.createQueue(plain);
    for (int i = 0; i < 3; i++) tenant.send(plainUrl, "job");
    tenant.delete(plainUrl, tenant.take(plainUrl));
    tenant.take(plainUrl);
    return new Read(
        levels,
        sums(
            metrics,
            request(
                query("w", SENT, wide),
                query("a", SENT, plain),
                query("b", "NumberOfMessagesReceived", plain),
                query("c", "NumberOfMessagesDeleted", plain),
                query("d", "SentMessageSize", plain),
                query("e", SENT, "none"))));
  }

  private List<String> terms() {
    return cluster.admin("Status", Map.of()).path("shards").findValuesAsString("term");
  }

  @Test
  void pagesHoldEveryQueueAndPointOnce() {
    for (int i = 0; i < 75; i++) tenant.send(tenant.createQueue("q" + i), "job");
    var queries =
        IntStream.range(0, 75)
            .mapToObj(i -> query("q" + i, VISIBLE, "q" + i))
            .toArray(MetricDataQuery[]::new);

    var listed = metrics.listMetricsPaginator().stream().toList();
    var read =
        metrics.getMetricDataPaginator(request(queries).copy(r -> r.maxDatapoints(7))).stream()
            .toList();

    assertThat(listed)
        .hasSize(2)
        .flatMap(page -> page.metrics())
        .hasSize(75 * 7)
        .doesNotHaveDuplicates();
    assertThat(read).hasSizeGreaterThan(10);
    var results = read.stream().flatMap(page -> page.metricDataResults().stream()).toList();
    assertThat(results)
        .flatMap(result -> result.timestamps().stream().map(time -> result.id() + time).toList())
        .doesNotHaveDuplicates();
    assertThat(results.stream().filter(result -> peak(result) == 1).map(MetricDataResult::id))
        .hasSameElementsAs(Stream.of(queries).map(MetricDataQuery::id).toList());
  }

  @Test
  void nobodySeesAnotherTenantsQueueOrOneBeyondItsPrefix() {
    tenant.send(tenant.createQueue("pings-eu"), "ping");
    tenant.send(tenant.createQueue("invoices"), "invoice");
    var made =
        cluster.admin(
            "CreateKey",
            Map.of("tenant", tenant.name(), "rights", List.of("watch"), "prefix", "pings-"));
    var both =
        request(
            query("a", VISIBLE, "pings-eu"),
            query("b", VISIBLE, "invoices").copy(q -> q.accountId(tenant.accountId())));

    try (var stranger = new Tenant(cluster);
        var strangers = sdk(stranger.credentials());
        var limited =
            sdk(
                new Credentials(
                    made.get("accessKey").asString(), made.get("secretKey").asString()))) {
      assertThat(peaks(metrics, both)).containsExactly(1.0, 1.0);
      assertThat(peaks(limited, both)).containsExactly(1.0, 0.0);
      assertThat(peaks(strangers, both)).containsExactly(0.0, 0.0);
      assertThat(limited.listMetrics(r -> r.metricName(SENT)).metrics())
          .containsExactly(metric(SENT, "pings-eu"));
      assertThat(
              limited
                  .listMetrics(r ->
                      r.dimensions(
                          DimensionFilter.builder().name("QueueName").value("invoices").build()))
                  .metrics())
          .isEmpty();
      assertThat(strangers.listMetrics().metrics()).isEmpty();
    }
  }

  @Test
  void badInputGetsCloudWatchsErrors() {
    var query = query("a", SENT, "jobs");

    assertRefused(
        "InvalidParameterValue",
        "Metric math",
        () -> metrics.getMetricData(request(query.copy(q -> q.expression("b*2")))));
    assertRefused(
        "InvalidParameterValue", "the same", () -> metrics.getMetricData(request(query, query)));
    assertRefused(
        "InvalidParameterValue",
        "before EndTime",
        () -> metrics.getMetricData(request(query).copy(r -> r.endTime(start))));
    assertRefused("MissingParameter", "MetricDataQueries", () -> metrics.getMetricData(request()));
    assertRefused(
        "InvalidNextToken",
        "token",
        () -> metrics.getMetricData(request(query).copy(r -> r.nextToken("1-"))));
    assertRefused(
        "InvalidParameterCombination",
        "1440",
        () ->
            metrics.getMetricStatistics(r ->
                r.namespace("AWS/SQS")
                    .metricName(SENT)
                    .startTime(Instant.EPOCH)
                    .endTime(start)
                    .period(60)
                    .statisticsWithStrings("Sum")));
    assertRefused("InvalidAction", "DescribeAlarms", metrics::describeAlarms);
    try (var wrong = sdk(new Credentials(tenant.credentials().accessKey(), "wrong"))) {
      assertRefused("SignatureDoesNotMatch", "signature", wrong::listMetrics);
    }
  }

  private static void assertRefused(String code, String words, ThrowingCallable call) {
    assertThatThrownBy(call)
        .hasMessageContaining(words)
        .isInstanceOfSatisfying(
            CloudWatchException.class,
            e -> assertThat(e.awsErrorDetails().errorCode()).isEqualTo(code));
  }

  /** NaN if there is no reading. */
  private double latest(String name, String queue) {
    return metrics
        .getMetricStatistics(r ->
            r.namespace("AWS/SQS")
                .metricName(name)
                .dimensions(metric(name, queue).dimensions())
                .startTime(start)
                .endTime(start.plusSeconds(3_600))
                .period(60)
                .statisticsWithStrings("Maximum"))
        .datapoints()
        .stream()
        .mapToDouble(Datapoint::maximum)
        .reduce(Double.NaN, (_, later) -> later);
  }

  private static List<Double> sums(CloudWatchClient client, GetMetricDataRequest request) {
    return client.getMetricData(request).metricDataResults().stream()
        .map(CloudWatchTest::sum)
        .toList();
  }

  private static List<Double> peaks(CloudWatchClient client, GetMetricDataRequest request) {
    return client.getMetricData(request).metricDataResults().stream()
        .map(CloudWatchTest::peak)
        .toList();
  }

  private static double peak(MetricDataResult result) {
    return result.values().stream().mapToDouble(value -> value).max().orElse(0);
  }

  private static double sum(MetricDataResult result) {
    return result.values().stream().mapToDouble(value -> value).sum();
  }

  private GetMetricDataRequest request(MetricDataQuery... queries) {
    return GetMetricDataRequest.builder()
        .metricDataQueries(queries)
        .startTime(start)
        .endTime(start.plusSeconds(3_600))
        .build();
  }

  private static MetricDataQuery query(String id, String name, String queue) {
    return MetricDataQuery.builder()
        .id(id)
        .metricStat(s -> s.metric(metric(name, queue)).period(60).stat("Sum"))
        .build();
  }

  private static Metric metric(String name, String queue) {
    return Metric.builder()
        .namespace("AWS/SQS")
        .metricName(name)
        .dimensions(Dimension.builder().name("QueueName").value(queue).build())
        .build();
  }

  private CloudWatchClient sdk(Credentials key) {
    return CloudWatchClient.builder()
        .endpointOverride(cluster.endpoint(2))
        .region(Region.US_EAST_1)
        .credentialsProvider(() -> AwsBasicCredentials.create(key.accessKey(), key.secretKey()))
        .build();
  }
}

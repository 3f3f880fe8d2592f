package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The load generator's feature options, against the real rules of each feature. */
@ExtendWith(SharedCluster.class)
@Timeout(180)
class BenchFeaturesTest {
  private final DevCluster cluster;
  private final String name = "b" + UUID.randomUUID().toString().substring(0, 8);
  @TempDir private Path keysDir;

  BenchFeaturesTest(DevCluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void fifoMessagesOfFewGroupsAllComeThrough() throws Exception {
    var counts = bench("--fifo", "2").path("counts");

    assertThat(counts.path("expiredDeliveries").asLong()).isZero();
  }

  @Test
  void noDelayedMessageIsReceivedEarly() throws Exception {
    var report = bench("--delay", "1");

    assertThat(report.at("/sendToReceiveMillis/p50").asDouble()).isGreaterThanOrEqualTo(1_000);
  }

  @Test
  void everyMessageThatFailsIsReceivedAgainAsADeadLetter() throws Exception {
    var counts = bench("--dead-letter", "100").path("counts");

    assertThat(counts.path("receives").asLong() - counts.path("emptyReceives").asLong())
        .isEqualTo(2 * counts.path("messages").asLong());
  }

  @Test
  void bodiesSurviveFormsAndXml() throws Exception {
    var report = bench("--query");

    assertThat(report.at("/checks/changed").asLong(-1)).isZero();
  }

  @Test
  void bodiesOfManySizesSurviveSharedSockets() throws Exception {
    var report = bench("--http2", "2", "--size-spread", "1");

    assertThat(report.at("/checks/changed").asLong(-1)).isZero();
  }

  @Test
  void keysThatTheClusterNoLongerKnowsAreReplaced() throws Exception {
    bench();
    try (var files = Files.list(keysDir)) {
      var keys = JsonMapper.shared().readTree(files.findFirst().orElseThrow());
      cluster.admin("RevokeKey", Map.of("accessKey", keys.at("/0/accessKey").asString()));
    }

    bench();
  }

  @Test
  void aCountFindsWhatAFillSentAndLeavesItThere() throws Exception {
    var own = List.of("--keys-dir=" + keysDir, "--name=" + name);
    Function<String, Object[]> line =
        options -> Stream.concat(Stream.of(options.split(" ")), own.stream()).toArray();
    assertThat(cluster.run(line.apply("bench --mode count")).fails()).contains("nothing to count");
    cluster.run(line.apply("bench --mode fill --queues 4 --tenants 2 --messages 50")).succeeds();

    String counts = cluster.run(line.apply("bench --mode count")).succeeds();

    assertThat(counts.lines()).hasSize(4).isSorted();
    assertThat(counts.lines().mapToInt(each -> Integer.parseInt(each.split(" ", 2)[1])).sum())
        .isEqualTo(50);
    assertThat(cluster.run(line.apply("bench --mode count")).succeeds()).isEqualTo(counts);
  }

  /** The command exits with an error if a message is lost, changed, doubled or left over. */
  @CanIgnoreReturnValue
  private JsonNode bench(String... feature) throws Exception {
    var arguments =
        new ArrayList<>(
            List.of(
                "bench --queues 4 --tenants 2 --threads 2 --rate 100 --warmup 0 --duration 3s"
                    .split(" ")));
    arguments.add("--keys-dir=" + keysDir);
    arguments.add("--name=" + name);
    arguments.addAll(List.of(feature));
    var report = cluster.tideq(arguments.toArray(String[]::new));
    assertThat(report.at("/counts/messages").asLong()).isPositive();
    return report;
  }
}

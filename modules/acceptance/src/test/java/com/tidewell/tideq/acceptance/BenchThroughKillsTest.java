package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** The load generator checks every message, while the leader and then all nodes get SIGKILL. */
@Timeout(600)
class BenchThroughKillsTest {
  private static final int MESSAGES_A_STEP = 500;

  @TempDir private Path dir;

  @Test
  void nothingIsLostDuplicatedOrChanged() throws Exception {
    var timeline = Files.createFile(dir.resolve("timeline"));
    var stop = dir.resolve("stop");
    try (var cluster = DevCluster.start(3);
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var bench =
          threads.submit(() ->
              cluster.tideq(
                  "bench",
                  "--queues=20",
                  "--threads=2",
                  "--rate=300",
                  "--warmup=0",
                  "--duration=10m",
                  "--keys-dir=" + dir,
                  "--timeline=" + timeline,
                  "--stop-file=" + stop));
      try {
        awaitTraffic(bench, timeline);
        int leader = cluster.leader();
        cluster.kill(leader);
        awaitTraffic(bench, timeline);
        cluster.restart(leader);
        cluster.awaitReady(leader);
        awaitTraffic(bench, timeline);
        cluster.ids().forEach(cluster::kill);
        for (int node : cluster.ids()) cluster.restart(node);
        awaitTraffic(bench, timeline);
      } finally {
        Files.createFile(stop);
      }

      // The command has failed if any of its checks did.
      assertThat(bench.get().at("/counts/messages").asLong())
          .isGreaterThanOrEqualTo(4 * MESSAGES_A_STEP);
    }
  }

  private static void awaitTraffic(Future<?> bench, Path timeline) throws InterruptedException {
    long goal = messagesIn(timeline) + MESSAGES_A_STEP;
    DevCluster.await(
        "more messages are deleted", List.of(bench), () -> messagesIn(timeline) >= goal);
  }

  /** The last line may be half written. */
  private static long messagesIn(Path timeline) {
    String text = contentOf(timeline.toFile());
    return text.substring(0, text.lastIndexOf('\n') + 1)
        .lines()
        .mapToLong(line -> JsonMapper.shared().readTree(line).path("messages").asLong())
        .sum();
  }
}

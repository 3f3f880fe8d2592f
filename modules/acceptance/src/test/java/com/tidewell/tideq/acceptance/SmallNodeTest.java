package com.tidewell.tideq.acceptance;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.util.Base64;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class SmallNodeTest {
  private static final int SHARDS = 64;

  /** If a shard kept two copies of its last message, they would not fit the heap of 88 MB. */
  @Test
  void largestMessagesPassThroughEveryShardAndLeaveNothingBehind() throws Exception {
    var noise = new byte[750_000];
    new SplittableRandom(1).nextBytes(noise);
    String body = Base64.getEncoder().encodeToString(noise);
    try (var cluster = DevCluster.start(1, "--shards", Integer.toString(SHARDS));
        var sqs = cluster.sdk(1).build()) {
      shrink(cluster);

      for (int i = 0; i < SHARDS * 3 / 2; i++) {
        String name = "q" + i;
        String url = sqs.createQueue(queue -> queue.queueName(name)).queueUrl();
        sqs.sendMessage(send -> send.queueUrl(url).messageBody(body));
        assertThat(sqs.receiveMessage(receive -> receive.queueUrl(url)).messages()).hasSize(1);
      }
    }
  }

  @Test
  void theLimitsOnAndOffTheHeapFitInTheNodesMemory() throws Exception {
    try (var cluster = DevCluster.start(1, "--shards", "1")) {
      shrink(cluster);
      String command = cluster.process(1).info().commandLine().orElseThrow();

      var limits =
          Pattern.compile("(?:-Xmx|MaxDirectMemorySize=)(\\d+)m").matcher(command).results();
      assertThat(limits.mapToInt(limit -> Integer.parseInt(limit.group(1))).sum())
          .isBetween(1, 256);
    }
  }

  static void shrink(DevCluster cluster) throws Exception {
    cluster.stop(1);
    Files.writeString(cluster.nodeDir(1).resolve("node.yaml"), "\nmemoryMb: 256\n", APPEND);
    // It has stored next to nothing, so it needs no higher ceiling.
    Files.writeString(cluster.nodeDir(1).resolve("heap-mb"), "0\n");
    cluster.restart(1);
    cluster.awaitReady(1);
  }
}

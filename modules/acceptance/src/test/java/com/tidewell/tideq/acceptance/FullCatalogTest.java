package com.tidewell.tideq.acceptance;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class FullCatalogTest {
  private static final String LETTER = Character.toString(0x20000);
  private static final Map<String, String> LARGEST_TAGS =
      IntStream.range(10, 60)
          .boxed()
          .collect(toMap(i -> i + LETTER.repeat(126), _ -> LETTER.repeat(256)));

  /** Their tags take 38 MB. The smallest node has a heap of 88 MB, and a budget of 24 MB. */
  private static final int QUEUES = 500;

  @Test
  void smallNodeStartsOnTagsBeyondItsBudgetAndThenRefusesOnlyTheirTenant() throws Exception {
    try (var cluster = DevCluster.start(1, "--shards", "2");
        var greedy = cluster.sdk(1).build()) {
      IntStream.range(0, QUEUES)
          .parallel()
          .forEach(i -> greedy.createQueue(queue -> queue.queueName("q" + i).tags(LARGEST_TAGS)));

      restartWithLeastMemory(cluster);

      var urls = greedy.listQueues().queueUrls();
      assertThat(urls).hasSize(QUEUES);
      assertThat(greedy.listQueueTags(queue -> queue.queueUrl(urls.getLast())).tags())
          .isEqualTo(LARGEST_TAGS);
      greedy.sendMessage(send -> send.queueUrl(urls.getLast()).messageBody("job"));
      urls.subList(0, 225).parallelStream()
          .forEach(url -> greedy.deleteQueue(queue -> queue.queueUrl(url)));
      Tenant.assertRefused("OverLimit", () -> greedy.createQueue(queue -> queue.queueName("more")));
      var status = cluster.run("status", "--check");
      assertThat(status.status()).isOne();
      assertThat(status.output()).contains("Memory for the catalog is nearly spent: node 1.");
      try (var neighbour = new Tenant(cluster)) {
        assertThat(neighbour.sqs().createQueue(queue -> queue.queueName("jobs")).queueUrl())
            .endsWith("/jobs");
      }
    }
  }

  /** The first start has a log to replay that suits the old size. The second has the new heap. */
  private static void restartWithLeastMemory(DevCluster cluster)
      throws IOException, InterruptedException {
    cluster.kill(1);
    Files.writeString(cluster.nodeDir(1).resolve("node.yaml"), "\nmemoryMb: 256\n", APPEND);
    cluster.restart(1);
    cluster.awaitReady(1);
    var ceiling = cluster.nodeDir(1).resolve("heap-mb");
    assertThat(ceiling).hasContent("2048");

    cluster.stop(1);
    cluster.restart(1);
    cluster.awaitReady(1);
    assertThat(ceiling).hasContent("88");
  }
}

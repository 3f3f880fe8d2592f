package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.model.QueueAttributeName;

/**
 * Release 0.2 accepted the loss of its only shard, and was killed while it copied the queue {@code
 * big}. Some other queues were copied, and some not begun. Every body begins with its number.
 *
 * <p>In {@code big} and the small queues, every third message had been deleted and the others were
 * in flight. A task was moving 300 messages from {@code dead} to {@code moved}.
 */
@Timeout(300)
class FormerSalvageTest {
  @Test
  void salvageThatAnEarlierReleaseLeftHalfDoneIsFinished() throws Exception {
    var archive = DevCluster.ROOT.resolve("modules/acceptance/src/test/salvages/half-done.tar.gz");
    try (var cluster = ClusterArchive.start(archive);
        var sqs = cluster.sdk(2).build()) {
      var deadline = Instant.now().plus(Duration.ofMinutes(2));
      while (cluster.tideq("status").at("/shards/0/closedQueues").asInt(-1) != 0)
        assertThat(Instant.now()).as("every queue opens").isBefore(deadline);

      assertThat(drain(sqs, "a-first")).isEqualTo(numbers(10));
      assertThat(drain(sqs, "big")).isEqualTo(undeleted(900));
      for (int i = 0; i < 20; i++) assertThat(drain(sqs, "small-" + i)).isEqualTo(undeleted(10));
      var moved = drain(sqs, "dead");
      moved.addAll(drain(sqs, "moved"));
      assertThat(moved).containsExactlyInAnyOrderElementsOf(numbers(300));
      var later =
          sqs.getQueueAttributes(r -> r.queueUrl("later").attributeNames(QueueAttributeName.ALL));
      assertThat(later.attributesAsStrings())
          .containsEntry("ApproximateNumberOfMessagesDelayed", "10");
    }
  }

  private static List<Integer> numbers(int count) {
    return IntStream.range(0, count).boxed().toList();
  }

  private static List<Integer> undeleted(int count) {
    return numbers(count).stream().filter(number -> number % 3 != 0).toList();
  }

  private static List<Integer> drain(SqsClient sqs, String queue) {
    var numbers = new ArrayList<Integer>();
    while (numbers.addAll(
        sqs
            .receiveMessage(r -> r.queueUrl(queue).maxNumberOfMessages(10).visibilityTimeout(600))
            .messages()
            .stream()
            .map(message -> Integer.parseInt(message.body().split(" ", 2)[0]))
            .toList())) {}
    return numbers;
  }
}

package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.BlockingClient;
import com.tidewell.tideq.client.Credentials;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.model.QueueAttributeName;

/** Whole clusters, as earlier releases left them after an accepted loss. */
@Timeout(300)
class FormerSalvageTest {
  private static final Path ARCHIVES =
      DevCluster.ROOT.resolve("modules/acceptance/src/test/salvages");

  /**
   * Release 0.2 accepted the loss of its only shard, and was killed while it copied the queue
   * {@code big}. Some other queues were copied, and some not begun. Every body begins with its
   * number.
   *
   * <p>In {@code big} and the small queues, every third message had been deleted and the others
   * were in flight. A task was moving 300 messages from {@code dead} to {@code moved}.
   */
  @Test
  void salvageThatAnEarlierReleaseLeftHalfDoneIsFinished() throws Exception {
    try (var cluster = ClusterArchive.start(ARCHIVES.resolve("half-done.tar.gz"));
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

  /**
   * Release 0.1 finished its salvage, and noted neither delays, arrivals nor heirs. {@code later}
   * has ten messages with a delay of 900 s, and {@code dead} ten dead letters from {@code orders}.
   */
  @Test
  void queuesThatTheFirstReleaseSalvagedKeepTheirDelaysAndDeadLetters() throws Exception {
    try (var cluster = ClusterArchive.start(ARCHIVES.resolve("finished-by-0.1.0.tar.gz"));
        var sqs = cluster.sdk(2).build();
        var plain = new BlockingClient(cluster.file())) {
      var key = new Credentials(cluster.file().accessKey(), cluster.file().secretKey());

      var early = sqs.receiveMessage(r -> r.queueUrl("later").maxNumberOfMessages(10)).messages();
      assertThat(early).isEmpty();
      assertThat(attribute(sqs, "later", "ApproximateNumberOfMessagesDelayed")).isEqualTo("10");

      var listed = plain.call(key, Actions.sqs("ListMessages"), Map.of("QueueUrl", "dead"));
      assertThat(listed.path("Messages")).hasSize(10);
      for (var letter : listed.path("Messages")) {
        var request = Map.of("QueueUrl", "dead", "MessageId", letter.path("MessageId").asString());
        var found = plain.call(key, Actions.sqs("GetMessage"), request);
        assertThat(found.at("/Message/Body").asString("")).startsWith("order ");
      }

      var arn = attribute(sqs, "dead", "QueueArn");
      sqs.startMessageMoveTask(r -> r.sourceArn(arn));
      Supplier<String> status =
          () -> sqs.listMessageMoveTasks(r -> r.sourceArn(arn)).results().getFirst().status();
      DevCluster.await("the task ends", () -> !status.get().equals("RUNNING"));
      assertThat(status.get()).isEqualTo("COMPLETED");
      assertThat(attribute(sqs, "orders", "ApproximateNumberOfMessages")).isEqualTo("10");
    }
  }

  private static String attribute(SqsClient sqs, String queue, String name) {
    return sqs.getQueueAttributes(r -> r.queueUrl(queue).attributeNamesWithStrings(name))
        .attributesAsStrings()
        .get(name);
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

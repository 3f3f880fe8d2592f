package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Allowance;
import com.tidewell.tideq.api.Call;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MoveTasksTest {
  private final TestNode node = new TestNode();
  private final String arn = createQueues("jobs");

  @Test
  void aRetriedMoveTaskThatMeetsAnotherIsNotRefusedForGood() {
    var answers = Stream.of(1, 2).map(attempt -> start("id-1", attempt)).toList();

    assertThat(answers).allMatch(answer -> answer.body().contains("active move task"));
    assertThat(answers).extracting(answer -> answer.status()).containsExactly(400, 503);
  }

  @Test
  void aFirstAttemptWhoseRetryWentToADeletedQueueStartsNothingOnTheNext() {
    var _ = start("id-1", 2);
    node.catalog.formerReceives =
        node.shards.callsOf(Call.FindClaim.class).stream()
            .map(noted ->
                new Call.Receive(
                    1, 0, 0, noted.attempt(), true, Allowance.ANY, false, noted.stamp()))
            .toList();
    node.call("DeleteQueue", "{'QueueUrl':'dead'}");
    var _ = createQueues("more");

    assertThat(start("id-1", 1).status()).isEqualTo(503);
    assertThat(node.shards.callsOf(Call.StartRedrive.class)).hasSize(1);

    var _ = start("id-2", 1);
    assertThat(node.shards.callsOf(Call.StartRedrive.class)).hasSize(2);
  }

  @Test
  void aRetryIsNotedThoughAnotherRequestComesWhileItWaits() {
    node.catalog.formerAnswer = new CompletableFuture<>();
    var socket = node.connect().write(startRequest("id-1", 2));
    node.call("SendMessage", "{'QueueUrl':'jobs','MessageBody':'job'}");

    node.catalog.formerAnswer.complete(true);

    assertThat(socket.read()).isNotNull();
    assertThat(node.shards.callsOf(Call.FindClaim.class)).hasSize(1);
  }

  @Test
  void aSourceCountsBeforeItsRuleHasLearntOfItsTargetsNewSubject() {
    node.call("DeleteQueue", "{'QueueUrl':'dead'}");
    node.call("CreateQueue", "{'QueueName':'dead'}");

    assertThat(node.call("ListDeadLetterSourceQueues", "{'QueueUrl':'dead'}").body())
        .contains("/jobs");
    var _ = start("id-1", 1);
    assertThat(node.shards.callsOf(Call.StartRedrive.class)).hasSize(1);
  }

  private String createQueues(String source) {
    node.call("CreateQueue", "{'QueueName':'dead'}");
    String dead =
        node.call("GetQueueAttributes", "{'QueueUrl':'dead','AttributeNames':['QueueArn']}")
            .text("/Attributes/QueueArn");
    String policy = "{\\'deadLetterTargetArn\\':\\'" + dead + "\\',\\'maxReceiveCount\\':1}";
    node.call(
        "CreateQueue",
        "{'QueueName':'" + source + "','Attributes':{'RedrivePolicy':'" + policy + "'}}");
    return dead;
  }

  private Answer start(String id, int attempt) {
    return node.exchange(startRequest(id, attempt));
  }

  private String startRequest(String id, int attempt) {
    return node.request(
        "StartMessageMoveTask",
        "{'SourceArn':'" + arn + "'}",
        "User-Agent",
        "Botocore/1.43",
        "amz-sdk-invocation-id",
        id,
        "amz-sdk-request",
        "attempt=" + attempt);
  }
}

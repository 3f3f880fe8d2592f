package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MoveTasksTest {
  private final TestNode node = new TestNode();

  @Test
  void aRetriedMoveTaskThatMeetsAnotherIsNotRefusedForGood() {
    node.call("CreateQueue", "{'QueueName':'dead'}");
    String arn =
        node.call("GetQueueAttributes", "{'QueueUrl':'dead','AttributeNames':['QueueArn']}")
            .text("/Attributes/QueueArn");
    String policy = "{\\'deadLetterTargetArn\\':\\'" + arn + "\\',\\'maxReceiveCount\\':1}";
    node.call(
        "CreateQueue", "{'QueueName':'jobs','Attributes':{'RedrivePolicy':'" + policy + "'}}");

    var answers =
        Stream.of(1, 2)
            .map(attempt ->
                node.call(
                    "StartMessageMoveTask",
                    "{'SourceArn':'" + arn + "'}",
                    "User-Agent",
                    "Botocore/1.43",
                    "amz-sdk-invocation-id",
                    "id-1",
                    "amz-sdk-request",
                    "attempt=" + attempt))
            .toList();

    assertThat(answers).allMatch(answer -> answer.body().contains("active move task"));
    assertThat(answers).extracting(answer -> answer.status()).containsExactly(400, 503);
  }
}

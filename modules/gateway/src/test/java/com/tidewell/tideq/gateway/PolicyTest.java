package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PolicyTest {
  private final TestNode node = new TestNode();

  @BeforeEach
  void createQueue() {
    node.call("CreateQueue", "{'QueueName':'jobs'}");
  }

  @Test
  void aLabelThatIsNotTextIsRefused() {
    String policy =
        "{'Statement':{'Sid':%s,'Effect':'Allow','Principal':{'AWS':'111111111111'},'Action':'sqs:SendMessage'}}"
            .formatted("[".repeat(498) + "]".repeat(498))
            .replace("'", "\\'");

    var answer =
        node.call(
            "SetQueueAttributes", "{'QueueUrl':'jobs','Attributes':{'Policy':'" + policy + "'}}");

    assertThat(answer.status()).isEqualTo(400);
    assertThat(answer.body()).contains("Sid must be a string");
  }

  @Test
  void aFirstPermissionMakesAPolicyOfTheVersionThatSqsWrites() {
    node.call(
        "AddPermission",
        "{'QueueUrl':'jobs','Label':'partner','AWSAccountIds':['222222222222'],'Actions':['SendMessage']}");

    assertThat(
            node.call("GetQueueAttributes", "{'QueueUrl':'jobs','AttributeNames':['Policy']}")
                .text("/Attributes/Policy"))
        .contains("2008-10-17");
  }
}

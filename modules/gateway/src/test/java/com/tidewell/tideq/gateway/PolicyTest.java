package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({
    "sqs:SendMessage*, true, false",
    "SQS:*message, true, true",
    "sqs:Re?eive*, false, true",
    "sqs:*e*e*e*e*e, false, true",
    "sqs:Get*, false, false"
  })
  void anActionMayHaveWildcards(String action, boolean sends, boolean receives) {
    assertThat(grant(node, action).status()).isEqualTo(200);

    assertThat(strangerMay("SendMessage", ",'MessageBody':'x'")).isEqualTo(sends);
    assertThat(strangerMay("ReceiveMessage", "")).isEqualTo(receives);
  }

  @Test
  void aWildcardGrantsNothingThatOnlyAnOwnerMayDo() {
    assertThat(grant(node, "sqs:Set*").body()).contains("cannot be granted");
    assertThat(grant(node, "sqs:SendMessage?*").body()).contains("cannot be granted");
    assertThat(grant(node, "sqs:Delete*").status()).isEqualTo(200);

    assertThat(strangerMay("DeleteQueue", "")).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "cn-north-1, aws-cn",
    "us-gov-west-1, aws-us-gov",
    "us-isob-east-1, aws-iso-b",
    "us-east-1, aws"
  })
  void arnsAreInThePartitionOfTheCallersRegion(String region, String partition) {
    String target = "arn:aws:sqs:eu-west-1:111122223333:jobs";
    String source = redriving("{'deadLetterTargetArn':'" + target + "','maxReceiveCount':3}");
    node.call("CreateQueue", source);
    node.region = region;
    node.call(
        "AddPermission",
        "{'QueueUrl':'source','Label':'partner','AWSAccountIds':['222222222222'],'Actions':['*']}");

    var all = node.call("GetQueueAttributes", "{'QueueUrl':'source','AttributeNames':['All']}");

    String prefix = "arn:" + partition + ":sqs:" + region + ":111122223333:";
    assertThat(all.text("/Attributes/QueueArn")).isEqualTo(prefix + "source");
    assertThat(all.text("/Attributes/RedrivePolicy")).contains(prefix + "jobs");
    assertThat(all.text("/Attributes/Policy"))
        .contains(prefix + "source", "arn:" + partition + ":iam::222222222222:root");
    assertThat(node.call("CreateQueue", source.replace(target, prefix + "jobs")).status())
        .isEqualTo(200);
  }

  /** AWS's model names a default, but the service refuses it too. */
  @Test
  void aRedrivePolicyNeedsItsCount() {
    String policy = "{'deadLetterTargetArn':'arn:aws:sqs:eu-west-1:111122223333:jobs'}";

    assertThat(node.call("CreateQueue", redriving(policy)).code())
        .isEqualTo("InvalidParameterValue");
  }

  private static String redriving(String policy) {
    return "{'QueueName':'source','Attributes':{'RedrivePolicy':'%s'}}"
        .formatted(policy.replace("'", "\\'"));
  }

  private static Answer grant(TestNode at, String action) {
    String policy =
        "{'Statement':{'Effect':'Allow','Principal':{'AWS':'444455556666'},'Action':'%s'}}"
            .formatted(action)
            .replace("'", "\\'");
    return at.call(
        "SetQueueAttributes", "{'QueueUrl':'jobs','Attributes':{'Policy':'" + policy + "'}}");
  }

  private boolean strangerMay(String action, String more) {
    String json = "{'QueueUrl':'/111122223333/jobs'" + more + "}";
    return node.exchange(node.request(FakeCatalog.STRANGER, "AmazonSQS." + action, json)).status()
        == 200;
  }
}

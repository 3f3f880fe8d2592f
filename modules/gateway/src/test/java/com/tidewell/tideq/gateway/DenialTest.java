package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DenialTest {
  private static final String SEND = "{'QueueUrl':'/111122223333/jobs','MessageBody':'x'}";
  private static final String ONLY_TLS =
      "{'Effect':'Deny','Principal':{'AWS':'*'},'Action':'sqs:*','Condition':{'Bool':{'aws:SecureTransport':'false'}}}";

  private TestNode node = new TestNode();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "SendMessage | 'MessageBody':'x'",
        "SendMessageBatch | 'Entries':[{'Id':'a','MessageBody':'x'}]",
        "ReceiveMessage | 'WaitTimeSeconds':0",
        "ListMessages | 'MaxResults':1",
        "GetQueueUrl | 'QueueName':'jobs'",
        "GetQueueAttributes | 'AttributeNames':['All']",
        "SetQueueAttributes | 'Attributes':{'DelaySeconds':'1','Policy':''}",
        "TagQueue | 'Tags':{'a':'b'}",
        "UntagQueue | 'TagKeys':['a']",
        "ListQueueTags | 'x':1",
        "AddPermission | 'Label':'a','AWSAccountIds':['222222222222'],'Actions':['*']",
        "ListMessageMoveTasks | 'SourceArn':'arn:aws:sqs:r:111122223333:jobs'",
        "StartMessageMoveTask | 'SourceArn':'arn:aws:sqs:r:111122223333:jobs'",
        "PurgeQueue | 'x':1",
        "DeleteQueue | 'x':1"
      })
  void aDenialBindsTheOwner(String action, String members) {
    create(ONLY_TLS);

    assertThat(node.call(action, "{'QueueUrl':'jobs'," + members + "}").code())
        .isEqualTo("AccessDenied");
  }

  @Test
  void theOwnerCanAlwaysReadAndRemoveThePolicy() {
    create("{'Effect':'Deny','Principal':'*','Action':'*'}");

    assertThat(
            node.call("GetQueueAttributes", "{'QueueUrl':'jobs','AttributeNames':['Policy']}")
                .text("/Attributes/Policy"))
        .contains("Deny");
    node.call("SetQueueAttributes", "{'QueueUrl':'jobs','Attributes':{'Policy':''}}");

    assertThat(node.call("SendMessage", SEND).status()).isEqualTo(200);
  }

  @Test
  void aDenialBeatsAGrant() {
    create(
        "{'Effect':'Allow','Principal':{'AWS':'444455556666'},'Action':'*'},"
            + "{'Effect':'Deny','Principal':{'AWS':'444455556666'},'Action':'sqs:Send*'}");

    assertThat(byStranger("SendMessage").code()).isEqualTo("AccessDenied");
    assertThat(byStranger("ReceiveMessage").status()).isEqualTo(200);
    assertThat(node.call("SendMessage", SEND).status()).isEqualTo(200);
  }

  @Test
  void aDenialForAllShowsAStrangerNothing() {
    create(ONLY_TLS);

    assertThat(byStranger("SendMessage").code()).contains("NonExistentQueue");
  }

  @Test
  void behindAProxyEachCallIsJudgedByItsOwnTransport() {
    node = new TestNode(new GatewaySettings(TestNode.SECRET, "https://q.test", 64 << 20, 100));
    create(ONLY_TLS);

    assertThat(node.call("SendMessage", SEND, "X-Forwarded-Proto", "https").status())
        .isEqualTo(200);
    assertThat(node.call("SendMessage", SEND, "X-Forwarded-Proto", "http").status()).isEqualTo(403);
    assertThat(node.call("SendMessage", SEND).status()).isEqualTo(403);
  }

  @Test
  void withNoProxyAClientCannotClaimTls() {
    create(ONLY_TLS);

    assertThat(node.call("SendMessage", SEND, "X-Forwarded-Proto", "https").status())
        .isEqualTo(403);
  }

  private Answer byStranger(String action) {
    return node.exchange(node.request(FakeCatalog.STRANGER, "AmazonSQS." + action, SEND));
  }

  private void create(String statements) {
    assertThat(node.call("CreateQueue", creation(statements)).text("/QueueUrl")).endsWith("jobs");
  }

  private static String creation(String statements) {
    return "{'QueueName':'jobs','Attributes':{'Policy':'%s'}}"
        .formatted(("{'Statement':[" + statements + "]}").replace("'", "\\'"));
  }
}

package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QueueUrlTest {
  private static final String CREATE = "{'QueueName':'jobs'}";

  @Test
  void behindALoadBalancerEveryUrlHasThePublicAddressAndWorks() {
    var node =
        new TestNode(
            new GatewaySettings(TestNode.SECRET, "https://queues.example.com/", 1 << 20, 100));
    String url = "https://queues.example.com/111122223333/jobs";

    assertThat(node.call("CreateQueue", CREATE).text("/QueueUrl")).isEqualTo(url);
    assertThat(node.call("GetQueueUrl", CREATE).text("/QueueUrl")).isEqualTo(url);
    assertThat(node.call("ListQueues", "{}").text("/QueueUrls/0")).isEqualTo(url);
    assertThat(node.call("SendMessage", "{'QueueUrl':'" + url + "','MessageBody':'x'}").code())
        .isEmpty();
  }

  @Test
  void withNoPublicAddressAUrlNamesTheHostThatWasCalled() {
    assertThat(new TestNode().call("CreateQueue", CREATE).text("/QueueUrl"))
        .isEqualTo("http://node.test/111122223333/jobs");
  }

  @Test
  void anAbsentQueueIsReportedBeforeAMalformedReceipt() {
    var answer =
        new TestNode().call("DeleteMessage", "{'QueueUrl':'absent','ReceiptHandle':'garbage'}");

    assertThat(answer.status()).isEqualTo(400);
    assertThat(answer.code()).isEqualTo("AWS.SimpleQueueService.NonExistentQueue");
  }
}

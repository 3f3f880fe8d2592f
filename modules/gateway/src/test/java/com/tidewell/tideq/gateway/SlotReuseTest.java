package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Reply;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each request here gets the slot and the array of the one before. */
class SlotReuseTest {
  private static final String SEND = "{'QueueUrl':'jobs','MessageBody':'secret'}";

  private final TestNode node = new TestNode();

  @BeforeEach
  void useASlot() {
    node.call("CreateQueue", "{'QueueName':'jobs'}");
    for (int i = 0; i < 2; i++) assertThat(node.call("SendMessage", SEND).status()).isEqualTo(200);
  }

  @Test
  void anUnsignedRequestInheritsNoSignature() {
    var answer = node.exchange("POST / HTTP/1.1\r\nHost: node.test\r\n\r\n");

    assertThat(answer.code()).isEqualTo("MissingAuthenticationToken");
    assertThat(answer.head()).contains("text/xml");
  }

  @Test
  void aRequestInheritsNoBody() {
    String send = node.request("SendMessage", SEND);
    String headAlone =
        send.substring(0, send.indexOf('{')).replace("Content-Length: 42", "Content-Length: 0");

    assertThat(node.exchange(headAlone).code()).isEqualTo("SignatureDoesNotMatch");
  }

  @Test
  void aStrangerInheritsNoQueue() {
    var answer =
        node.exchange(
            node.request(FakeCatalog.STRANGER, "AmazonSQS.ReceiveMessage", "{'QueueUrl':'jobs'}"));

    assertThat(answer.code()).isEqualTo("AWS.SimpleQueueService.NonExistentQueue");
  }

  @Test
  void aClientThatHungUpDoesNotHandItsAnswerToTheNext() {
    node.shards.holding = true;
    node.connect().write(node.request("SendMessage", SEND)).close();
    var next = node.connect().write(node.request("SendMessage", SEND));

    node.shards.held.getFirst().complete(new Reply.Sent(List.of(1L)));
    assertThat(next.read()).isNull();
    node.shards.held.getLast().complete(new Reply.Sent(List.of(2L)));

    assertThat(next.read().status()).isEqualTo(200);
    assertThat(next.read()).isNull();
  }
}

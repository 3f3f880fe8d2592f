package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.Reply;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Sends that must look for their originals before they are stored or refused. */
class ResendTest {
  private static final String BODY = "x".repeat(2_000);

  private final TestNode node = new TestNode();

  @BeforeEach
  void createQueue() {
    node.call("CreateQueue", "{'QueueName':'jobs'}");
  }

  @Test
  void aFullTenantsResendGetsItsOriginalsId() {
    String original = node.call("SendMessage", send("old")).text("/MessageId");
    node.tenants.change(FakeCatalog.TENANT, tenant -> tenant.withFull(true));

    assertOnlyResendsSucceed(original, "OverLimit");
    assertThat(node.call("SendMessageBatch", batch("new", "newer")).code()).isEqualTo("OverLimit");
  }

  @Test
  void aResendGetsItsOriginalsIdAfterTheSizeLimitWasLowered() {
    String original = node.call("SendMessage", send("old")).text("/MessageId");
    set("MaximumMessageSize", 1_024);

    assertOnlyResendsSucceed(original, "InvalidParameterValue");
  }

  @Test
  void aLookUpThatItsOwnSendCrowdedOutIsMadeAgainAfterTheOthers() {
    node.call("CreateQueue", "{'QueueName':'wide','Attributes':{'Width':'8'}}");
    node.catalog.setFormerWidths("wide", List.of(1));
    node.shards.holding = true;
    var held = node.shards.held;
    TestNode.Socket socket;
    int tries = 0;
    do {
      held.clear();
      socket =
          node.connect()
              .write(node.request("SendMessage", send("id" + tries++).replace("jobs", "wide")));
    } while (held.size() < 2 && tries < 100);
    node.shards.holding = false;

    held.getLast().completeExceptionally(new RefusedException(Refusal.OVERLOADED));
    held.forEach(reply -> reply.complete(new Reply.Found(List.of(Reply.Found.NOTHING))));

    assertThat(socket.read().status()).isEqualTo(200);
  }

  private void assertOnlyResendsSucceed(String original, String refusal) {
    assertThat(node.call("SendMessage", send("old")).text("/MessageId")).isEqualTo(original);
    assertThat(node.call("SendMessage", send("new")).code()).isEqualTo(refusal);
    var mixed = node.call("SendMessageBatch", batch("new", "old"));
    assertThat(mixed.text("/Successful/0/MessageId")).isEqualTo(original);
    assertThat(mixed.text("/Failed/0/Code")).isEqualTo(refusal);
    assertThat(node.shards.stored()).hasSize(1);
  }

  private void set(String attribute, int value) {
    node.call(
        "SetQueueAttributes",
        "{'QueueUrl':'jobs','Attributes':{'%s':'%d'}}".formatted(attribute, value));
  }

  private static String send(String id) {
    return "{'QueueUrl':'jobs'," + message(id) + "}";
  }

  private static String batch(String first, String second) {
    return "{'QueueUrl':'jobs','Entries':[{'Id':'a',%s},{'Id':'b',%s}]}"
        .formatted(message(first), message(second));
  }

  private static String message(String id) {
    return "'MessageBody':'%s','MessageDeduplicationId':'%s'".formatted(BODY, id);
  }
}

package com.tidewell.tideq.acceptance;

import static com.tidewell.tideq.acceptance.Tenant.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import software.amazon.awssdk.services.sqs.model.Message;
import software.amazon.awssdk.services.sqs.model.SendMessageBatchRequestEntry;
import software.amazon.awssdk.services.sqs.model.SendMessageResponse;

@ExtendWith(SharedCluster.class)
class FifoTest {
  private Tenant tenant;
  private String url;

  @BeforeEach
  void createQueue(Tenant newTenant) {
    tenant = newTenant;
    url =
        tenant.createQueue(
            "orders.fifo", "ContentBasedDeduplication", "True", "VisibilityTimeout", "600");
  }

  @Test
  void aGroupWaitsForItsHeadWhileOtherGroupsGoOn() {
    var numbers =
        Stream.of("a1", "a2", "a3").map(body -> send("a", body).sequenceNumber()).toList();
    send("b", "b1");
    assertThat(numbers).isSorted().doesNotHaveDuplicates();

    var heads = List.of(tenant.take(url), tenant.take(url));
    assertThat(heads).map(Message::body).containsExactlyInAnyOrder("a1", "b1");
    assertThat(tenant.receive(url)).isEmpty();

    heads.forEach(head -> tenant.delete(url, head));
    var rest = tenant.receive(url);
    assertThat(rest).map(Message::body).containsExactly("a2", "a3");
    assertThat(rest.getFirst().attributesAsStrings())
        .containsEntry("MessageGroupId", "a")
        .containsEntry("SequenceNumber", numbers.get(1));
  }

  @Test
  void equalBodiesAreOneMessageUnlessADedupIdSaysOtherwise() {
    var original = send("a", "hello");
    var duplicate = send("b", "hello");
    var named =
        tenant
            .sqs()
            .sendMessage(r ->
                r.queueUrl(url)
                    .messageGroupId("a")
                    .messageBody("hello")
                    .messageDeduplicationId("2"));

    assertThat(duplicate.messageId())
        .isEqualTo(original.messageId())
        .isNotEqualTo(named.messageId());
    assertThat(duplicate.sequenceNumber()).isEqualTo(original.sequenceNumber());
    assertThat(tenant.receive(url))
        .map(message -> message.attributesAsStrings().get("MessageDeduplicationId"))
        .containsExactly("2cf24dba5fb0a30e26e83b2ac5b9e29e1b161e5c1fa7425e73043362938b9824", "2");
  }

  @Test
  void dedupCanBeScopedToTheGroup() {
    tenant.set(url, "DeduplicationScope", "messageGroup");
    assertThat(send("a", "hello").messageId())
        .isEqualTo(send("a", "hello").messageId())
        .isNotEqualTo(send("b", "hello").messageId());
  }

  @Test
  void aRepeatedReceiveAttemptGivesTheSameReceipts() {
    send("a", "a1");
    send("a", "a2");
    Supplier<List<Message>> receive =
        () ->
            tenant
                .sqs()
                .receiveMessage(
                    r -> r.queueUrl(url).maxNumberOfMessages(10).receiveRequestAttemptId("try-1"))
                .messages();

    assertThat(receive.get()).hasSize(2).isEqualTo(receive.get());
  }

  @Test
  void aReceiptLapsesWithItsTimeout() {
    send("a", "a1");
    var message = tenant.take(url);
    tenant.hide(url, message, 0);
    assertRefused("InvalidParameterValue", () -> tenant.delete(url, message));
  }

  @Test
  void aSendNeedsAGroupAndADedupIdAndNoDelayOfItsOwn() {
    assertRefused("MissingParameter", () -> tenant.send(url, "no group"));
    assertRefused(
        "InvalidParameterValue",
        () ->
            tenant
                .sqs()
                .sendMessage(
                    r -> r.queueUrl(url).messageGroupId("a").messageBody("a").delaySeconds(1)));
    var good =
        SendMessageBatchRequestEntry.builder()
            .id("good")
            .messageBody("a")
            .messageGroupId("a")
            .delaySeconds(0)
            .build();
    var bad = SendMessageBatchRequestEntry.builder().id("bad").messageBody("b").build();
    assertRefused(
        "InvalidParameterValue",
        () -> tenant.sqs().sendMessageBatch(r -> r.queueUrl(url).entries(good, bad)));
    tenant.set(url, "ContentBasedDeduplication", "false");
    assertRefused("InvalidParameterValue", () -> send("a", "no dedup ID"));
    assertThat(tenant.counts(url)).containsExactly(0, 0, 0);
  }

  @CanIgnoreReturnValue
  private SendMessageResponse send(String group, String body) {
    return tenant.sqs().sendMessage(r -> r.queueUrl(url).messageGroupId(group).messageBody(body));
  }
}

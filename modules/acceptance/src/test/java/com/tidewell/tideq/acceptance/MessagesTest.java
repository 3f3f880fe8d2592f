package com.tidewell.tideq.acceptance;

import static com.tidewell.tideq.acceptance.Tenant.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.SdkBytes;
import software.amazon.awssdk.services.sqs.model.BatchResultErrorEntry;
import software.amazon.awssdk.services.sqs.model.ChangeMessageVisibilityBatchRequestEntry;
import software.amazon.awssdk.services.sqs.model.DeleteMessageBatchRequestEntry;
import software.amazon.awssdk.services.sqs.model.Message;
import software.amazon.awssdk.services.sqs.model.MessageAttributeValue;
import software.amazon.awssdk.services.sqs.model.MessageSystemAttributeValue;
import software.amazon.awssdk.services.sqs.model.ReceiptHandleIsInvalidException;
import software.amazon.awssdk.services.sqs.model.SendMessageBatchRequestEntry;

/** The AWS SDK for Java on standard queues. The SDK itself checks every digest. */
@ExtendWith(SharedCluster.class)
class MessagesTest {
  private Tenant tenant;
  private String url;

  @BeforeEach
  void createQueue(Tenant newTenant) {
    tenant = newTenant;
    url = tenant.createQueue("jobs", "VisibilityTimeout", "600");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void eachNodeCarriesAMessageFromSendToDelete(int node) {
    var sqs = tenant.sqs(node);
    String body = "<order id=\"7\">\r\n\tcafé \\ 🚚 & ]]></order>";
    String id = sqs.sendMessage(r -> r.queueUrl(url).messageBody(body)).messageId();
    assertThat(tenant.counts(url)).containsExactly(1, 0, 0);

    var message = sqs.receiveMessage(r -> r.queueUrl(url)).messages().getFirst();
    assertThat(message.messageId()).isEqualTo(id);
    assertThat(message.body()).isEqualTo(body);
    assertThat(tenant.counts(url)).containsExactly(0, 1, 0);

    sqs.deleteMessage(r -> r.queueUrl(url).receiptHandle(message.receiptHandle()));
    assertThat(tenant.counts(url)).containsExactly(0, 0, 0);
    assertThat(sqs.receiveMessage(r -> r.queueUrl(url)).hasMessages()).isFalse();
  }

  @Test
  void attributesComeBackAsSentAndCanBeFiltered() {
    var hello = MessageAttributeValue.builder().dataType("String").stringValue("There").build();
    var attributes =
        Map.of(
            "Hello", hello,
            "geo.größe",
                MessageAttributeValue.builder()
                    .dataType("Number.float")
                    .stringValue("01.50")
                    .build(),
            "geo.raw",
                MessageAttributeValue.builder()
                    .dataType("Binary")
                    .binaryValue(SdkBytes.fromByteArray(new byte[] {0, -1}))
                    .build());
    var trace =
        MessageSystemAttributeValue.builder().dataType("String").stringValue("Root=1-abc").build();
    tenant
        .sqs()
        .sendMessage(r ->
            r.queueUrl(url)
                .messageBody("a")
                .messageGroupId("acme")
                .messageAttributes(attributes)
                .messageSystemAttributesWithStrings(Map.of("AWSTraceHeader", trace)));

    var message = tenant.take(url);
    assertThat(message.messageAttributes()).isEqualTo(attributes);
    assertThat(message.attributesAsStrings())
        .containsAllEntriesOf(
            Map.of(
                "SenderId",
                tenant.accountId(),
                "ApproximateReceiveCount",
                "1",
                "MessageGroupId",
                "acme",
                "AWSTraceHeader",
                "Root=1-abc"))
        .containsKeys("SentTimestamp", "ApproximateFirstReceiveTimestamp");

    tenant.hide(url, message, 0);
    var filtered =
        tenant
            .sqs()
            .receiveMessage(
                r -> r.queueUrl(url).visibilityTimeout(0).messageAttributeNames("geo.*"))
            .messages()
            .getFirst();
    assertThat(filtered.messageAttributes()).containsOnlyKeys("geo.größe", "geo.raw");
    assertThat(filtered.hasAttributes()).isFalse();
    var named =
        tenant
            .sqs()
            .receiveMessage(r -> r.queueUrl(url).messageAttributeNames("Hello"))
            .messages()
            .getFirst();
    assertThat(named.md5OfMessageAttributes()).isEqualTo("a311262e065454b75da111d535b8dacd");
  }

  @Test
  void aMessageOfOneMebibyteGoesThrough() {
    String body = "\"".repeat(1 << 20);
    tenant.send(url, body);
    assertThat(tenant.take(url).body()).isEqualTo(body);
  }

  @Test
  void onlyTheLatestReceiptWorksAndItsDeleteCanBeRepeated() {
    tenant.send(url, "a");
    var first = tenant.take(url);
    tenant.hide(url, first, 0);
    var second = tenant.take(url);

    assertThatThrownBy(() -> tenant.delete(url, first))
        .isInstanceOf(ReceiptHandleIsInvalidException.class);
    assertRefused("ReceiptHandleIsInvalid", () -> tenant.hide(url, first, 5));
    assertRefused("InvalidParameterValue", () -> tenant.hide(url, second, 43_201));
    tenant.delete(url, second);
    tenant.delete(url, second);
    assertRefused("ReceiptHandleIsInvalid", () -> tenant.delete(url, first));
    assertRefused("InvalidParameterValue", () -> tenant.hide(url, second, 5));
  }

  @Test
  void aResendWithItsDedupIdIsOneMessageEvenAfterAPurge() {
    Supplier<String> send =
        () ->
            tenant
                .sqs()
                .sendMessage(r ->
                    r.queueUrl(url)
                        .messageBody("" + UUID.randomUUID())
                        .messageDeduplicationId("order-1"))
                .messageId();
    String id = send.get();
    assertThat(send.get()).isEqualTo(id);
    assertThat(tenant.counts(url)).containsExactly(1, 0, 0);

    tenant.sqs().purgeQueue(r -> r.queueUrl(url));

    assertThat(send.get()).isEqualTo(id);
    assertThat(tenant.counts(url)).containsExactly(0, 0, 0);
  }

  @Test
  void aPurgeTakesEveryKindOfMessageAndMayBeRepeatedAtOnce() {
    tenant.send(url, "in flight");
    var held = tenant.take(url);
    tenant.send(url, "visible");
    tenant.sqs().sendMessage(r -> r.queueUrl(url).messageBody("delayed").delaySeconds(900));
    assertThat(tenant.counts(url)).containsExactly(1, 1, 1);

    tenant.sqs().purgeQueue(r -> r.queueUrl(url));
    tenant.sqs().purgeQueue(r -> r.queueUrl(url));
    tenant.send(url, "later");

    assertThat(tenant.counts(url)).containsExactly(1, 0, 0);
    assertRefused("ReceiptHandleIsInvalid", () -> tenant.delete(url, held));
  }

  @Test
  void aLongPollGetsADelayedMessageWhenItIsDue() {
    tenant.set(url, "DelaySeconds", "900");
    tenant.send(url, "the queue's delay");
    long startNanos = System.nanoTime();
    tenant.sqs().sendMessage(r -> r.queueUrl(url).messageBody("its own delay").delaySeconds(1));

    assertThat(tenant.take(url).body()).isEqualTo("its own delay");
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofMillis(990));
  }

  @Test
  void aBatchsBadEntriesFailAlone() {
    tenant.set(url, "MaximumMessageSize", "1024");
    var sent =
        tenant
            .sqs()
            .sendMessageBatch(r ->
                r.queueUrl(url)
                    .entries(
                        entry("a", "x".repeat(1_024)),
                        entry("long", "x".repeat(1_025)),
                        entry("nul", "\0"),
                        entry("b", "y".repeat(1_024))));
    assertThat(sent.successful()).extracting(each -> each.id()).containsExactly("a", "b");
    assertThat(sent.failed())
        .extracting(BatchResultErrorEntry::code)
        .containsExactly("InvalidParameterValue", "InvalidMessageContents");

    var receipts =
        Stream.of(tenant.take(url), tenant.take(url)).map(Message::receiptHandle).toList();
    var changed =
        tenant
            .sqs()
            .changeMessageVisibilityBatch(r ->
                r.queueUrl(url)
                    .entries(
                        ChangeMessageVisibilityBatchRequestEntry.builder()
                            .id("bad")
                            .receiptHandle("nonsense")
                            .visibilityTimeout(0)
                            .build(),
                        ChangeMessageVisibilityBatchRequestEntry.builder()
                            .id("a")
                            .receiptHandle(receipts.get(0))
                            .visibilityTimeout(0)
                            .build()));
    var deleted =
        tenant
            .sqs()
            .deleteMessageBatch(r ->
                r.queueUrl(url)
                    .entries(
                        DeleteMessageBatchRequestEntry.builder()
                            .id("bad")
                            .receiptHandle("nonsense")
                            .build(),
                        DeleteMessageBatchRequestEntry.builder()
                            .id("b")
                            .receiptHandle(receipts.get(1))
                            .build()));

    assertThat(changed.failed())
        .extracting(BatchResultErrorEntry::code)
        .containsExactly("ReceiptHandleIsInvalid");
    assertThat(deleted.failed())
        .extracting(BatchResultErrorEntry::senderFault)
        .containsExactly(true);
    assertThat(tenant.counts(url)).containsExactly(1, 0, 0);
  }

  @Test
  void peekingListsEachMessageOnceAndConsumesNone() {
    var ids = IntStream.range(0, 5).mapToObj(i -> tenant.send(url, "m" + i)).toList();
    var deleted = tenant.take(url);
    tenant.delete(url, deleted);
    var held = tenant.take(url);

    var states = new HashMap<String, String>();
    String token = "";
    do {
      var page =
          tenant.call("ListMessages", Map.of("QueueUrl", url, "MaxResults", 2, "NextToken", token));
      page.get("Messages")
          .forEach(each ->
              assertThat(states.put(each.get("MessageId").asString(), each.get("State").asString()))
                  .isNull());
      token = page.path("NextToken").asString("");
    } while (!token.isEmpty());

    assertThat(states)
        .hasSize(4)
        .containsEntry(held.messageId(), "InFlight")
        .containsEntry(ids.getLast(), "Visible");
    assertThat(
            tenant
                .call("GetMessage", Map.of("QueueUrl", url, "MessageId", ids.getLast()))
                .at("/Message/Body")
                .asString())
        .isEqualTo("m4");
    assertThat(
            tenant
                .call("GetMessage", Map.of("QueueUrl", url, "MessageId", deleted.messageId()))
                .has("Message"))
        .isFalse();
    assertThat(tenant.counts(url)).containsExactly(3, 1, 0);
  }

  private static SendMessageBatchRequestEntry entry(String id, String body) {
    return SendMessageBatchRequestEntry.builder().id(id).messageBody(body).build();
  }
}

package com.tidewell.tideq.acceptance;

import static com.tidewell.tideq.acceptance.Tenant.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import software.amazon.awssdk.services.sqs.model.BatchResultErrorEntry;
import software.amazon.awssdk.services.sqs.model.ChangeMessageVisibilityBatchRequestEntry;
import software.amazon.awssdk.services.sqs.model.Message;
import software.amazon.awssdk.services.sqs.model.MessageSystemAttributeValue;
import software.amazon.awssdk.services.sqs.model.SendMessageBatchRequestEntry;

/** Answers that the service model leaves open, and that others have recorded from AWS. */
@ExtendWith(SharedCluster.class)
class RecordedAnswersTest {
  private static final String TRACE = "Root=1-67890abc-0123456789abcdef01234567;Sampled=1";
  private static final String GONE =
      "Message does not exist or is not available for visibility timeout change";

  @Test
  void aRequestsTraceGoesToEachMessageThatHasNoneOfItsOwn(Tenant tenant) {
    String url = tenant.createQueue("traced");
    var own = MessageSystemAttributeValue.builder().dataType("String").stringValue("own").build();
    var sent =
        tenant
            .sqs()
            .sendMessageBatch(r ->
                r.queueUrl(url)
                    .overrideConfiguration(c -> c.putHeader("X-Amzn-Trace-Id", TRACE))
                    .entries(
                        entry("inherits").build(),
                        entry("keeps")
                            .messageSystemAttributesWithStrings(Map.of("AWSTraceHeader", own))
                            .build()));
    tenant.send(url, "has none");
    tenant
        .sqs()
        .sendMessage(r ->
            r.queueUrl(url)
                .messageBody("too long")
                .overrideConfiguration(c -> c.putHeader("X-Amzn-Trace-Id", "x".repeat(5_000))));

    assertThat(sent.successful().getFirst().md5OfMessageSystemAttributes()).isNull();
    assertThat(tenant.receive(url))
        .extracting(Message::body, message -> message.attributesAsStrings().get("AWSTraceHeader"))
        .containsExactly(
            tuple("inherits", TRACE),
            tuple("keeps", "own"),
            tuple("has none", null),
            tuple("too long", null));
  }

  @Test
  void aHeartbeatThatLosesTheRaceWithItsDeleteIsToldSoInTheWordsOfSqs(Tenant tenant) {
    String url = tenant.createQueue("jobs");
    tenant.send(url, "load 7");
    var message = tenant.take(url);
    tenant.delete(url, message);

    assertRefused("InvalidParameterValue", () -> tenant.hide(url, message, 9));
    assertThatThrownBy(() -> tenant.hide(url, message, 9))
        .hasMessageContaining("for parameter ReceiptHandle is invalid. Reason: " + GONE + ".");
    var batch =
        tenant
            .sqs()
            .changeMessageVisibilityBatch(r ->
                r.queueUrl(url)
                    .entries(
                        ChangeMessageVisibilityBatchRequestEntry.builder()
                            .id("a")
                            .receiptHandle(message.receiptHandle())
                            .visibilityTimeout(9)
                            .build()));
    assertThat(batch.failed())
        .extracting(BatchResultErrorEntry::code, BatchResultErrorEntry::message)
        .containsExactly(tuple("ReceiptHandleIsInvalid", GONE));
  }

  @Test
  void aHeartbeatWhoseJobHasGoneToAnotherWorkerIsNotToldThatItIsHarmless(Tenant tenant) {
    String url = tenant.createQueue("jobs");
    tenant.send(url, "load 7");
    var first = tenant.take(url);
    tenant.hide(url, first, 0);
    tenant.take(url);

    assertThatThrownBy(() -> tenant.hide(url, first, 9))
        .hasMessageContaining("stale")
        .hasMessageNotContaining(GONE);
  }

  @Test
  void aMissingGroupHasOneCodeAloneAndAnotherInABatch(Tenant tenant) {
    String url = tenant.createQueue("jobs.fifo", "ContentBasedDeduplication", "true");

    assertRefused("MissingParameter", () -> tenant.send(url, "load 7"));
    assertRefused(
        "InvalidParameterValue",
        () -> tenant.sqs().sendMessageBatch(r -> r.queueUrl(url).entries(entry("a").build())));
  }

  @Test
  void onlyAFifoQueueCanBeToldItsTypeAgain(Tenant tenant) {
    String standard = tenant.createQueue("jobs", "FifoQueue", "false");
    String fifo = tenant.createQueue("jobs.fifo");

    tenant.set(fifo, "FifoQueue", "true");
    assertRefused("InvalidAttributeValue", () -> tenant.set(fifo, "FifoQueue", "false"));
    assertRefused("InvalidAttributeName", () -> tenant.set(standard, "FifoQueue", "false"));
  }

  @Test
  void aSecondCreationNamesTheAttributeThatDiffers(Tenant tenant) {
    tenant.createQueue("jobs", "DelaySeconds", "1", "VisibilityTimeout", "5");

    assertThatThrownBy(
            () -> tenant.createQueue("jobs", "DelaySeconds", "1", "VisibilityTimeout", "6"))
        .hasMessageContaining("a different value for attribute VisibilityTimeout");
  }

  private static SendMessageBatchRequestEntry.Builder entry(String body) {
    return SendMessageBatchRequestEntry.builder().id(body).messageBody(body);
  }
}

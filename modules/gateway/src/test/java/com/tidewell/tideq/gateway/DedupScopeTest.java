package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Resends across a change of DeduplicationScope. */
class DedupScopeTest {
  private final TestNode node = new TestNode();

  @ParameterizedTest
  @CsvSource({"queue, messageGroup", "messageGroup, queue"})
  void aSendLooksForItsKeyOfTheFormerDeduplicationScope(String before, String after) {
    String send =
        "{'QueueUrl':'a.fifo','MessageBody':'x','MessageGroupId':'g','MessageDeduplicationId':'17'}";
    node.catalog.nowSeconds = node.loop.wallMillis() / 1000;
    node.call(
        "CreateQueue",
        "{'QueueName':'a.fifo','Attributes':{'FifoQueue':'true','DeduplicationScope':'"
            + before
            + "'}}");
    node.call("TagQueue", "{'QueueUrl':'a.fifo','Tags':{'team':'a'}}");
    String original = node.call("SendMessage", send).text("/MessageId");
    assertThat(node.shards.callsOf(Call.FindSends.class)).isEmpty();
    node.call(
        "SetQueueAttributes",
        "{'QueueUrl':'a.fifo','Attributes':{'DeduplicationScope':'" + after + "'}}");

    assertThat(node.call("SendMessage", send).text("/MessageId")).isEqualTo(original);
    assertThat(node.call("SendMessage", send.replace("17", "18")).text("/MessageId"))
        .isNotEqualTo(original);
    assertThat(
            node.call("GetQueueAttributes", "{'QueueUrl':'a.fifo','AttributeNames':['All']}")
                .body())
        .doesNotContain("Changed");
  }

  @Test
  void aResendKeepsItsIdThoughAnotherGroupHasUsedItsDedupIdInTheWiderScope() {
    String send =
        "{'QueueUrl':'a.fifo','MessageBody':'x','MessageGroupId':'g','MessageDeduplicationId':'17'}";
    node.catalog.nowSeconds = node.loop.wallMillis() / 1000;
    node.call(
        "CreateQueue",
        "{'QueueName':'a.fifo','Attributes':{'FifoQueue':'true','DeduplicationScope':'messageGroup'}}");
    String original = node.call("SendMessage", send).text("/MessageId");
    node.call(
        "SetQueueAttributes", "{'QueueUrl':'a.fifo','Attributes':{'DeduplicationScope':'queue'}}");
    assertThat(node.call("SendMessage", send.replace("'g'", "'h'")).text("/MessageId"))
        .isNotEqualTo(original);

    assertThat(node.call("SendMessage", send).text("/MessageId")).isEqualTo(original);
  }
}

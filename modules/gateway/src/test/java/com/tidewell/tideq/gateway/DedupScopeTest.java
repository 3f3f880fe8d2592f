package com.tidewell.tideq.gateway;

import static com.tidewell.tideq.gateway.SdkRequests.JOBS;
import static com.tidewell.tideq.gateway.SdkRequests.SEND;
import static com.tidewell.tideq.gateway.SdkRequests.BOTO;
import static com.tidewell.tideq.gateway.SdkRequests.CPP;
import static com.tidewell.tideq.gateway.SdkRequests.RUBY;
import static com.tidewell.tideq.gateway.SdkRequests.NEW_RUBY;
import static com.tidewell.tideq.gateway.SdkRequests.DOTNET;
import static com.tidewell.tideq.gateway.SdkRequests.PHP;
import static com.tidewell.tideq.gateway.SdkRequests.KOTLIN;
import static com.tidewell.tideq.gateway.SdkRequests.BOTO_2021;
import static com.tidewell.tideq.gateway.SdkRequests.NO_ID;
import static com.tidewell.tideq.gateway.SdkRequests.attempt;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.retry.AttemptStamp;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.gateway.settings.SettingsEditor;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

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

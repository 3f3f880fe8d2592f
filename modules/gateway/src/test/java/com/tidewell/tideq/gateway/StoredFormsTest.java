package com.tidewell.tideq.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.base.AttemptTag;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/**
 * Keys, payloads, IDs and receipts outlive an upgrade. The expected text was recorded before the
 * gateway wrote them in place, and must never be recorded again.
 */
class StoredFormsTest {
  private static final String ATTRIBUTES =
      "'MessageAttributes':{'z':{'DataType':'Number.int','StringValue':'-12'},"
          + "'\\uff21':{'DataType':'String','StringValue':'n\\u00e4me'},"
          + "'\\ud835\\udc00':{'DataType':'Binary.x','BinaryValue':'AAH/'},"
          + "'a.b':{'DataType':'String','StringValue':'<&>'}},"
          + "'MessageSystemAttributes':{'AWSTraceHeader':{'DataType':'String','StringValue':'t'}}";
  private static final String ALL =
      "'MaxNumberOfMessages':10,'AttributeNames':['All'],'MessageAttributeNames':['All']";
  private static final long HASH_OF_GROUP = -6683244751430352896L;
  private static final String[] SDK = {
    "User-Agent",
    "aws-sdk-java/2.30",
    "amz-sdk-invocation-id",
    "id-1",
    "amz-sdk-request",
    "attempt=1; max=3"
  };

  private final TestNode node = new TestNode();
  private final List<String> lines = new ArrayList<>();

  @Test
  void allThatIsStoredOrHandedOutIsAsItWas() throws IOException {

    node.call("CreateQueue", "{'QueueName':'jobs'}");
    node.call(
        "CreateQueue",
        "{'QueueName':'a.fifo','Attributes':{'FifoQueue':'true','ContentBasedDeduplication':'true'}}");
    node.call(
        "CreateQueue",
        "{'QueueName':'b.fifo','Attributes':{'FifoQueue':'true','DeduplicationScope':'messageGroup'}}");
    call("SendMessage", "{'QueueUrl':'jobs','MessageBody':'hello'}");
    call("SendMessage", "{'QueueUrl':'jobs','MessageBody':'" + "packs well, ".repeat(50) + "'}");
    call(
        "SendMessageBatch",
        "{'QueueUrl':'jobs','Entries':[{'Id':'e1','MessageBody':'\\u00e9\\n','DelaySeconds':7,'MessageGroupId':'g',"
            + ATTRIBUTES
            + "},{'Id':'e2','MessageBody':'b','MessageDeduplicationId':'d'}]}");
    call("SendMessage", "{'QueueUrl':'a.fifo','MessageBody':'b','MessageGroupId':'g'}");
    call(
        "SendMessage",
        "{'QueueUrl':'b.fifo','MessageBody':'b','MessageGroupId':'g','MessageDeduplicationId':'d'}");
    call("ReceiveMessage", "{'QueueUrl':'jobs'," + ALL + "}");
    call("ReceiveMessage", "{'QueueUrl':'a.fifo','ReceiveRequestAttemptId':'r'," + ALL + "}");
    call("ListMessages", "{'QueueUrl':'jobs','MaxResults':1}");
    call("PurgeQueue", "{'QueueUrl':'jobs'}");
    call("DeleteQueue", "{'QueueUrl':'jobs'}");
    node.shards.calls.forEach(this::describe);
    lines.add(node.catalog.stamps.toString().replaceAll(", dueMillis=-?\\d+", ""));

    var recorded = Resources.readLines(Resources.getResource("stored-forms.txt"), UTF_8);
    recorded.replaceAll(line -> line.replace(" tag 7 ", " tag " + (HASH_OF_GROUP + 7) + " "));
    // From version 9, a dedup ID's key says that it is one, and payloads are lean.
    recorded.replaceAll(line -> line.replace("attempt=0]", "attempt=" + AttemptTag.NAMED + "]"));
    var lean = Resources.readLines(Resources.getResource("lean-payloads.txt"), UTF_8).iterator();
    var payload = Pattern.compile("(?<= payload ).*");
    recorded.replaceAll(line -> payload.matcher(line).replaceFirst(_ -> lean.next()));
    assertThat(lines).containsExactlyElementsOf(recorded);
  }

  private void call(String action, String json) {
    lines.add(action + " " + node.call(action, json, SDK).body());
  }

  private void describe(Call<?> call) {
    switch (call) {
      case Call.Send send -> {
        for (var message : send.messages()) {
          var plain = TestNode.decrypted(message.payload());
          String payload = HexFormat.of().formatHex(plain.toArray());
          lines.add(message.key() + " tag " + message.tag() + " payload " + payload);
        }
      }
      case Call.Receive receive -> lines.add("attempt " + receive.attempt());
      case Call.Purge purge -> lines.add("purge " + purge.key());
      default -> {}
    }
  }
}

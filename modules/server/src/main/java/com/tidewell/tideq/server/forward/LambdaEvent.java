package com.tidewell.tideq.server.forward;

import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Received messages, in the form in which Lambda gives them to a function. */
final class LambdaEvent {
  private static final int REGION_IN_ARN = 3;

  /** Lambda's limit. Its emulator cuts a longer event off. */
  private static final int MOST_BYTES = 6 << 20;

  private LambdaEvent() {}

  /** How many messages from the start fit in one event. The largest message fits alone. */
  static int countFitting(String queueArn, List<JsonNode> messages) {
    long bytes = 0;
    for (int i = 0; i < messages.size(); i++) {
      var alone = of(queueArn, List.of(messages.get(i)));
      bytes += JsonMapper.shared().writeValueAsBytes(alone).length;
      if (i > 0 && bytes > MOST_BYTES) return i;
    }
    return messages.size();
  }

  static ObjectNode of(String queueArn, List<JsonNode> messages) {
    var event = JsonMapper.shared().createObjectNode();
    var records = event.putArray("Records");
    for (var message : messages) {
      var record = records.addObject();
      record.set("messageId", message.get("MessageId"));
      record.set("receiptHandle", message.get("ReceiptHandle"));
      record.set("body", message.get("Body"));
      record.set("attributes", message.get("Attributes"));
      var attributes = record.putObject("messageAttributes");
      message
          .path("MessageAttributes")
          .forEachEntry((name, value) -> describe(value, attributes.putObject(name)));
      copy(message, "MD5OfMessageAttributes", record, "md5OfMessageAttributes");
      record.set("md5OfBody", message.get("MD5OfBody"));
      record.put("eventSource", "aws:sqs");
      record.put("eventSourceARN", queueArn);
      record.put("awsRegion", queueArn.split(":", -1)[REGION_IN_ARN]);
    }
    return event;
  }

  private static void describe(JsonNode attribute, ObjectNode into) {
    copy(attribute, "StringValue", into, "stringValue");
    copy(attribute, "BinaryValue", into, "binaryValue");
    into.putArray("stringListValues");
    into.putArray("binaryListValues");
    into.set("dataType", attribute.get("DataType"));
  }

  private static void copy(JsonNode from, String name, ObjectNode to, String newName) {
    if (from.has(name)) to.set(newName, from.get(name));
  }
}

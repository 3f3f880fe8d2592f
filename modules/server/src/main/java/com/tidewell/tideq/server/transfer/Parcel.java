package com.tidewell.tideq.server.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A message on its way.
 *
 * @param name its ID in a queue, or its line's number in a file
 * @param label the same, as part of a sentence
 * @param dedupId the same whenever this message is read from its source again
 * @param message in the form that ReceiveMessage gives
 */
record Parcel(String name, String label, String dedupId, ObjectNode message) {
  private static final List<String> ATTRIBUTE_MEMBERS =
      List.of("DataType", "StringValue", "BinaryValue");

  static Parcel fromQueue(JsonNode message) {
    String id = message.required("MessageId").asString();
    return of(id, "the message " + id, id, message.asObject());
  }

  /** The body counts too, so that no source with poor IDs has two messages taken for one. */
  static Parcel of(String name, String label, String id, ObjectNode message) {
    var hash = Hashing.sha256().hashString(id + "\n" + message.path("Body").asString(), UTF_8);
    return new Parcel(name, label, hash.toString(), message);
  }

  /** Empty if it has none. */
  String group() {
    return message.at("/Attributes/MessageGroupId").asString("");
  }

  /** No less than it counts as in a batch. */
  int bytes() {
    String counted = message.path("Body").asString() + message.path("MessageAttributes");
    return counted.getBytes(UTF_8).length;
  }

  /** Its content, as SendMessage takes that. */
  ObjectNode toEntry() {
    var entry = message.objectNode().set("MessageBody", message.path("Body"));
    if (!group().isEmpty()) entry.put("MessageGroupId", group());
    for (var attribute : message.path("MessageAttributes").properties()) {
      var value = attribute.getValue().deepCopy();
      if (value instanceof ObjectNode members) members.retain(ATTRIBUTE_MEMBERS);
      entry.withObjectProperty("MessageAttributes").set(attribute.getKey(), value);
    }
    String trace = message.at("/Attributes/AWSTraceHeader").asString("");
    if (!trace.isEmpty())
      entry
          .withObject("/MessageSystemAttributes/AWSTraceHeader")
          .put("DataType", "String")
          .put("StringValue", trace);
    return entry;
  }
}

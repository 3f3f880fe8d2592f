package com.tidewell.tideq.server.cli;

import java.time.Instant;
import tools.jackson.databind.JsonNode;

/** A message as people read it: a table of facts, and then the body. */
final class MessageText {
  private MessageText() {}

  static String of(JsonNode message) {
    var facts = new Table("ID", message.path("MessageId").asString());
    if (message.has("State")) facts.row("State", message.path("State").asString());
    message
        .path("Attributes")
        .forEachEntry((name, value) ->
            facts.row(
                name,
                name.endsWith("Timestamp")
                    ? Instant.ofEpochMilli(value.asLong())
                    : value.asString()));
    message
        .path("MessageAttributes")
        .forEachEntry((name, value) ->
            facts.row(
                "@" + name,
                value.path(value.has("StringValue") ? "StringValue" : "BinaryValue").asString()));
    if (message.has("ReceiptHandle"))
      facts.row("Receipt", message.path("ReceiptHandle").asString());
    // The indent keeps a body from passing for the facts of another message.
    return facts + "\n\n    " + message.path("Body").asString().replace("\n", "\n    ");
  }
}

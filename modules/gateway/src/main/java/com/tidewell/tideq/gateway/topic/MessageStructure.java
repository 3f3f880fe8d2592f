package com.tidewell.tideq.gateway.topic;

import com.tidewell.tideq.gateway.wire.Characters;
import com.tidewell.tideq.gateway.wire.Slice;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A message that is a JSON object, with a text for each protocol. */
public final class MessageStructure {
  public static final String PARAMETER = "MessageStructure";

  private static final JsonMapper JSON =
      JsonMapper.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  private MessageStructure() {}

  /** Replaces the body with the text for queues. */
  public static void choose(String structure, Slice body) {
    if (!structure.equals("json")) throw SnsErrors.invalid(PARAMETER, "It can only be json.");
    JsonNode texts;
    try {
      texts = JSON.readTree(body.array(), body.start(), body.length());
    } catch (JacksonException _) {
      throw SnsErrors.invalid("Message", "It is not valid JSON.");
    }
    if (!texts.path("default").isString())
      throw SnsErrors.invalid("Message", "It has no default entry.");
    String text = texts.path(texts.path("sqs").isString() ? "sqs" : "default").asString();
    if (text.isEmpty() || !text.codePoints().allMatch(Characters::isAllowed))
      throw SnsErrors.invalid(
          "Message", "Its text for queues is empty, or has a character that is not allowed.");
    var chosen = Slice.utf8(text);
    body.set(chosen.array(), chosen.start(), chosen.length());
  }
}

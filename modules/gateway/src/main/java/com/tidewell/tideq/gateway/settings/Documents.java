package com.tidewell.tideq.gateway.settings;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.gateway.wire.Characters;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Reads the attributes whose values are JSON documents. */
public final class Documents {
  private static final int MAX_BYTES = 8_192;
  private static final Pattern REGION = Pattern.compile("arn:aws[a-z-]*:sqs:[^:]*(?=:\\d{12}:)");
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  private Documents() {}

  /** Any other text is refused, whichever attribute it is for. */
  public static boolean isWellFormed(String text) {
    try {
      var _ = parse("", text);
      return true;
    } catch (SqsException _) {
      return false;
    }
  }

  public static ObjectNode parse(String attribute, String text) {
    if (Bytes.utf8(text).length() > MAX_BYTES)
      throw invalid(attribute, "It may have at most " + MAX_BYTES + " bytes.");
    try {
      if (JSON.readTree(text) instanceof ObjectNode object) return object;
    } catch (JacksonException _) {
      throw invalid(attribute, "It is not valid JSON.");
    }
    throw invalid(attribute, "It must be a JSON object.");
  }

  /** A document may be written out again without its escapes, and must still fit in XML. */
  public static void checkEscapes(String attribute, String text) {
    if (!parse(attribute, text).toString().codePoints().allMatch(Characters::isAllowed))
      throw invalid(attribute, "It has an escape for a character that is not allowed.");
  }

  /** The same text for a stored document whatever its spacing, order of members and regions. */
  static String canonical(String attribute, String text) {
    try {
      var sorted = JSON.writer().with(JsonNodeFeature.WRITE_PROPERTIES_SORTED);
      return inRegion(sorted.writeValueAsString(parse(attribute, text)), "");
    } catch (SqsException _) {
      // An older build took it.
      return text;
    }
  }

  /** The document with that region, and its partition, in each ARN of a queue. */
  static String inRegion(String text, String region) {
    String escaped = region.replace("\\", "\\\\").replace("\"", "\\\"");
    return REGION
        .matcher(text)
        .replaceAll(Matcher.quoteReplacement("arn:" + Partitions.of(region) + ":sqs:" + escaped));
  }

  static ObjectNode object() {
    return JSON.createObjectNode();
  }

  static void allowOnly(String attribute, JsonNode object, String... members) {
    for (String name : object.propertyNames()) {
      if (!List.of(members).contains(name))
        throw invalid(attribute, "Tideq does not enforce '" + name + "', so it cannot be set.");
    }
  }

  /** The items of an array, or else the value itself, as policies allow both. */
  static List<JsonNode> items(JsonNode value) {
    if (value.isMissingNode()) return List.of();
    return value.isArray() ? List.copyOf(value.values()) : List.of(value);
  }

  /** Empty unless it is a string or a number. */
  static String text(JsonNode value) {
    return value.isString() || value.isIntegralNumber() ? value.asString() : "";
  }

  static SqsException invalid(String attribute, String reason) {
    return SqsError.INVALID_ATTRIBUTE_VALUE.because(
        "Invalid value for the attribute " + attribute + ". " + reason);
  }
}

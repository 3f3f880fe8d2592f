package com.tidewell.tideq.gateway.wire;

import com.tidewell.tideq.base.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/**
 * Parses a JSON body. Jackson reads its structure and {@link JsonStrings} its strings, so a
 * message's body is never turned into characters.
 */
final class JsonReader {
  static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
          .recyclerPool(JsonRecyclerPools.threadLocalPool())
          .streamReadConstraints(StreamReadConstraints.builder().maxNameLength(2_048).build())
          .build();

  private final JsonParser parser;

  private final JsonStrings strings;
  private int count;

  private JsonReader(JsonParser parser, JsonStrings strings) {
    this.parser = parser;
    this.strings = strings;
  }

  /** Overwrites the body. */
  static Params read(Bytes body) {
    if (body.length() == 0) return new Params(Map.of());
    var strings = new JsonStrings(body);
    var skeleton = strings.skeleton();
    try (var parser =
        FACTORY.createParser(
            ObjectReadContext.empty(), skeleton.array(), skeleton.offset(), skeleton.length())) {
      if (parser.nextToken() != JsonToken.START_OBJECT) throw malformed();
      var params = new JsonReader(parser, strings).object(0);
      if (parser.currentToken() != null) throw malformed();
      return params;
    } catch (JacksonException _) {
      throw malformed();
    }
  }

  /** Like the methods that it calls, it starts on a value's first token and moves past its last. */
  private @Nullable Object value(int depth) {
    if (++count > Params.MAX_VALUES || depth > Params.MAX_DEPTH) throw Params.tooComplex();
    return switch (parser.currentToken()) {
      case START_OBJECT -> object(depth);
      case START_ARRAY -> array(depth);
      case VALUE_STRING -> string();
      default -> literal();
    };
  }

  private Params object(int depth) {
    var members = new HashMap<String, Object>();
    parser.nextToken();
    while (parser.currentToken() != JsonToken.END_OBJECT) {
      String name = parser.currentName();
      parser.nextToken();
      var value = value(depth + 1);
      if (value != null) members.put(name, value);
    }
    parser.nextToken();
    return new Params(members);
  }

  private List<Object> array(int depth) {
    var items = new ArrayList<>();
    parser.nextToken();
    while (parser.currentToken() != JsonToken.END_ARRAY) {
      var value = value(depth + 1);
      if (value != null) items.add(value);
    }
    parser.nextToken();
    return items;
  }

  private Bytes string() {
    parser.nextToken();
    return strings.nextValue();
  }

  private @Nullable Bytes literal() {
    var text =
        parser.currentToken() == JsonToken.VALUE_NULL ? null : Bytes.utf8(parser.getString());
    parser.nextToken();
    return text;
  }

  static SqsException malformed() {
    return SqsError.MALFORMED_REQUEST.because("The request's body is not a valid JSON object.");
  }
}

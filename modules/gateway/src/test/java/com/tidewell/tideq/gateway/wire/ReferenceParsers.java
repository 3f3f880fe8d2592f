package com.tidewell.tideq.gateway.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/**
 * Both protocols, read the plain way with Jackson and the JDK. A result is made of maps, lists and
 * strings. Each method throws {@link IllegalArgumentException} for what a parser must refuse.
 */
final class ReferenceParsers {
  private static final Pattern BAD_ESCAPE = Pattern.compile("%(?!\\p{XDigit}{2})");
  private static final Map<String, String> LISTS =
      Map.of(
          "AttributeName", "AttributeNames",
          "MessageAttributeName", "MessageAttributeNames",
          "MessageSystemAttributeName", "MessageSystemAttributeNames",
          "TagKey", "TagKeys",
          "AWSAccountId", "AWSAccountIds",
          "ActionName", "Actions",
          "SendMessageBatchRequestEntry", "Entries",
          "DeleteMessageBatchRequestEntry", "Entries",
          "ChangeMessageVisibilityBatchRequestEntry", "Entries");

  /** Two fields of a form stand for one member, and either may win. */
  static final class AmbiguousException extends RuntimeException {}

  private static final class Node {
    final Map<String, Node> children = new HashMap<>();
    String value = "";
  }

  private int count;

  private ReferenceParsers() {}

  static Object json(String text) {
    if (text.isEmpty()) return Map.of();
    try (var parser = JsonMapper.shared().createParser(text)) {
      require(parser.nextToken() == JsonToken.START_OBJECT);
      var root = new ReferenceParsers().object(parser, 0);
      require(parser.nextToken() == null);
      return root;
    } catch (JacksonException e) {
      throw new IllegalArgumentException(e);
    }
  }

  /** Each character of the form, and of the result, stands for a byte. */
  static Object form(String text) {
    require(!BAD_ESCAPE.matcher(text).find());
    var fields = Splitter.on('&').splitToList(text);
    require(fields.size() - (fields.getLast().isEmpty() ? 1 : 0) <= Params.MAX_VALUES);
    var root = new Node();
    for (String field : fields) {
      if (field.isEmpty()) continue;
      var halves = Splitter.on('=').limit(2).splitToList(field);
      String name = URLDecoder.decode(halves.getFirst(), ISO_8859_1);
      var steps = Splitter.on('.').splitToList(name);
      require(name.length() <= 256 && steps.size() <= Params.MAX_DEPTH);
      var node = root;
      for (String step : steps) node = node.children.computeIfAbsent(step, _ -> new Node());
      node.value = halves.size() == 1 ? "" : URLDecoder.decode(halves.getLast(), ISO_8859_1);
    }
    return structure(root);
  }

  static @Nullable String utf8(byte[] bytes) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException _) {
      return null;
    }
  }

  static boolean isAllowed(byte[] bytes) {
    String text = utf8(bytes);
    return text != null && text.codePoints().allMatch(Characters::isAllowed);
  }

  private Object object(JsonParser parser, int depth) {
    var members = new HashMap<String, Object>();
    while (parser.nextToken() != JsonToken.END_OBJECT) {
      String name = parser.currentName();
      require(UTF_8.newEncoder().canEncode(name) && name.getBytes(UTF_8).length <= 2_048);
      parser.nextToken();
      var value = value(parser, depth + 1);
      if (value != null) members.put(name, value);
    }
    return members;
  }

  private @Nullable Object value(JsonParser parser, int depth) {
    require(++count <= Params.MAX_VALUES && depth <= Params.MAX_DEPTH);
    return switch (parser.currentToken()) {
      case START_OBJECT -> object(parser, depth);
      case START_ARRAY -> {
        var items = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          var item = value(parser, depth + 1);
          if (item != null) items.add(item);
        }
        yield items;
      }
      case VALUE_NULL -> null;
      default -> parser.getString();
    };
  }

  private static Object value(Node node) {
    return node.children.isEmpty() ? node.value : structure(node);
  }

  private static Map<String, Object> structure(Node node) {
    var members = new HashMap<String, Object>();
    node.children.forEach((name, child) -> {
      boolean isRepeated =
          LISTS.containsValue(name)
              || LISTS.containsKey(name)
              || Arrays.stream(MapShape.values())
                  .anyMatch(shape -> shape.member().equals(name) || shape.element().equals(name));
      if (isRepeated && child.children.isEmpty() && child.value.isEmpty()) return;
      String member = LISTS.getOrDefault(name, name);
      Object value = null;
      if (LISTS.containsKey(name))
        value = items(child).stream().map(ReferenceParsers::value).toList();
      for (var shape : MapShape.values()) {
        if (!shape.element().equals(name) && !(shape == MapShape.TAGS && name.equals("Tags")))
          continue;
        member = shape.member();
        value = map(shape, child);
      }
      if (value == null) value = value(child);
      if (members.put(member, value) != null) throw new AmbiguousException();
    });
    return members;
  }

  private static Object map(MapShape shape, Node node) {
    var entries = new HashMap<String, Object>();
    for (var item : items(node)) {
      var fields = structure(item);
      String key = fields.get(shape.key()) instanceof String text ? text : "";
      require(!key.isEmpty() && isAllowed(key.getBytes(ISO_8859_1)));
      entries.put(key, fields.getOrDefault("Value", ""));
    }
    return entries;
  }

  private static Collection<Node> items(Node node) {
    if (node.children.isEmpty()) return node.value.isEmpty() ? List.of() : List.of(node);
    if (node.children.containsKey("Value")) return List.of(node);
    var items = new TreeMap<Integer, Node>();
    node.children.forEach((number, item) -> {
      Integer index = Ints.tryParse(number);
      require(index != null && items.put(index, item) == null);
    });
    return items.values();
  }

  private static void require(boolean holds) {
    if (!holds) throw new IllegalArgumentException();
  }
}

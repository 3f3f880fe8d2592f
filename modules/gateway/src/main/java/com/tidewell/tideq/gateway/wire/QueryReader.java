package com.tidewell.tideq.gateway.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import com.tidewell.tideq.base.Bytes;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Parses the Query protocol's flat fields, such as {@code Tag.1.Key}. They are first gathered into
 * a tree by their dots, which is then given the names and shapes of the JSON protocol.
 */
final class QueryReader {
  private static final int MAX_NAME_BYTES = 256;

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

  private static final class Node {
    final Map<String, Node> children = new HashMap<>();
    Bytes value = Bytes.EMPTY;
  }

  private QueryReader() {}

  /** Overwrites the body. */
  static Params read(String query, Bytes body) {
    var root = new Node();
    BiConsumer<Bytes, Bytes> gather = (name, value) -> nodeAt(root, name).value = value;
    Form.read(Bytes.wrap(query.getBytes(ISO_8859_1)), gather);
    Form.read(body, gather);
    return structure(root);
  }

  private static Node nodeAt(Node root, Bytes name) {
    if (name.length() > MAX_NAME_BYTES) throw Params.tooComplex();
    var node = root;
    int depth = 0;
    for (String step : Splitter.on('.').split(name.asUtf8())) {
      if (++depth > Params.MAX_DEPTH) throw Params.tooComplex();
      node = node.children.computeIfAbsent(step, _ -> new Node());
    }
    return node;
  }

  private static Object value(Node node) {
    return node.children.isEmpty() ? node.value : structure(node);
  }

  private static Params structure(Node node) {
    var members = new HashMap<String, Object>();
    node.children.forEach((name, child) -> {
      String list = LISTS.get(name);
      var map = MapShape.ofElement(name);
      if (list != null) {
        members.put(list, items(name, child).stream().map(QueryReader::value).toList());
      } else if (map != null) {
        members.put(map.member(), map(map, child));
      } else if (!isEmptyCollection(name, child)) {
        members.put(name, value(child));
      }
    });
    return new Params(members);
  }

  /** Some clients write an empty list as its plural name with no value. */
  private static boolean isEmptyCollection(String name, Node node) {
    return node.children.isEmpty() && node.value.length() == 0 && LISTS.containsValue(name);
  }

  private static Params map(MapShape shape, Node node) {
    var entries = new HashMap<String, Object>();
    for (var item : items(shape.element(), node)) {
      var value = item.children.get("Value");
      entries.put(structure(item).text(shape.key()), value == null ? Bytes.EMPTY : value(value));
    }
    return new Params(entries);
  }

  /** The numbered children, in order. A single item may come without its number. */
  private static Collection<Node> items(String name, Node node) {
    if (node.children.isEmpty()) return node.value.length() == 0 ? List.of() : List.of(node);
    if (node.children.containsKey("Value")) return List.of(node);
    var items = new TreeMap<Integer, Node>();
    node.children.forEach((number, item) -> {
      Integer index = Ints.tryParse(number);
      if (index == null || items.put(index, item) != null)
        throw Params.invalid(name, "Its items must be numbered from 1.");
    });
    return items.values();
  }
}

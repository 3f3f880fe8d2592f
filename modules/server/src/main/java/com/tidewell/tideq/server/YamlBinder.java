package com.tidewell.tideq.server;

import com.google.common.base.Ascii;
import com.google.common.base.Defaults;
import com.google.common.base.Throwables;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.common.primitives.Primitives;
import com.google.common.reflect.TypeToken;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;
import org.snakeyaml.engine.v2.nodes.Tag;

/**
 * Makes records from YAML. A setting's type says how its text is read, and never the text's looks:
 * a zone {@code 1.10} is not the number 1.1. What could be read in two ways is refused.
 */
final class YamlBinder {
  private static final Set<Tag> PLAIN_TAGS =
      Set.of(Tag.MAP, Tag.SEQ, Tag.STR, Tag.INT, Tag.FLOAT, Tag.BOOL, Tag.NULL);
  private static final Set<String> NULLS = Set.of("", "~", "null", "Null", "NULL");

  private YamlBinder() {}

  static <T> T bind(Node document, Class<T> type) {
    return type.cast(record(document, type, "the file"));
  }

  static boolean isNull(Node node) {
    return node instanceof ScalarNode scalar
        && scalar.isPlain()
        && PLAIN_TAGS.contains(node.getTag())
        && NULLS.contains(scalar.getValue());
  }

  static UserException problem(Node at, String text) {
    return new UserException(
        at.getStartMark().map(mark -> "line " + (mark.getLine() + 1) + ": ").orElse("") + text);
  }

  /**
   * @param what how a message names it
   */
  private static Object value(Node node, Type type, String what) {
    if (!PLAIN_TAGS.contains(node.getTag()))
      throw problem(node, what + " has a tag or a variable, and nothing fills those in");
    if (isNull(node)) throw problem(node, what + " is empty");
    Class<?> raw = Primitives.wrap(TypeToken.of(type).getRawType());
    if (raw == List.class) return list(node, argument(type, 0), what);
    if (raw == Map.class) return map(node, argument(type, 1), what);
    if (raw == String.class) return text(node, what);
    if (raw == Boolean.class) return bool(node, what);
    if (raw == Integer.class || raw == Long.class) return number(node, raw, what);
    try {
      return record(node, raw, what);
    } catch (UserException e) {
      // A record's own checks know no lines.
      String text = String.valueOf(e.getMessage());
      throw text.startsWith("line ") ? e : problem(node, text);
    }
  }

  private static Object record(Node node, Class<?> type, String what) {
    var settings = type.getRecordComponents();
    var names = Arrays.stream(settings).map(RecordComponent::getName).sorted().toList();
    var given = entries(node, what);
    // First, since a mistyped name would otherwise be reported as a missing setting.
    given.forEach((name, value) -> {
      if (!names.contains(name)) {
        throw problem(
            value,
            "there is no setting '%s'. The settings here are %s."
                .formatted(name, String.join(", ", names)));
      }
    });
    var values = new ArrayList<@Nullable Object>();
    for (var setting : settings) {
      var value = given.get(setting.getName());
      values.add(
          value == null || isNull(value)
              ? Defaults.defaultValue(setting.getType())
              : value(value, setting.getGenericType(), "setting '" + setting.getName() + "'"));
    }
    try {
      var types = Arrays.stream(settings).map(RecordComponent::getType).toArray(Class<?>[]::new);
      var constructor = type.getDeclaredConstructor(types);
      constructor.setAccessible(true);
      return constructor.newInstance(values.toArray());
    } catch (InvocationTargetException e) {
      Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
      throw new IllegalStateException(e);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(type + " cannot be made", e);
    }
  }

  private static Map<String, Node> entries(Node node, String what) {
    if (!(node instanceof MappingNode mapping))
      throw problem(node, what + " must hold settings, as lines of 'name: value'");
    var entries = new LinkedHashMap<String, Node>();
    for (var entry : mapping.getValue()) {
      String name = text(entry.getKeyNode(), "a setting's name");
      if (entries.put(name, entry.getValueNode()) != null)
        throw problem(entry.getKeyNode(), "setting '" + name + "' is given twice");
    }
    return entries;
  }

  private static Map<String, Object> map(Node node, Type valueType, String what) {
    var values = new LinkedHashMap<String, Object>();
    entries(node, what)
        .forEach((name, each) -> values.put(name, value(each, valueType, "'" + name + "'")));
    return values;
  }

  private static List<Object> list(Node node, Type entryType, String what) {
    if (!(node instanceof SequenceNode entries))
      throw problem(node, what + " must be a list of entries, each beginning with '- '");
    return entries.getValue().stream()
        .map(entry -> value(entry, entryType, "an entry of " + what))
        .toList();
  }

  private static String text(Node node, String what) {
    if (!(node instanceof ScalarNode scalar)) throw problem(node, what + " must be one value");
    boolean isWrapped =
        node.getStartMark().orElseThrow().getLine() != node.getEndMark().orElseThrow().getLine();
    if (scalar.isPlain() && isWrapped)
      throw problem(node, what + " runs on into the next line, which is indented too far");
    return scalar.getValue();
  }

  private static boolean bool(Node node, String what) {
    return switch (Ascii.toLowerCase(text(node, what))) {
      case "true" -> true;
      case "false" -> false;
      default -> throw problem(node, what + " must be true or false");
    };
  }

  /** With a leading zero it would be octal in YAML 1.1, and decimal in 1.2. */
  private static Number number(Node node, Class<?> type, String what) {
    String text = text(node, what);
    if (!text.matches("-?(0|[1-9][0-9]*)"))
      throw problem(node, what + " must be a whole number, without a unit or a leading zero");
    Number number;
    if (type == Long.class) number = Longs.tryParse(text);
    else number = Ints.tryParse(text);
    if (number == null) throw problem(node, what + " is too large");
    return number;
  }

  private static Type argument(Type type, int index) {
    return ((ParameterizedType) type).getActualTypeArguments()[index];
  }
}

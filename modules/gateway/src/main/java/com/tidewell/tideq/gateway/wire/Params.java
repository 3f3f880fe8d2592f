package com.tidewell.tideq.gateway.wire;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Ints;
import com.tidewell.tideq.base.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A request's parameters, or a structure within them, in the shape of the JSON protocol. Text stays
 * UTF-8 until a {@code String} is asked for. A missing or mistyped value throws {@link
 * SqsException}.
 */
public final class Params {
  /** Far more than a full batch has. With the depth, it bounds what parsing can allocate. */
  static final int MAX_VALUES = 2_000;

  static final int MAX_DEPTH = 8;
  private static final int MAX_NUMBER_BYTES = 20;
  private static final int MAX_ID_LENGTH = 128;
  private static final CharMatcher ID_CHARACTER = CharMatcher.inRange('!', '~');

  /** Each value is {@code Bytes}, {@code Params} or a {@code List} of values. */
  private final Map<String, Object> values;

  Params(Map<String, Object> values) {
    this.values = values;
  }

  public Set<String> names() {
    return values.keySet();
  }

  public boolean has(String name) {
    return values.containsKey(name);
  }

  /** The value's bytes, which have not been checked for forbidden characters. */
  public Bytes bytes(String name) {
    var bytes = bytesOrEmpty(name);
    if (bytes.length() == 0) throw missing(name);
    return bytes;
  }

  public Bytes bytesOrEmpty(String name) {
    return as(Bytes.class, name, values.getOrDefault(name, Bytes.EMPTY));
  }

  public String text(String name) {
    return toText(name, bytes(name));
  }

  public @Nullable String optionalText(String name) {
    var value = values.get(name);
    return value == null ? null : toText(name, value);
  }

  /** A group, dedup or attempt ID. Empty if it is absent. */
  public String optionalId(String name) {
    String id = optionalText(name);
    if (id == null) return "";
    if (id.isEmpty() || id.length() > MAX_ID_LENGTH || !ID_CHARACTER.matchesAllOf(id)) {
      throw invalid(name, "It has from 1 to 128 ASCII letters, digits and punctuation marks.");
    }
    return id;
  }

  public int integer(String name, int min, int max) {
    var digits = bytes(name);
    Integer value = digits.length() > MAX_NUMBER_BYTES ? null : Ints.tryParse(digits.asUtf8());
    if (value == null || value < min || value > max) {
      throw invalid(name, "It must be a whole number from " + min + " to " + max + ".");
    }
    return value;
  }

  public int integer(String name, int min, int max, int ifAbsent) {
    return has(name) ? integer(name, min, max) : ifAbsent;
  }

  /** Empty if it is absent, like the other collections. */
  public Params structure(String name) {
    var value = values.get(name);
    return value == null ? new Params(Map.of()) : as(Params.class, name, value);
  }

  public List<Params> structures(String name) {
    return list(name, value -> as(Params.class, name, value));
  }

  public List<String> texts(String name) {
    return list(name, value -> toText(name, value));
  }

  public SortedMap<String, String> textMap(String name) {
    var map = new TreeMap<String, String>();
    structure(name)
        .values
        .forEach((key, value) -> {
          if (!key.codePoints().allMatch(Characters::isAllowed)) throw forbiddenCharacter(name);
          map.put(key, toText(name, value));
        });
    return map;
  }

  public static SqsException missing(String name) {
    return SqsError.MISSING_PARAMETER.because(
        "The request must contain the parameter " + name + ".");
  }

  public static SqsException invalid(String name, String reason) {
    return SqsError.INVALID_PARAMETER.because(
        "The value of the parameter " + name + " is invalid. " + reason);
  }

  static SqsException tooComplex() {
    return SqsError.MALFORMED_REQUEST.because(
        "The request has too many values, or they are nested too deeply.");
  }

  private <T> List<T> list(String name, Function<Object, T> element) {
    List<?> items = as(List.class, name, values.getOrDefault(name, List.of()));
    var converted = new ArrayList<T>(items.size());
    for (Object item : items) converted.add(element.apply(item));
    return converted;
  }

  private static String toText(String name, Object value) {
    var bytes = as(Bytes.class, name, value);
    if (!Characters.areAllowed(bytes)) throw forbiddenCharacter(name);
    return bytes.asUtf8();
  }

  private static SqsException forbiddenCharacter(String name) {
    return invalid(name, "It contains a character that is not allowed.");
  }

  private static <T> T as(Class<T> type, String name, Object value) {
    if (!type.isInstance(value)) throw invalid(name, "It has the wrong type.");
    return type.cast(value);
  }
}

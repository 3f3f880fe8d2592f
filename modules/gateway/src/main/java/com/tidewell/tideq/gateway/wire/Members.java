package com.tidewell.tideq.gateway.wire;

import static com.tidewell.tideq.gateway.wire.Tape.NONE;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.tidewell.tideq.base.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The members that one of our own actions takes. Were another ignored, a misspelt limit would be no
 * limit.
 */
public final class Members {
  /** In the Query protocol these stand among the members, as do those of a signature. */
  private static final Set<String> ENVELOPE = Set.of("Action", "Version");

  private static final String SIGNATURE = "X-Amz-";
  private static final String TWICE = "It is given twice.";

  /** None holds a structure, so nothing can hide in one. */
  public enum Shape {
    TEXT,
    TEXTS,
    MAP
  }

  private final Map<String, Shape> shapes = new LinkedHashMap<>();

  private Members() {}

  /** From names with spaces between: {@code text}, {@code list[]} and {@code map{}}. */
  public static Members of(String declared) {
    var members = new Members();
    for (String word : Splitter.on(' ').omitEmptyStrings().split(declared)) {
      var shape = word.endsWith("[]") ? Shape.TEXTS : word.endsWith("{}") ? Shape.MAP : Shape.TEXT;
      members.shapes.put(CharMatcher.anyOf("[]{}").trimTrailingFrom(word), shape);
    }
    return members;
  }

  public Map<String, Shape> shapes() {
    return Collections.unmodifiableMap(shapes);
  }

  /**
   * Throws unless each of the request's members is one of these, in its shape, and given once.
   *
   * @param query that of its URL, which is overwritten
   */
  public void check(String action, Params request, Protocol protocol, Bytes query) {
    var fault = faultIn(action, request.tape(), protocol);
    if (fault == null && protocol == Protocol.JSON) fault = faultInUnread(query);
    // Every other attempt at its call had the same members.
    if (fault != null) throw fault.conclusively();
  }

  private @Nullable SqsException faultIn(String action, Tape tape, Protocol protocol) {
    if (tape.stray() != NONE)
      return SqsError.INVALID_PARAMETER.because(
          "An entry of a map has no member " + nameOf(tape, tape.stray()) + ".");
    if (tape.doubled() != NONE) return Params.invalid(nameOf(tape, tape.doubled()), TWICE);
    var seen = new HashSet<String>();
    for (int node = tape.firstChild(Tape.ROOT); node != NONE; node = tape.next(node)) {
      String name = nameOf(tape, node);
      if (protocol != Protocol.JSON && isOfEnvelope(name)) continue;
      var shape = shapes.get(name);
      if (shape == null) return unknown(action, name);
      if (!seen.add(name)) return Params.invalid(name, TWICE);
      if (!has(shape, tape, node)) return Params.wrongType(name);
      if (shape == Shape.MAP && hasDoubledKey(tape, node))
        return Params.invalid(name, "One of its keys is given twice.");
    }
    return null;
  }

  private static @Nullable SqsException faultInUnread(Bytes query) {
    var names = new ArrayList<String>();
    Form.read(
        query,
        (name, _) ->
            names.add(new Slice().set(name.array(), name.offset(), name.length()).abridged()));
    names.removeIf(Members::isOfEnvelope);
    return names.isEmpty()
        ? null
        : SqsError.INVALID_PARAMETER.because(
            "The URL has %s, but a call in JSON takes its members in its body."
                .formatted(names.getFirst()));
  }

  private static boolean isOfEnvelope(String name) {
    return ENVELOPE.contains(name) || name.startsWith(SIGNATURE);
  }

  private static boolean hasDoubledKey(Tape tape, int map) {
    var keys = new HashSet<Bytes>();
    for (int entry = tape.firstChild(map); entry != NONE; entry = tape.next(entry)) {
      if (!keys.add(Bytes.wrap(tape.bytes(), tape.nameStart(entry), tape.nameLength(entry))))
        return true;
    }
    return false;
  }

  private SqsException unknown(String action, String name) {
    return SqsError.INVALID_PARAMETER.because(
        "%s has no member %s. It takes %s."
            .formatted(
                action, name, shapes.isEmpty() ? "none" : String.join(", ", shapes.keySet())));
  }

  private static boolean has(Shape shape, Tape tape, int node) {
    return switch (shape) {
      case TEXT -> tape.isText(node);
      case TEXTS -> tape.kind(node) == Tape.LIST && holdsOnlyTexts(tape, node);
      case MAP -> tape.kind(node) == Tape.STRUCTURE && holdsOnlyTexts(tape, node);
    };
  }

  private static boolean holdsOnlyTexts(Tape tape, int node) {
    int child = tape.firstChild(node);
    while (child != NONE && tape.isText(child)) child = tape.next(child);
    return child == NONE;
  }

  private static String nameOf(Tape tape, int node) {
    return new Slice().set(tape.bytes(), tape.nameStart(node), tape.nameLength(node)).abridged();
  }
}

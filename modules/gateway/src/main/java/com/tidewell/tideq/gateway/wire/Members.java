package com.tidewell.tideq.gateway.wire;

import static com.tidewell.tideq.gateway.wire.Tape.NONE;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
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

  /** Throws unless each of the request's members is one of these, in its shape, and given once. */
  public void check(String action, Params request, Protocol protocol) {
    var fault = faultIn(action, request.tape(), protocol);
    // Every other attempt at its call had the same members.
    if (fault != null) throw fault.conclusively();
  }

  private @Nullable SqsException faultIn(String action, Tape tape, Protocol protocol) {
    if (tape.stray() != NONE)
      return SqsError.INVALID_PARAMETER.because(
          "An entry of a map has no member " + nameOf(tape, tape.stray()) + ".");
    var seen = new HashSet<String>();
    for (int node = tape.firstChild(Tape.ROOT); node != NONE; node = tape.next(node)) {
      String name = nameOf(tape, node);
      if (protocol != Protocol.JSON && (ENVELOPE.contains(name) || name.startsWith(SIGNATURE)))
        continue;
      var shape = shapes.get(name);
      if (shape == null) return unknown(action, name);
      if (!seen.add(name)) return Params.invalid(name, "It is given twice.");
      if (!has(shape, tape, node)) return Params.wrongType(name);
    }
    return null;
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

package com.tidewell.tideq.gateway.wire;

import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes members in any protocol, straight into an answer's buffer. A list has a name in JSON, and
 * its elements one in XML. The methods that take collections are for rare answers.
 */
public abstract sealed class Output permits CborOutput, JsonOutput, XmlOutput {
  public static final String VALUE = "Value";

  /** What SNS calls the items of every list. */
  public static final String MEMBER = "member";

  private static final Encoder UNUSED = new Encoder(0);

  Encoder out = UNUSED;

  Output() {}

  /** Writes the whole body of an action's answer. The request's ID needs no escapes. */
  public final void writeAnswer(Encoder body, String action, Result result, Encodable requestId) {
    out = body;
    try {
      answer(action, result, requestId);
    } finally {
      out = UNUSED;
    }
  }

  final void writeError(Encoder body, SqsException failure, String requestId) {
    out = body;
    error(failure, requestId);
  }

  /** Gives the buffer, for a text that needs no escapes. */
  public abstract Encoder beginText(String name);

  public abstract void endText(String name);

  public abstract void number(String name, long value);

  public abstract void bool(String name, boolean value);

  public abstract void decimal(String name, double value);

  public abstract void time(String name, long epochSeconds);

  public abstract void beginStructure(String name);

  /** Also ends a list's item, under its element's name. */
  public abstract void endStructure(String name);

  public abstract void beginList(String name);

  public abstract void beginItem(String element);

  public abstract void endList();

  /** A map must not be empty. */
  public abstract void beginMap(MapShape shape);

  /** Its value follows, as a text or structure named {@link #VALUE}. */
  public abstract void beginEntry(MapShape shape, Slice key);

  public abstract void endEntry(MapShape shape);

  public abstract void endMap();

  public abstract void texts(String name, String element, List<String> items);

  public abstract void numbers(String name, String element, List<Integer> items);

  /** For checked text that is given as the inside of a JSON string. It overwrites that. */
  public abstract void escapedText(String name, Encoder json);

  abstract void escape(Slice utf8);

  abstract void answer(String action, Result result, Encodable requestId);

  abstract void error(SqsException failure, String requestId);

  /** For text that has been checked for forbidden characters. */
  public final void text(String name, Slice utf8) {
    var _ = beginText(name);
    escape(utf8);
    endText(name);
  }

  public final void text(String name, String value) {
    text(name, Slice.utf8(value));
  }

  public final void optionalText(String name, @Nullable String value) {
    if (value != null) text(name, value);
  }

  public final void structure(String name, Result members) {
    beginStructure(name);
    members.write(this);
    endStructure(name);
  }

  public final void structures(String name, String element, List<? extends Result> items) {
    beginList(name);
    for (var item : items) {
      beginItem(element);
      item.write(this);
      endStructure(element);
    }
    endList();
  }

  public void decimals(String name, double[] values) {
    beginList(name);
    for (double value : values) decimal(MEMBER, value);
    endList();
  }

  public void times(String name, long[] epochSeconds) {
    beginList(name);
    for (long seconds : epochSeconds) time(MEMBER, seconds);
    endList();
  }

  /** Its keys need no escapes. */
  public void decimalMap(String name, Map<String, Double> entries) {
    structure(name, _ -> entries.forEach(this::decimal));
  }

  /** An empty map is left out. */
  public void textMap(MapShape shape, Map<String, String> entries) {
    if (entries.isEmpty()) return;
    beginMap(shape);
    entries.forEach((key, value) -> {
      beginEntry(shape, Slice.utf8(key));
      text(VALUE, value);
      endEntry(shape);
    });
    endMap();
  }
}

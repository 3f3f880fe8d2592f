package com.tidewell.tideq.gateway.wire;

import static com.tidewell.tideq.gateway.wire.Digits.ascii;

import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.http.Words;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;

/** Writes answers of the Query protocol. All text has been checked for forbidden characters. */
final class XmlOutput extends Output {
  private final JsonUnescaper unescaper = new JsonUnescaper();
  private final Slice unescaped = new Slice();
  private final boolean ofSns;

  /** The lists that are open, if they have elements of their own. */
  private final ArrayDeque<String> lists = new ArrayDeque<>();

  XmlOutput(boolean ofSns) {
    this.ofSns = ofSns;
  }

  @Override
  void answer(String action, Result result, Encodable requestId) {
    beginDocument(action);
    if (!result.isNone()) {
      tag("<", action, "Result>");
      result.write(this);
      tag("</", action, "Result>");
    }
    ascii(out, "<ResponseMetadata><RequestId>").value(requestId);
    tag("</RequestId></ResponseMetadata></", action, "Response>");
  }

  @Override
  void error(SqsException failure, String requestId) {
    beginDocument("Error");
    beginStructure("Error");
    text("Type", failure.error().fault());
    text("Code", failure.error().code());
    text("Message", failure.getMessage());
    endStructure("Error");
    text("RequestId", requestId);
    endStructure("ErrorResponse");
  }

  @Override
  public Encoder beginText(String name) {
    beginStructure(name);
    return out;
  }

  @Override
  public void endText(String name) {
    endStructure(name);
  }

  @Override
  public void number(String name, long value) {
    Digits.decimal(beginText(name), value);
    endText(name);
  }

  @Override
  public void bool(String name, boolean value) {
    ascii(beginText(name), Boolean.toString(value));
    endText(name);
  }

  @Override
  public void decimal(String name, double value) {
    text(name, Double.toString(value));
  }

  @Override
  public void time(String name, long epochSeconds) {
    text(name, Instant.ofEpochSecond(epochSeconds).toString());
  }

  @Override
  public void decimalMap(String name, Map<String, Double> entries) {
    beginStructure(name);
    entries.forEach((key, value) ->
        structure(
            "entry",
            _ -> {
              text("key", key);
              decimal("value", value);
            }));
    endStructure(name);
  }

  @Override
  public void beginStructure(String name) {
    ascii(out.u8('<'), name).u8('>');
  }

  @Override
  public void endStructure(String name) {
    ascii(out.u8('<').u8('/'), name).u8('>');
  }

  @Override
  public void beginList(String name) {
    if (!ofSns) return;
    lists.push(name);
    beginStructure(name);
  }

  @Override
  public void beginItem(String element) {
    beginStructure(element);
  }

  @Override
  public void endList() {
    if (ofSns) endStructure(lists.pop());
  }

  @Override
  public void textMap(MapShape shape, Map<String, String> entries) {
    if (!ofSns) {
      super.textMap(shape, entries);
      return;
    }
    beginStructure(shape.member());
    entries.forEach((key, value) ->
        structure(
            "entry",
            _ -> {
              text("key", key);
              text("value", value);
            }));
    endStructure(shape.member());
  }

  @Override
  public void beginMap(MapShape shape) {}

  @Override
  public void beginEntry(MapShape shape, Slice key) {
    beginStructure(shape.element());
    text(shape.key(), key);
  }

  @Override
  public void endEntry(MapShape shape) {
    endStructure(shape.element());
  }

  @Override
  public void endMap() {}

  @Override
  public void texts(String name, String element, List<String> items) {
    for (String item : items) text(element, item);
  }

  @Override
  public void numbers(String name, String element, List<Integer> items) {
    for (int item : items) number(element, item);
  }

  @Override
  public void escapedText(String name, Encoder json) {
    text(name, unescaper.unescape(json, unescaped));
    unescaped.clear();
  }

  @Override
  void escape(Slice utf8) {
    byte[] array = utf8.array();
    int end = utf8.end();
    out.reserve(utf8.length());
    for (int from = utf8.start(); from < end; ) {
      int special = nextSpecial(array, from, end);
      out.raw(array, from, special - from);
      if (special < end) ascii(out, entity(array[special]));
      from = special + 1;
    }
  }

  private void beginDocument(String subject) {
    if (ofSns) lists.clear();
    tag(
        "<?xml version=\"1.0\"?><",
        subject,
        ofSns
            ? "Response xmlns=\"http://sns.amazonaws.com/doc/2010-03-31/\">"
            : "Response xmlns=\"http://queue.amazonaws.com/doc/2012-11-05/\">");
  }

  private void tag(String before, String name, String after) {
    ascii(ascii(ascii(out, before), name), after);
  }

  private static int nextSpecial(byte[] array, int at, int end) {
    for (; at + Long.BYTES <= end; at += Long.BYTES) {
      long marks = markSpecial(Words.get(array, at));
      if (marks != 0) return at + Words.firstMarked(marks);
    }
    while (at < end && markSpecial(array[at] & 0xFF) == 0) at++;
    return at;
  }

  private static long markSpecial(long word) {
    return Words.markEqual(word, '<')
        | Words.markEqual(word, '>')
        | Words.markEqual(word, '&')
        | Words.markEqual(word, '\r');
  }

  private static String entity(byte special) {
    return switch (special) {
      case '<' -> "&lt;";
      case '>' -> "&gt;";
      case '&' -> "&amp;";
      default -> "&#xD;"; // A parser drops a bare carriage return.
    };
  }
}

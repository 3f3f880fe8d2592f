package com.tidewell.tideq.gateway.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.tidewell.tideq.base.Bytes;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes an answer of the Query protocol. All text has been checked for forbidden characters. */
final class XmlOutput implements Output {
  private final ByteBuf buffer;

  private XmlOutput(ByteBuf buffer) {
    this.buffer = buffer;
  }

  static void write(ByteBuf buffer, String root, Result members) {
    var out = new XmlOutput(buffer);
    out.markup(
        "<?xml version=\"1.0\"?><"
            + root
            + " xmlns=\"http://queue.amazonaws.com/doc/2012-11-05/\">");
    members.write(out);
    out.markup("</" + root + ">");
  }

  @Override
  public void text(String name, String value) {
    text(name, Bytes.utf8(value));
  }

  @Override
  public void text(String name, Bytes utf8) {
    markup("<" + name + ">");
    byte[] array = utf8.array();
    int end = utf8.offset() + utf8.length();
    int plainFrom = utf8.offset();
    buffer.ensureWritable(utf8.length());
    for (int at = plainFrom; at < end; at++) {
      String entity = entity(array[at]);
      if (entity == null) continue;
      buffer.writeBytes(array, plainFrom, at - plainFrom);
      markup(entity);
      plainFrom = at + 1;
    }
    buffer.writeBytes(array, plainFrom, end - plainFrom);
    markup("</" + name + ">");
  }

  @Override
  public void number(String name, long value) {
    text(name, Long.toString(value));
  }

  @Override
  public void bool(String name, boolean value) {
    text(name, Boolean.toString(value));
  }

  @Override
  public void structure(String name, Result members) {
    markup("<" + name + ">");
    members.write(this);
    markup("</" + name + ">");
  }

  @Override
  public void structures(String name, String element, List<? extends Result> items) {
    for (var item : items) structure(element, item);
  }

  @Override
  public void texts(String name, String element, List<String> items) {
    for (String item : items) text(element, item);
  }

  @Override
  public void numbers(String name, String element, List<Integer> items) {
    for (int item : items) number(element, item);
  }

  @Override
  public void textMap(MapShape shape, Map<String, String> entries) {
    entries.forEach((key, value) -> entry(shape, key, out -> out.text("Value", value)));
  }

  @Override
  public void structureMap(MapShape shape, Map<String, ? extends Result> entries) {
    entries.forEach((key, value) -> entry(shape, key, out -> out.structure("Value", value)));
  }

  private void entry(MapShape shape, String key, Result value) {
    structure(
        shape.element(),
        out -> {
          out.text(shape.key(), key);
          value.write(out);
        });
  }

  private void markup(String ascii) {
    buffer.writeCharSequence(ascii, ISO_8859_1);
  }

  private static @Nullable String entity(byte b) {
    return switch (b) {
      case '<' -> "&lt;";
      case '>' -> "&gt;";
      case '&' -> "&amp;";
      case '\r' -> "&#xD;"; // A parser drops a bare carriage return.
      default -> null;
    };
  }
}

package com.tidewell.tideq.gateway.wire;

import com.tidewell.tideq.base.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;

/** Writes an answer in JSON 1.0. */
final class JsonOutput implements Output {
  private final JsonGenerator json;

  private JsonOutput(JsonGenerator json) {
    this.json = json;
  }

  static void write(ByteBuf buffer, Result result) {
    OutputStream stream = new ByteBufOutputStream(buffer);
    try (var json = JsonReader.FACTORY.createGenerator(ObjectWriteContext.empty(), stream)) {
      new JsonOutput(json).object(result);
    }
  }

  @Override
  public void text(String name, String value) {
    json.writeStringProperty(name, value);
  }

  @Override
  public void text(String name, Bytes utf8) {
    JsonEscaper.write(json.writeName(name), utf8);
  }

  @Override
  public void number(String name, long value) {
    json.writeNumberProperty(name, value);
  }

  @Override
  public void bool(String name, boolean value) {
    json.writeBooleanProperty(name, value);
  }

  @Override
  public void structure(String name, Result members) {
    json.writeName(name);
    object(members);
  }

  @Override
  public void structures(String name, String element, List<? extends Result> items) {
    json.writeName(name).writeStartArray();
    items.forEach(this::object);
    json.writeEndArray();
  }

  @Override
  public void texts(String name, String element, List<String> items) {
    json.writeName(name).writeStartArray();
    items.forEach(json::writeString);
    json.writeEndArray();
  }

  @Override
  public void numbers(String name, String element, List<Integer> items) {
    json.writeName(name).writeStartArray();
    for (int item : items) json.writeNumber(item);
    json.writeEndArray();
  }

  @Override
  public void textMap(MapShape shape, Map<String, String> entries) {
    if (!entries.isEmpty()) structure(shape.member(), out -> entries.forEach(out::text));
  }

  @Override
  public void structureMap(MapShape shape, Map<String, ? extends Result> entries) {
    if (!entries.isEmpty()) structure(shape.member(), out -> entries.forEach(out::structure));
  }

  private void object(Result members) {
    json.writeStartObject();
    members.write(this);
    json.writeEndObject();
  }
}

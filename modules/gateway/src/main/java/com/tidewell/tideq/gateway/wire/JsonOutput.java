package com.tidewell.tideq.gateway.wire;

import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.List;

/** Writes answers in JSON 1.0. The last byte written is all the state that it needs. */
final class JsonOutput extends Output {
  @Override
  void answer(String action, Result result, Encodable requestId) {
    out.u8('{');
    result.write(this);
    out.u8('}');
  }

  @Override
  void error(SqsException failure, String requestId) {
    out.u8('{');
    text("__type", failure.error().type());
    text("message", failure.getMessage());
    out.u8('}');
  }

  @Override
  public Encoder beginText(String name) {
    return member(name).u8('"');
  }

  @Override
  public void endText(String name) {
    out.u8('"');
  }

  @Override
  public void number(String name, long value) {
    Digits.decimal(member(name), value);
  }

  @Override
  public void bool(String name, boolean value) {
    Digits.ascii(member(name), Boolean.toString(value));
  }

  @Override
  public void decimal(String name, double value) {
    Digits.ascii(member(name), Double.toString(value));
  }

  @Override
  public void time(String name, long epochSeconds) {
    number(name, epochSeconds);
  }

  @Override
  public void decimals(String name, double[] values) {
    beginList(name);
    for (double value : values) Digits.ascii(separated(), Double.toString(value));
    endList();
  }

  @Override
  public void times(String name, long[] epochSeconds) {
    beginList(name);
    for (long seconds : epochSeconds) Digits.decimal(separated(), seconds);
    endList();
  }

  @Override
  public void beginStructure(String name) {
    member(name).u8('{');
  }

  @Override
  public void endStructure(String name) {
    out.u8('}');
  }

  @Override
  public void beginList(String name) {
    member(name).u8('[');
  }

  @Override
  public void beginItem(String element) {
    separated().u8('{');
  }

  @Override
  public void endList() {
    out.u8(']');
  }

  @Override
  public void beginMap(MapShape shape) {
    beginStructure(shape.member());
  }

  @Override
  public void beginEntry(MapShape shape, Slice key) {
    quoted(key);
    out.u8(':');
  }

  @Override
  public void endEntry(MapShape shape) {}

  @Override
  public void endMap() {
    out.u8('}');
  }

  @Override
  public void texts(String name, String element, List<String> items) {
    beginList(name);
    for (String item : items) quoted(Slice.utf8(item));
    endList();
  }

  @Override
  public void numbers(String name, String element, List<Integer> items) {
    beginList(name);
    for (int item : items) Digits.decimal(separated(), item);
    endList();
  }

  @Override
  public void escapedText(String name, Encoder json) {
    beginText(name).raw(json.array(), 0, json.size());
    endText(name);
  }

  @Override
  void escape(Slice utf8) {
    JsonEscaper.write(out, utf8);
  }

  private void quoted(Slice utf8) {
    separated().u8('"');
    escape(utf8);
    out.u8('"');
  }

  /** A map's value has its key for a name already. */
  private Encoder member(String name) {
    return last() == ':' ? out : Digits.ascii(separated().u8('"'), name).u8('"').u8(':');
  }

  private Encoder separated() {
    byte last = last();
    return last == '{' || last == '[' ? out : out.u8(',');
  }

  private byte last() {
    return out.array()[out.size() - 1];
  }
}

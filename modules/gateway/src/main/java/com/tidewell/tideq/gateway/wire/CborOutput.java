package com.tidewell.tideq.gateway.wire;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import java.io.OutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.dataformat.cbor.CBORGenerator;

/** Writes answers in Smithy's RPC v2 CBOR, which only CloudWatch's clients speak. */
final class CborOutput extends Output {
  private static final int EPOCH_SECONDS_TAG = 1;

  private final Encoder text = new Encoder(0);
  private @Nullable CBORGenerator generator;

  @Override
  void answer(String action, Result result, Encodable requestId) {
    document(result);
  }

  @Override
  void error(SqsException failure, String requestId) {
    document(_ -> {
      text("__type", failure.error().type());
      text("message", failure.getMessage());
    });
  }

  @Override
  public Encoder beginText(String name) {
    member(name);
    text.clear();
    return text;
  }

  @Override
  public void endText(String name) {
    cbor().writeUTF8String(text.array(), 0, text.size());
  }

  @Override
  void escape(Slice utf8) {
    text.raw(utf8.array(), utf8.start(), utf8.length());
  }

  @Override
  public void number(String name, long value) {
    member(name).writeNumber(value);
  }

  @Override
  public void bool(String name, boolean value) {
    member(name).writeBoolean(value);
  }

  @Override
  public void decimal(String name, double value) {
    member(name).writeNumber(value);
  }

  @Override
  public void time(String name, long epochSeconds) {
    member(name).writeTag(EPOCH_SECONDS_TAG).writeNumber(epochSeconds);
  }

  @Override
  public void beginStructure(String name) {
    member(name).writeStartObject();
  }

  @Override
  public void endStructure(String name) {
    cbor().writeEndObject();
  }

  @Override
  public void beginList(String name) {
    member(name).writeStartArray();
  }

  @Override
  public void beginItem(String element) {
    cbor().writeStartObject();
  }

  @Override
  public void endList() {
    cbor().writeEndArray();
  }

  @Override
  public void texts(String name, String element, List<String> items) {
    beginList(name);
    items.forEach(item -> text(element, item));
    endList();
  }

  @Override
  public void numbers(String name, String element, List<Integer> items) {
    beginList(name);
    items.forEach(item -> number(element, item));
    endList();
  }

  @Override
  public void beginMap(MapShape shape) {
    throw onlyOfSqs();
  }

  @Override
  public void beginEntry(MapShape shape, Slice key) {
    throw onlyOfSqs();
  }

  @Override
  public void endEntry(MapShape shape) {
    throw onlyOfSqs();
  }

  @Override
  public void endMap() {
    throw onlyOfSqs();
  }

  @Override
  public void escapedText(String name, Encoder json) {
    throw onlyOfSqs();
  }

  private static UnsupportedOperationException onlyOfSqs() {
    return new UnsupportedOperationException("No answer of CloudWatch has messages or attributes");
  }

  private void document(Result members) {
    var stream =
        new OutputStream() {
          @Override
          public void write(int value) {
            out.u8(value);
          }

          @Override
          public void write(byte[] bytes, int offset, int length) {
            out.raw(bytes, offset, length);
          }
        };
    try (var opened = (CBORGenerator) Cbor.MAPPER.createGenerator(stream)) {
      generator = opened;
      opened.writeStartObject();
      members.write(this);
      opened.writeEndObject();
    }
  }

  /** An item of a list has no name. */
  @CanIgnoreReturnValue
  private CBORGenerator member(String name) {
    if (cbor().streamWriteContext().inObject()) cbor().writeName(name);
    return cbor();
  }

  private CBORGenerator cbor() {
    return Invariant.present(generator, "an answer that is being written");
  }
}

package com.tidewell.tideq.gateway.wire;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.dataformat.cbor.CBORFactory;
import tools.jackson.dataformat.cbor.CBORMapper;

/** Turns a request in CBOR into the same in JSON, so that one parser holds both to its rules. */
final class Cbor {
  /** What a request becomes is in no budget, so it must stay small. */
  private static final int MOST_BYTES = 1 << 20;

  private static final int MOST_TOKENS = 40_000;
  private static final int MOST_DEPTH = 16;

  /** Only control characters and references to earlier texts grow by more than this. */
  private static final int MOST_GROWTH = 2;

  private static final int SLACK_BYTES = 1_024;

  static final CBORMapper MAPPER =
      new CBORMapper(
          CBORFactory.builder()
              .streamReadConstraints(
                  StreamReadConstraints.builder()
                      .maxTokenCount(MOST_TOKENS)
                      .maxNestingDepth(MOST_DEPTH)
                      .build())
              .build());

  /** Fails the write that would pass its size. */
  private static final class Room extends OutputStream {
    final ByteBuffer bytes;

    Room(int size) {
      bytes = ByteBuffer.allocate(size);
    }

    @Override
    public void write(int one) throws IOException {
      write(new byte[] {(byte) one}, 0, 1);
    }

    @Override
    public void write(byte[] array, int start, int length) throws IOException {
      if (length > bytes.remaining()) throw new IOException("no room");
      bytes.put(array, start, length);
    }
  }

  private Cbor() {}

  static Slice toJson(Slice body) {
    if (body.length() > MOST_BYTES)
      throw SqsError.MALFORMED_REQUEST.because("A request in CBOR may have at most 1 MiB.");
    var json = new Room(MOST_GROWTH * body.length() + SLACK_BYTES);
    try (var in = MAPPER.createParser(body.array(), body.start(), body.length());
        var out = JsonMapper.shared().createGenerator(json)) {
      if (in.nextToken() != null) out.copyCurrentStructure(in);
      if (in.nextToken() != null) throw malformed();
    } catch (JacksonException _) {
      throw malformed();
    }
    return new Slice().set(json.bytes.array(), 0, json.bytes.position());
  }

  private static SqsException malformed() {
    return SqsError.MALFORMED_REQUEST.because(
        "The request's body is not valid CBOR, or has too many values.");
  }
}

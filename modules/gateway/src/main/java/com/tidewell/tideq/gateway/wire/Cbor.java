package com.tidewell.tideq.gateway.wire;

import java.io.ByteArrayOutputStream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.dataformat.cbor.CBORFactory;
import tools.jackson.dataformat.cbor.CBORMapper;

/** Turns a request in CBOR into the same in JSON, so that one parser holds both to its rules. */
final class Cbor {
  private static final int MOST_TOKENS = 40_000;
  private static final int MOST_DEPTH = 16;

  /** Texts grow the most, and only control characters by more than this. */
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

  private Cbor() {}

  static Slice toJson(Slice body) {
    var json = new ByteArrayOutputStream();
    try (var in = MAPPER.createParser(body.array(), body.start(), body.length());
        var out = JsonMapper.shared().createGenerator(json)) {
      if (in.nextToken() != null) out.copyCurrentStructure(in);
      if (in.nextToken() != null) throw malformed();
    } catch (JacksonException _) {
      throw malformed();
    }
    if (json.size() > MOST_GROWTH * body.length() + SLACK_BYTES) throw Params.tooComplex();
    return new Slice().set(json.toByteArray(), 0, json.size());
  }

  private static SqsException malformed() {
    return SqsError.MALFORMED_REQUEST.because(
        "The request's body is not valid CBOR, or has too many values.");
  }
}

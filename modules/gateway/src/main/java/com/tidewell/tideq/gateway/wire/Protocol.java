package com.tidewell.tideq.gateway.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.http.Header;
import com.tidewell.tideq.gateway.http.RequestHead;

/** How a request is read and its answer written. */
public enum Protocol {
  JSON("application/x-amz-json-1.0", 2),
  QUERY("text/xml; charset=utf-8", 5),
  /**
   * The Query protocol as SNS, IAM and CloudWatch have it, with lists and maps that are not
   * flattened.
   */
  SNS_QUERY("text/xml; charset=utf-8", 5),
  /** Smithy's RPC v2, for CloudWatch alone. The action follows {@link #CBOR_PATH}. */
  CBOR("application/cbor", 1);

  public static final String CBOR_PATH = "/service/GraniteServiceVersion20100801/operation/";

  private static final byte[] CBOR_PATH_BYTES = CBOR_PATH.getBytes(ISO_8859_1);

  private final String contentType;
  private final int mostBytesPerByte;

  Protocol(String contentType, int mostBytesPerByte) {
    this.mostBytesPerByte = mostBytesPerByte;
    this.contentType = contentType;
  }

  public static Protocol of(RequestHead head) {
    if (head.has(Header.X_AMZ_TARGET)) return JSON;
    int prefixEnd = head.pathStart() + CBOR_PATH_BYTES.length;
    return prefixEnd < head.pathEnd() && head.is(head.pathStart(), prefixEnd, CBOR_PATH_BYTES)
        ? CBOR
        : QUERY;
  }

  /** The lines of an answer's head that name it, each with its CRLF. */
  public String headers() {
    return "Content-Type: "
        + contentType
        + "\r\n"
        + (this == CBOR ? "smithy-protocol: rpc-v2-cbor\r\n" : "");
  }

  /** The longest escape of a byte that a message may hold. */
  public int mostBytesPerByte() {
    return mostBytesPerByte;
  }

  /** It serves for one answer after another. */
  public Output newOutput() {
    return switch (this) {
      case JSON -> new JsonOutput();
      case QUERY, SNS_QUERY -> new XmlOutput(this == SNS_QUERY);
      case CBOR -> new CborOutput();
    };
  }

  public void writeError(Encoder body, SqsException failure, String requestId) {
    newOutput().writeError(body, failure, requestId);
  }
}

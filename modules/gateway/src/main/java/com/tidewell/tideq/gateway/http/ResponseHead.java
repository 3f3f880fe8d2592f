package com.tidewell.tideq.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import io.netty.handler.codec.http.HttpResponseStatus;

/** A status line and the headers that many answers share, as bytes that are made once. */
public final class ResponseHead implements Encodable {
  private final Bytes text;

  /** The headers are whole lines, each with its CRLF. */
  public ResponseHead(int status, String headers) {
    text = latin1("HTTP/1.1 " + HttpResponseStatus.valueOf(status) + "\r\n" + headers);
  }

  public static Bytes latin1(String text) {
    return Bytes.wrap(text.getBytes(ISO_8859_1));
  }

  @Override
  public void encode(Encoder out) {
    out.raw(text);
  }
}

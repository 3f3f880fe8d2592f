package com.tidewell.tideq.gateway.http;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encoder;

/** An answer, which writes itself into its loop's buffer. So it can be a reused object. */
public interface Response {
  String PLAIN_TEXT = "Content-Type: text/plain\r\n";

  /** The status line and headers, each with its CRLF, but for Date, Connection and the length. */
  void writeHead(Encoder out);

  void writeBody(Encoder out);

  /** The headers are whole lines, each with its CRLF. */
  static Response of(int status, String headers, Bytes body) {
    var head = new ResponseHead(status, headers);
    return new Response() {
      @Override
      public void writeHead(Encoder out) {
        head.encode(out);
      }

      @Override
      public void writeBody(Encoder out) {
        out.raw(body);
      }
    };
  }

  static Response plain(int status, String text) {
    return of(status, PLAIN_TEXT, Bytes.utf8(text));
  }
}

package com.tidewell.tideq.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.tidewell.tideq.base.Loop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Instant;
import java.util.Date;

/** Puts a response into one buffer. It belongs to one loop. */
final class ResponseEncoder {
  /** The body is written first, after this gap, and the head ends where the body starts. */
  private static final int HEAD_ROOM_BYTES = 512;

  private static final int FIRST_BYTES = 1024;

  private final Loop loop;
  private long dateSeconds = -1;
  private String date = "";

  ResponseEncoder(Loop loop) {
    this.loop = loop;
  }

  ByteBuf encode(
      ByteBufAllocator allocator,
      Response response,
      boolean keepAlive,
      boolean withBody,
      int expectedBytes) {
    var out = allocator.ioBuffer(FIRST_BYTES + expectedBytes).writerIndex(HEAD_ROOM_BYTES);
    try {
      response.body().accept(out);
      byte[] head = head(response, out.writerIndex() - HEAD_ROOM_BYTES, keepAlive);
      int start = HEAD_ROOM_BYTES - head.length;
      return out.setBytes(start, head)
          .setIndex(start, withBody ? out.writerIndex() : HEAD_ROOM_BYTES);
    } catch (RuntimeException e) {
      out.release();
      throw e;
    }
  }

  private byte[] head(Response response, int bodyBytes, boolean keepAlive) {
    String reason = HttpResponseStatus.valueOf(response.status()).reasonPhrase();
    String head =
        "HTTP/1.1 "
            + response.status()
            + " "
            + reason
            + "\r\nContent-Length: "
            + bodyBytes
            + "\r\nDate: "
            + date()
            + "\r\n"
            + response.headers()
            + (keepAlive ? "\r\n" : "Connection: close\r\n\r\n");
    return head.getBytes(ISO_8859_1);
  }

  /** SDKs correct their clocks by it when a signature is refused as too old. */
  private String date() {
    long seconds = loop.wallMillis() / 1000;
    if (seconds != dateSeconds) {
      dateSeconds = seconds;
      date = DateFormatter.format(Date.from(Instant.ofEpochSecond(seconds)));
    }
    return date;
  }
}

package com.tidewell.tideq.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;

/**
 * An answer, whose body is written straight into the buffer that goes to the socket.
 *
 * @param headers whole lines, each with its CRLF
 */
public record Response(int status, String headers, Consumer<ByteBuf> body) {
  public Response withHeader(String name, String value) {
    return new Response(status, headers + name + ": " + value + "\r\n", body);
  }

  public static Response plain(int status, String text) {
    return new Response(
        status, "Content-Type: text/plain\r\n", out -> out.writeCharSequence(text, UTF_8));
  }
}

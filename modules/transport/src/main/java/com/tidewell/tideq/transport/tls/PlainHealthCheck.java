package com.tidewell.tideq.transport.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import java.util.List;

/**
 * Lets a balancer's health check past TLS. In a storm of handshakes its own would wait at both
 * ends, and the balancer would take a busy node for a dead one.
 *
 * <p>Invariant: no byte that a client sends in the clear reaches the server. It gets a constant.
 */
final class PlainHealthCheck extends ByteToMessageDecoder {
  private static final String START = "GET /health/ready?spare=slow HTTP/1.";

  /** The answer to this version ends the connection. */
  private static final String REQUEST = START + "0\r\n\r\n";

  private boolean passed;

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    if (!passed) {
      int length = Math.min(in.readableBytes(), START.length());
      if (!START.startsWith(in.toString(in.readerIndex(), length, ISO_8859_1))) {
        context.pipeline().remove(this);
        return;
      }
      if (length < START.length()) return;
      passed = true;
      context.pipeline().remove(SslHandler.class);
      out.add(Unpooled.copiedBuffer(REQUEST, ISO_8859_1));
    }
    in.skipBytes(in.readableBytes());
  }
}

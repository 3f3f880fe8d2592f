package com.tidewell.tideq.client;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Gathers each HTTP response of one socket into an array, with one copy if its length is given. */
final class AnswerReader extends SimpleChannelInboundHandler<HttpObject> {
  /** Ten messages of 1 MiB with every character escaped still fit. */
  private static final int MAX_BODY_BYTES = 64 << 20;

  /** Hears what happens on the socket. */
  interface Listener {
    void answered(Outcome.Answered answer, boolean keepAlive);

    void broke(String reason);
  }

  private final Listener listener;
  private int status;
  private boolean keepAlive;
  private @Nullable String leader;
  private int leaderId;
  private int viaId;
  private byte[] body = {};
  private int length;

  AnswerReader(Listener listener) {
    this.listener = listener;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) throws IOException {
    if (part.decoderResult().isFailure()) {
      throw new IOException("bad HTTP response", part.decoderResult().cause());
    }
    if (part instanceof HttpResponse head) {
      status = head.status().code();
      leader = head.headers().get("Tideq-Leader");
      leaderId = head.headers().getInt("Tideq-Node", Outcome.Answered.NO_ID);
      viaId = head.headers().getInt("Tideq-Via", Outcome.Answered.NO_ID);
      keepAlive = HttpUtil.isKeepAlive(head);
      body = new byte[bounded(HttpUtil.getContentLength(head, 0L))];
      length = 0;
    }
    if (part instanceof HttpContent content) {
      int more = content.content().readableBytes();
      if (bounded((long) length + more) > body.length) {
        body = Arrays.copyOf(body, 2 * (length + more));
      }
      content.content().readBytes(body, length, more);
      length += more;
    }
    if (part instanceof LastHttpContent) {
      byte[] whole = length == body.length ? body : Arrays.copyOf(body, length);
      listener.answered(Outcome.Answered.of(status, whole, leader, leaderId, viaId), keepAlive);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    listener.broke("connection closed");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    listener.broke(cause.toString());
  }

  private static int bounded(long bytes) throws IOException {
    if (bytes > MAX_BODY_BYTES) {
      throw new IOException("response of " + bytes + " bytes is too large");
    }
    return (int) bytes;
  }
}

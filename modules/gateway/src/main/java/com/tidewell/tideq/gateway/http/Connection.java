package com.tidewell.tideq.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.tidewell.tideq.gateway.http.HttpService.Trouble;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** One client connection: reads a request, waits for its answer, writes that, and starts again. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure on a channel ends in its close.
final class Connection extends ChannelInboundHandlerAdapter {
  /** The largest message, with every byte written as a six-byte JSON escape, and room to spare. */
  private static final int MAX_BODY_BYTES = 7 << 20;

  /** One read can hold thousands of tiny requests, each far larger once it has been decoded. */
  private static final int MAX_PIPELINED_PIECES = 256;

  private static final HttpDecoderConfig DECODING =
      new HttpDecoderConfig()
          .setMaxInitialLineLength(16 << 10)
          .setMaxHeaderSize(16 << 10)
          .setMaxChunkSize(MAX_BODY_BYTES);
  private static final byte[] CONTINUE = "HTTP/1.1 100 Continue\r\n\r\n".getBytes(ISO_8859_1);

  private enum Phase {
    IDLE(600_000),
    READING(10_000),
    /** The request has been refused. Its sender may not look at the answer until all is sent. */
    DISCARDING(10_000),
    /** Longer than any call should take, since calls have deadlines of their own. */
    SERVING(60_000),
    WRITING(30_000),
    CLOSED(0);

    final long limitMillis;

    Phase(long limitMillis) {
      this.limitMillis = limitMillis;
    }
  }

  private final Connections connections;
  private final Channel channel;
  private final MemoryBudget budget;
  private final HttpService service;
  private final ResponseEncoder encoder;

  /** What a client has sent ahead of an answer. Nothing more is read until it has been served. */
  private final ArrayDeque<HttpObject> pipelined = new ArrayDeque<>(0);

  private Phase phase = Phase.IDLE;
  private long deadlineMillis;
  private @Nullable HttpCall call;
  private int maxBodyBytes;
  private boolean draining;

  Connection(
      Connections connections,
      Channel channel,
      MemoryBudget budget,
      HttpService service,
      ResponseEncoder encoder) {
    this.connections = connections;
    this.channel = channel;
    this.budget = budget;
    this.service = service;
    this.encoder = encoder;
  }

  void start() {
    channel.pipeline().addLast(new TimedDecoder(), this);
    channel.closeFuture().addListener(_ -> close());
    enter(Phase.IDLE);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (!(message instanceof HttpObject piece) || phase == Phase.CLOSED) {
      ReferenceCountUtil.release(message);
    } else if (isBusy()) {
      pipelined.add(piece);
      channel.config().setAutoRead(false);
      if (pipelined.size() > MAX_PIPELINED_PIECES) close();
    } else {
      take(piece);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close();
    if (!(cause instanceof IOException)) context.fireExceptionCaught(cause);
  }

  void respond(Response response, HttpRequest head) {
    boolean keepAlive = head.protocolVersion().isKeepAliveDefault() && HttpUtil.isKeepAlive(head);
    var buffer =
        encoder.encode(
            channel.alloc(), response, keepAlive, !head.method().equals(HttpMethod.HEAD));
    call = null;
    write(buffer, keepAlive ? Phase.IDLE : Phase.CLOSED);
  }

  boolean isEncrypted() {
    return channel.pipeline().get(SslHandler.class) != null;
  }

  boolean isOverdue(long nowMillis) {
    return nowMillis >= deadlineMillis;
  }

  void expire() {
    if (phase == Phase.READING) {
      refuse(Trouble.TOO_SLOW, Phase.CLOSED);
    } else {
      close();
    }
  }

  void close() {
    if (phase == Phase.CLOSED) return;
    if (call != null && phase == Phase.READING) call.release();
    var abandoned = call;
    call = null;
    phase = Phase.CLOSED;
    connections.forget(this);
    while (!pipelined.isEmpty()) ReferenceCountUtil.release(pipelined.remove());
    channel.close();
    if (abandoned != null) abandoned.abandon();
  }

  private void take(HttpObject piece) {
    try {
      if (piece.decoderResult().isFailure()) {
        refuse(Trouble.MALFORMED, Phase.CLOSED);
      } else if (piece instanceof HttpRequest head) {
        takeHead(head);
      } else if (piece instanceof HttpContent content) {
        takeContent(content);
      }
    } finally {
      ReferenceCountUtil.release(piece);
    }
  }

  private void takeHead(HttpRequest head) {
    if (phase == Phase.IDLE) enter(Phase.READING);
    if (phase == Phase.CLOSED) return;
    call = new HttpCall(this, head, budget);
    long announced = HttpUtil.getContentLength(head, (long) MAX_BODY_BYTES);
    maxBodyBytes = (int) Math.min(announced, MAX_BODY_BYTES);
    boolean waitsForLeave = HttpUtil.is100ContinueExpected(head);
    if (announced > MAX_BODY_BYTES) {
      refuse(Trouble.TOO_LARGE, waitsForLeave ? Phase.CLOSED : Phase.DISCARDING);
    } else if (waitsForLeave) {
      channel.writeAndFlush(Unpooled.wrappedBuffer(CONTINUE));
    }
  }

  private void takeContent(HttpContent content) {
    boolean last = content instanceof LastHttpContent;
    var afterRefusal = last ? Phase.IDLE : Phase.DISCARDING;
    var current = call;
    if (current == null) {
      if (last) enter(Phase.IDLE);
    } else if (content.content().readableBytes() > maxBodyBytes - current.body().length()) {
      refuse(Trouble.TOO_LARGE, afterRefusal);
    } else if (!current.append(content.content(), maxBodyBytes)) {
      refuse(Trouble.OVERLOADED, afterRefusal);
    } else if (last) {
      enter(Phase.SERVING);
      if (phase == Phase.SERVING) service.serve(current);
    }
  }

  private void refuse(Trouble trouble, Phase next) {
    HttpHeaders headers = EmptyHttpHeaders.INSTANCE;
    if (call != null) {
      headers = call.headers();
      call.release();
      call = null;
    }
    var response = service.refusal(headers, trouble);
    write(encoder.encode(channel.alloc(), response, next != Phase.CLOSED, true), next);
  }

  private void write(ByteBuf buffer, Phase next) {
    int bytes = buffer.readableBytes();
    var written = channel.writeAndFlush(buffer);
    if (written.isDone()) {
      afterWrite(written, next);
    } else {
      enter(Phase.WRITING);
      budget.hold(bytes);
      written.addListener(_ -> {
        budget.release(bytes);
        afterWrite(written, next);
      });
    }
  }

  private void afterWrite(ChannelFuture written, Phase next) {
    if (!written.isSuccess() || next == Phase.CLOSED) {
      close();
    } else {
      enter(next);
      if (!pipelined.isEmpty() && !draining) drain();
    }
  }

  private void drain() {
    draining = true;
    while (!pipelined.isEmpty() && !isBusy()) take(pipelined.remove());
    draining = false;
    if (pipelined.isEmpty()) channel.config().setAutoRead(true);
  }

  private boolean isBusy() {
    return phase == Phase.SERVING || phase == Phase.WRITING;
  }

  /** Reading the clock may reveal a pause and close this connection, which then stays closed. */
  private void enter(Phase next) {
    long now = connections.nowMillis();
    if (phase == Phase.CLOSED) return;
    phase = next;
    deadlineMillis = now + next.limitMillis;
  }

  /** Starts a request's deadline at its first byte, long before a slow head has been decoded. */
  private final class TimedDecoder extends HttpRequestDecoder {
    TimedDecoder() {
      super(DECODING);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
      if (phase == Phase.IDLE) enter(Phase.READING);
      super.channelRead(context, message);
    }
  }
}

package com.tidewell.tideq.gateway.http;

import com.tidewell.tideq.base.CallLimits;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.transport.ClientSocket;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import io.netty.util.NetUtil;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** A client's connection, in either protocol: its socket, and its standing among the others. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure on a channel ends in its close.
abstract sealed class Connection extends ChannelInboundHandlerAdapter
    implements ClientSocket.Listener permits Http1Connection, Http2Connection {
  /** Longer than a call takes, unless it is a long poll, is being held, or its client is slow. */
  static final long LINGER_MILLIS = 1_000;

  /** Past this, requests that wait behind others would have too little of their life left. */
  static final long MAX_BACKLOG_MILLIS = CallLimits.PATIENCE_MILLIS / 2;

  /**
   * How many bytes a connection is counted as, with and without the state of TLS. An idle plain one
   * took 2.1 KB of live heap, by a class histogram before and after 10,000 had each made one
   * request. The figure for TLS is an estimate.
   */
  private static final int PLAIN_BYTES = 2_560;

  private static final int ENCRYPTED_BYTES = 8 << 10;

  /** Goes with a connection that moves to another loop. */
  private static final AttributeKey<Boolean> SIGNED = AttributeKey.valueOf("signed");

  final Connections connections;
  final Channel channel;

  /** Null where there is no epoll. All reads and writes then go through the channel. */
  final @Nullable ClientSocket socket;

  private final boolean encrypted;
  private final int channelHash;
  private final ChannelFutureListener onClose = _ -> close();

  /** The number of open connections that includes this one. */
  private @Nullable ConnectionCount tally;

  private boolean signed;

  Connection(Connections connections, Channel channel) {
    this.connections = connections;
    this.channel = channel;
    channelHash = channel.hashCode();
    encrypted = channel.pipeline().get(SslHandler.class) != null;
    signed = channel.hasAttr(SIGNED);
    socket = ClientSocket.of(channel);
  }

  /** Until it has carried a signed call, an unfinished request or an unread answer is no work. */
  abstract boolean isIdle();

  /** Whether it has begun nothing for a while. */
  abstract boolean isLingering(long nowMillis);

  abstract boolean isServingSince(long millis);

  /** Ends whatever has taken too long. */
  abstract void expire(long nowMillis);

  /** Leaves for the loop where it belongs, if it can do so unnoticed. */
  abstract void move();

  /** Takes no further call once the client has been told so. */
  abstract void retire();

  /** Safe to repeat. */
  abstract void close();

  void start() {
    connections.buffers().lendTo(channel, encrypted);
    channel.pipeline().addLast(this);
    if (socket != null) socket.listen(this);
    channel.closeFuture().addListener(onClose);
    channel.config().setAutoRead(true);
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) {
    try {
      if (message instanceof ByteBuf bytes) read(bytes);
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  @Override
  public final long earliestArrivalMillis() {
    long millis = connections.earliestArrivalMillis();
    return socket == null ? millis : Math.min(millis, socket.earliestArrivalMillis());
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close();
    if (!(cause instanceof IOException)) context.fireExceptionCaught(cause);
  }

  final String remoteAddress() {
    return channel.remoteAddress() instanceof InetSocketAddress address
        ? NetUtil.toSocketAddressString(address)
        : "";
  }

  void countIn(ConnectionCount open, int max) {
    if (!open.equals(tally)) {
      uncount();
      tally = open;
      open.addConnections(1);
    }
    if (open.connections() <= max) return;
    uncount();
    retire();
  }

  /** How many are counted with this one. */
  final int tenantsConnections() {
    return tally == null ? 0 : tally.connections();
  }

  final int channelHash() {
    return channelHash;
  }

  final boolean isEncrypted() {
    return encrypted;
  }

  int footprintBytes() {
    return encrypted ? ENCRYPTED_BYTES : PLAIN_BYTES;
  }

  void markSigned(long account) {
    if (signed) return;
    signed = true;
    connections.trust(this);
  }

  final boolean isSigned() {
    return signed;
  }

  /** For what the socket cannot be offered. */
  final ChannelFuture writeToChannel(Decoder bytes) {
    int count = bytes.remaining();
    return channel.writeAndFlush(
        channel.alloc().ioBuffer(count).writeBytes(bytes.array(), bytes.position(), count));
  }

  /** Leaves the channel open, for another connection to take. */
  final void detach() {
    channel.pipeline().remove(this);
    channel.closeFuture().removeListener(onClose);
    if (signed) channel.attr(SIGNED).set(true);
    forget();
  }

  final void closeChannel() {
    forget();
    if (socket != null) socket.flushBeforeClose();
    channel.close();
  }

  final void uncount() {
    if (tally != null) tally.addConnections(-1);
    tally = null;
  }

  private void forget() {
    connections.forget(this);
    uncount();
  }
}

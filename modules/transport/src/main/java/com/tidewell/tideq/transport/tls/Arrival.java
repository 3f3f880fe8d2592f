package com.tidewell.tideq.transport.tls;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;

/** A connection that has not been served yet. */
final class Arrival extends ChannelInboundHandlerAdapter {
  private static final int UNREAD = -1;
  private static final int HANDSHAKE_RECORD = 22;

  private final Channel channel;
  private final Runnable serve;
  private int firstByte = UNREAD;
  private boolean begun;

  Arrival(Channel channel, Runnable serve) {
    this.channel = channel;
    this.serve = serve;
    channel.pipeline().addLast(this);
  }

  void begin() {
    if (begun) return;
    begun = true;
    if (!channel.isOpen()) return;
    channel.pipeline().remove(this);
    serve.run();
    if (firstByte != UNREAD)
      channel.pipeline().fireChannelRead(Unpooled.buffer(1).writeByte(firstByte));
  }

  /** Netty reads a connection that was reset even while reading is off. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = channel.close();
    if (!(cause instanceof IOException)) context.fireExceptionCaught(cause);
  }

  /** A {@link PlainHealthCheck} wants no handshake, and so need not wait for one. Call it once. */
  void beginIfPlain() {
    if (begun || !channel.isOpen() || !(channel instanceof UnixChannel socket)) return;
    // Netty's own read would take the whole greeting out of the kernel, for thousands that wait.
    ByteBuf first = channel.alloc().directBuffer(1);
    try {
      if (socket.fd().read(first.nioBuffer(0, 1), 0, 1) < 1) return;
      firstByte = first.getUnsignedByte(0);
    } catch (IOException reset) {
      var _ = channel.close();
      return;
    } finally {
      first.release();
    }
    if (firstByte != HANDSHAKE_RECORD) begin();
  }
}

package com.tidewell.tideq.transport;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What both ends of a link do with their input: a {@link Hello}, and then any further frames. */
abstract class LinkHandler extends ChannelInboundHandlerAdapter {
  static final long HELLO_TIMEOUT_MILLIS = 3_000;

  private static final Logger LOG = LoggerFactory.getLogger(LinkHandler.class);

  private final Mesh mesh;
  private final Frames frames = new Frames();
  private @Nullable Hello hello;

  LinkHandler(Mesh mesh) {
    this.mesh = mesh;
  }

  abstract void onHello(Channel channel, Hello hello);

  abstract void onFrame(Hello hello, Bytes frame);

  @Override
  public final void handlerAdded(ChannelHandlerContext context) {
    Runnable giveUp =
        () -> {
          if (hello == null) close(context.channel());
        };
    var _ = context.executor().schedule(giveUp, HELLO_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) {
    var input = (ByteBuf) message;
    try {
      Bytes frame;
      while (context.channel().isOpen()
          && (frame = frames.next(input, hello == null ? Hello.MAX_BYTES : Batch.MAX_BYTES))
              != null) {
        if (hello != null) {
          onFrame(hello, frame);
        } else {
          hello = mesh.checked(Hello.decode(new Decoder(frame)));
          onHello(context.channel(), hello);
        }
      }
    } finally {
      input.release();
    }
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    if (hello != null) mesh.switchboard().linkLost(hello.from());
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      LOG.warn("closing the link with {}: {}", context.channel().remoteAddress(), cause.toString());
    }
    close(context.channel());
  }

  static void close(Channel channel) {
    var _ = channel.close();
  }
}

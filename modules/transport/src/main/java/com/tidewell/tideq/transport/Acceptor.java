package com.tidewell.tideq.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Listens on a port, and deals its connections out in turn to the loops that have time. At the
 * port's limit, further ones wait in the kernel's backlog, where they take no file.
 */
public final class Acceptor extends ChannelInboundHandlerAdapter {
  /** Sets up a new connection, on the thread of the loop with that index. */
  @FunctionalInterface
  public interface Server {
    void serve(Channel channel, int loopIndex);
  }

  private static final Logger LOG = LoggerFactory.getLogger(Acceptor.class);
  private static final int BACKLOG = 16_384;

  /**
   * A dead node's clients all come at once, just when turns are long. Over epoll Netty would take
   * one a turn, unless it is told not to guess whether more are waiting.
   */
  private static final int ACCEPTS_PER_TURN = 1_024;

  private static final long BREATHER_MILLIS = 250;
  private static final long FULL_MILLIS = 2;

  private final List<NettyLoop> loops;
  private final Server server;
  private final ConnectionLimit limit;
  private final MaxMessagesRecvByteBufAllocator accepts =
      new ServerChannelRecvByteBufAllocator().respectMaybeMoreData(false);
  private int next;

  private Acceptor(List<NettyLoop> loops, ConnectionLimit limit, Server server) {
    this.limit = limit;
    this.loops = loops;
    this.server = server;
  }

  /** Returns the listening channel, once it is bound. */
  public static Channel listen(
      InetSocketAddress address, List<NettyLoop> loops, ConnectionLimit limit, Server server)
      throws IOException {
    var listener = Sockets.newListener();
    listener.config().setOption(ChannelOption.SO_REUSEADDR, true);
    listener.config().setOption(ChannelOption.SO_BACKLOG, BACKLOG);
    var acceptor = new Acceptor(loops, limit, server);
    listener.config().setRecvByteBufAllocator(acceptor.accepts);
    acceptor.acceptWhatFits(listener);
    listener.pipeline().addLast(acceptor);
    loops.getLast().events().register(listener).syncUninterruptibly();
    var failure = listener.bind(address).awaitUninterruptibly().cause();
    if (failure != null) {
      throw new IOException(
          "cannot listen on %s:%d (%s)"
              .formatted(address.getHostString(), address.getPort(), failure.getMessage()),
          failure);
    }
    return listener;
  }

  /** Takes a connection off its loop, and has it set up again on one that has time. */
  public static void move(Channel channel, List<NettyLoop> loops, Server server) {
    int index = withTime(loops, ThreadLocalRandom.current().nextInt(loops.size()));
    channel
        .deregister()
        .addListener(_ -> loops.get(index).adopt(channel, () -> server.serve(channel, index)));
  }

  private static int withTime(List<NettyLoop> loops, int preferred) {
    return loops.get(preferred).isAboveItsShare() ? (preferred + 1) % loops.size() : preferred;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    var channel = (Channel) accepted;
    int index = withTime(loops, next);
    next = (index + 1) % loops.size();
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    limit.reserve();
    loops
        .get(index)
        .adopt(
            channel,
            () -> {
              limit.releaseOnClose(channel);
              server.serve(channel, index);
            });
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (context.channel().config().isAutoRead()) acceptWhatFits(context.channel());
  }

  /** The system may be out of files or of memory. Trying again at once would only spin. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var config = context.channel().config();
    if (!config.isAutoRead()) return;
    LOG.warn("cannot accept connections: {}", cause.toString());
    config.setAutoRead(false);
    loops.getLast().schedule(BREATHER_MILLIS, () -> acceptWhatFits(context.channel()));
  }

  private void acceptWhatFits(Channel listener) {
    int room = limit.room();
    accepts.maxMessagesPerRead(Math.clamp(room, 1, ACCEPTS_PER_TURN));
    listener.config().setAutoRead(room > 0);
    if (room <= 0 && listener.isOpen())
      loops.getLast().schedule(FULL_MILLIS, () -> acceptWhatFits(listener));
  }
}

package com.tidewell.tideq.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Listens on a port, and deals its connections out to the threads in use. At the port's limit,
 * further ones wait in the kernel's backlog, where they take no file.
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

  private final LoopThread thread;
  private final BiConsumer<Channel, Server> dealer;
  private final Server server;
  private final ConnectionLimit limit;
  private final MaxMessagesRecvByteBufAllocator accepts =
      new ServerChannelRecvByteBufAllocator().respectMaybeMoreData(false);

  private Acceptor(
      LoopThread thread, BiConsumer<Channel, Server> dealer, ConnectionLimit limit, Server server) {
    this.thread = thread;
    this.dealer = dealer;
    this.limit = limit;
    this.server = server;
  }

  /** Gives each connection to a loop. Returns the listening channel, once it is bound. */
  public static Channel listen(
      InetSocketAddress address, LoopGroup group, ConnectionLimit limit, Server server)
      throws IOException {
    return bind(address, new Acceptor(group.thread(0), group::addClient, limit, server));
  }

  /** Gives each connection to a thread, and ties no loop to that. */
  static Channel listenForPeers(
      InetSocketAddress address, LoopGroup group, ConnectionLimit limit, Server server)
      throws IOException {
    BiConsumer<Channel, Server> dealer =
        (channel, setUp) -> {
          int index = group.loopOfClient(channel.hashCode());
          group.thread(index).adopt(channel, () -> setUp.serve(channel, index));
        };
    return bind(address, new Acceptor(group.thread(0), dealer, limit, server));
  }

  private static Channel bind(InetSocketAddress address, Acceptor acceptor) throws IOException {
    var listener = Sockets.newListener();
    listener.config().setOption(ChannelOption.SO_REUSEADDR, true);
    listener.config().setOption(ChannelOption.SO_BACKLOG, BACKLOG);
    listener.config().setRecvByteBufAllocator(acceptor.accepts);
    acceptor.acceptWhatFits(listener);
    listener.pipeline().addLast(acceptor);
    acceptor.thread.events().register(listener).syncUninterruptibly();
    var failure = listener.bind(address).awaitUninterruptibly().cause();
    if (failure != null) {
      throw new IOException(
          "cannot listen on %s:%d (%s)"
              .formatted(address.getHostString(), address.getPort(), failure.getMessage()),
          failure);
    }
    return listener;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    var channel = (Channel) accepted;
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    limit.reserve();
    dealer.accept(
        channel,
        (_, index) -> {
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
    thread.schedule(BREATHER_MILLIS, () -> acceptWhatFits(context.channel()));
  }

  private void acceptWhatFits(Channel listener) {
    int room = limit.room();
    accepts.maxMessagesPerRead(Math.clamp(room, 1, ACCEPTS_PER_TURN));
    listener.config().setAutoRead(room > 0);
    if (room <= 0 && listener.isOpen())
      thread.schedule(FULL_MILLIS, () -> acceptWhatFits(listener));
  }
}

package com.tidewell.tideq.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import org.slf4j.LoggerFactory;

/** The kernel interface in use: epoll on Linux, and the JDK's selector elsewhere. */
final class Sockets {
  private static final boolean EPOLL = Epoll.isAvailable();

  /** After a partition, a new connection is quicker than TCP's ever slower retransmissions. */
  private static final int UNACKNOWLEDGED_MILLIS = 4_000;

  static {
    if (!EPOLL) {
      LoggerFactory.getLogger(Sockets.class)
          .warn(
              "Without Netty's epoll library the node uses the JDK's sockets, and copes less well with overload: {}",
              Epoll.unavailabilityCause().toString());
    }
  }

  private Sockets() {}

  static IoHandlerFactory ioHandler() {
    return EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  static ServerChannel newListener() {
    return EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
  }

  static Channel newLink() {
    Channel channel = EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    limitRetransmissions(channel);
    return channel;
  }

  /** The JDK has no such option. */
  static void limitRetransmissions(Channel channel) {
    if (EPOLL)
      channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_MILLIS);
  }
}

package com.tidewell.tideq.client;

import static java.util.Objects.requireNonNull;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The threads that connections run on. Closing it closes them all. */
public final class Client implements AutoCloseable {
  private final EventLoopGroup group;
  private final Map<EventLoop, RequestSigner> signers = new LinkedHashMap<>();

  public Client(int threads) {
    group =
        new MultiThreadIoEventLoopGroup(
            threads,
            new DefaultThreadFactory("tideq-client", /* daemon= */ true),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    group.forEach(loop -> signers.put((EventLoop) loop, new RequestSigner()));
  }

  /** One loop a thread, for callers that keep their own state on the connections' threads. */
  public List<EventLoop> loops() {
    return List.copyOf(signers.keySet());
  }

  /** A connection on the next thread in turn. It dials at its first call. */
  public Connection connection(URI endpoint) {
    return connection(endpoint, group.next());
  }

  /** A connection on one of {@link #loops}. It dials at its first call. */
  public Connection connection(URI endpoint, EventLoop loop) {
    if (!"http".equals(endpoint.getScheme()) || endpoint.getHost() == null) {
      throw new IllegalArgumentException(
          "expected an endpoint like http://host:port, not " + endpoint);
    }
    var bootstrap =
        new Bootstrap()
            .group(loop)
            .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
            .option(ChannelOption.TCP_NODELAY, true)
            .remoteAddress(endpoint.getHost(), endpoint.getPort() < 0 ? 80 : endpoint.getPort());
    return new Connection(endpoint, loop, bootstrap, requireNonNull(signers.get(loop)));
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}

package com.tidewell.tideq.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Real sockets, which share their loop's buffers and are written to directly. */
class SocketTest {
  private static final Pattern LENGTH = Pattern.compile("Content-Length: (\\d+)");

  private final TestNode node = new TestNode();
  private EventLoopGroup thread;
  private SocketAddress address;

  @BeforeEach
  void listen() {
    assumeTrue(Epoll.isAvailable());
    node.call("CreateQueue", "{'QueueName':'jobs'}");
    thread = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    address =
        new ServerBootstrap()
            .group(thread)
            .channel(EpollServerSocketChannel.class)
            .childOption(ChannelOption.SO_SNDBUF, 4_096)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    node.serve(channel);
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel()
            .localAddress();
  }

  @AfterEach
  void stop() {
    if (thread != null) thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void aRequestInPiecesSurvivesTheReadsOfAnotherConnection() throws IOException {
    String slow = node.request("GetQueueUrl", "{'QueueName':'jobs'}");
    String other = node.request("ListQueues", "{'QueueNamePrefix':'none'}");
    try (var first = connect();
        var second = connect()) {
      for (int at = 0; at < slow.length(); at += 7) {
        write(first, slow.substring(at, Math.min(at + 7, slow.length())));
        write(second, other);
        assertThat(read(second).status()).isEqualTo(200);
      }

      assertThat(read(first).text("/QueueUrl")).endsWith("/jobs");
    }
  }

  @Test
  void pipelinedAnswersThatTheSocketTakesInPartsArriveWholeAndInOrder() throws IOException {
    var bodies = new String[] {"a".repeat(60_000), "b".repeat(300_000), "c", "d".repeat(50_000)};
    try (var client = connect()) {
      for (String body : bodies) {
        write(
            client,
            node.request("SendMessage", "{'QueueUrl':'jobs','MessageBody':'" + body + "'}"));
        assertThat(read(client).status()).isEqualTo(200);
      }

      write(client, node.request("ReceiveMessage", "{'QueueUrl':'jobs'}").repeat(bodies.length));

      for (String body : bodies) assertThat(read(client).text("/Messages/0/Body")).isEqualTo(body);
    }
  }

  private Socket connect() throws IOException {
    var socket = new Socket();
    socket.setReceiveBufferSize(4_096);
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(30_000);
    socket.connect(address);
    return socket;
  }

  private static void write(Socket socket, String bytes) throws IOException {
    socket.getOutputStream().write(bytes.getBytes(ISO_8859_1));
  }

  private static Answer read(Socket socket) throws IOException {
    var in = socket.getInputStream();
    var head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      int next = in.read();
      assertThat(next).isNotNegative();
      head.append((char) next);
    }
    int length =
        Integer.parseInt(LENGTH.matcher(head).results().findFirst().orElseThrow().group(1));
    return Answer.parse(head + new String(in.readNBytes(length), ISO_8859_1));
  }
}

package com.tidewell.tideq.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.tidewell.tideq.transport.Acceptor;
import com.tidewell.tideq.transport.ConnectionLimit;
import com.tidewell.tideq.transport.LoopGroup;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Real sockets, which share their loop's buffers and are written to directly. */
class SocketTest {
  private static final Pattern LENGTH = Pattern.compile("Content-Length: (\\d+)");

  private final TestNode node = new TestNode();
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
  private LoopGroup group;
  private SocketAddress address;

  @BeforeEach
  void listen() throws IOException {
    assumeTrue(Epoll.isAvailable());
    node.call("CreateQueue", "{'QueueName':'jobs'}");
    group = new LoopGroup(1, failures::add);
    Acceptor.Server server =
        (channel, _) -> {
          channel.config().setOption(ChannelOption.SO_SNDBUF, 4_096);
          node.serve(channel);
        };
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    address = Acceptor.listen(anyPort, group, new ConnectionLimit(100), server).localAddress();
  }

  @AfterEach
  void stop() {
    if (group != null) group.close();
    assertThat(failures).isEmpty();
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

  @Test
  void aClientThatHasClosedItsSideStillGetsAnAnswerThatNeedsNoWait() throws IOException {
    for (int i = 0; i < 50; i++) {
      try (var client = connect()) {
        write(client, "POST / HTTP/1.1\r\nContent-Length: 0\r\n\r\n");
        client.shutdownOutput();

        assertThat(read(client).status()).isBetween(400, 499);
      }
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

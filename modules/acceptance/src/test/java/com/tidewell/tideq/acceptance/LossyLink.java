package com.tidewell.tideq.acceptance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/** A way to a node, on loopback. A connection loses its answers once a certain text has passed. */
final class LossyLink implements AutoCloseable {
  /** In a request, or in the answer itself. Empty for none. */
  volatile String losesAnswerAt = "";

  final AtomicInteger lost = new AtomicInteger();
  private final ServerSocket door = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());

  LossyLink(URI node) throws IOException {
    Thread.startVirtualThread(() -> {
      try {
        while (true) join(door.accept(), new Socket(node.getHost(), node.getPort()));
      } catch (IOException _) {
        // It has been closed.
      }
    });
  }

  String endpoint() {
    return "http://localhost:" + door.getLocalPort();
  }

  private void join(Socket client, Socket node) {
    var isLossy = new AtomicBoolean();
    Predicate<String> loses =
        text -> {
          String mark = losesAnswerAt;
          if (!mark.isEmpty() && text.contains(mark)) isLossy.set(true);
          return isLossy.get();
        };
    relay(
        client,
        node,
        request -> {
          var _ = loses.test(request);
          return false;
        });
    relay(node, client, loses);
  }

  private void relay(Socket from, Socket to, Predicate<String> loses) {
    Thread.startVirtualThread(() -> {
      try (from;
          to) {
        var bytes = new byte[1 << 16];
        for (int count; (count = from.getInputStream().read(bytes)) > 0; ) {
          if (loses.test(new String(bytes, 0, count, ISO_8859_1))) lost.incrementAndGet();
          else to.getOutputStream().write(bytes, 0, count);
        }
      } catch (IOException _) {
        // One side has hung up, and now the other knows.
      }
    });
  }

  @Override
  public void close() throws IOException {
    door.close();
  }
}

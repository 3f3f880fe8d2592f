package com.tidewell.tideq.acceptance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Base64;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** An HTTP proxy that demands a login, and leads every tunnel to one port on loopback. */
final class TunnelProxy implements AutoCloseable {
  static final String LOGIN = "ops:sesame";

  /** The hosts and ports that were asked for. */
  final Set<String> targets = ConcurrentHashMap.newKeySet();

  private final ServerSocket server = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
  private final int port;

  TunnelProxy(int port) throws IOException {
    this.port = port;
    Thread.startVirtualThread(this::accept);
  }

  String url(String login) {
    return "http://" + login + "@127.0.0.1:" + server.getLocalPort();
  }

  private void accept() {
    try {
      while (true) {
        var client = server.accept();
        Thread.startVirtualThread(() -> serve(client));
      }
    } catch (IOException _) {
      // It was closed.
    }
  }

  private void serve(Socket client) {
    try (client) {
      var head = new StringBuilder();
      while (head.indexOf("\r\n\r\n") < 0) {
        int next = client.getInputStream().read();
        if (next < 0) return;
        head.append((char) next);
      }
      if (head.indexOf(Base64.getEncoder().encodeToString(LOGIN.getBytes(ISO_8859_1))) < 0) {
        answer(client, "407 Proxy Authentication Required\r\nContent-Length: 0");
        return;
      }
      targets.add(head.substring("CONNECT ".length(), head.indexOf(" HTTP/")));
      var far = new Socket(InetAddress.getLoopbackAddress(), port);
      answer(client, "200 Connection established");
      Thread.startVirtualThread(() -> copy(client, far));
      copy(far, client);
    } catch (IOException _) {
      // The client sees its connection end.
    }
  }

  private static void answer(Socket client, String status) throws IOException {
    client.getOutputStream().write(("HTTP/1.1 " + status + "\r\n\r\n").getBytes(ISO_8859_1));
  }

  private static void copy(Socket from, Socket to) {
    try (to) {
      from.getInputStream().transferTo(to.getOutputStream());
    } catch (IOException _) {
      // Either end has hung up.
    }
  }

  @Override
  public void close() throws IOException {
    server.close();
  }
}

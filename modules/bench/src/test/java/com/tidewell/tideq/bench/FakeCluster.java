package com.tidewell.tideq.bench;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.client.Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Three HTTP ports in front of one {@link FakeQueues}. A retried call gets its first answer. */
final class FakeCluster implements AutoCloseable {
  final FakeQueues queues = new FakeQueues();

  /** Runs before each call, with its action, and may hold it up. */
  volatile Consumer<String> beforeCall = _ -> {};

  /** Picks the actions that take effect and then lose their answer, at the first attempt. */
  volatile Predicate<String> losesAnswer = _ -> false;

  /** If not 0, the other nodes name this one as every queue's leader. */
  volatile int leader;

  /** If not 0, every answer says that a balancer gave its call to this node. */
  volatile int via;

  final AtomicInteger forwardedCalls = new AtomicInteger();

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<HttpServer> nodes = new ArrayList<>();
  private final Map<String, CompletableFuture<Map<String, ?>>> answers = new ConcurrentHashMap<>();

  FakeCluster() {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    try {
      for (int i = 0; i < 3; i++) {
        var node =
            HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1024, "/", this::serve);
        node.setExecutor(threads);
        node.start();
        nodes.add(node);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  ClusterFile file() {
    return ClusterFile.of(
        new Credentials("admin", "secret"),
        IntStream.range(0, nodes.size())
            .mapToObj(i ->
                new ClusterFile.Node(
                    i + 1,
                    URI.create("http://127.0.0.1:" + nodes.get(i).getAddress().getPort()),
                    null,
                    null))
            .toList());
  }

  void kill(int node) {
    nodes.get(node - 1).stop(0);
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      if (exchange.getRequestURI().getPath().equals("/health/ready")) {
        exchange.sendResponseHeaders(200, -1);
        return;
      }
      String action =
          exchange.getRequestHeaders().getFirst("X-Amz-Target").replaceFirst(".*\\.", "");
      String invocation =
          Objects.requireNonNullElse(
              exchange.getRequestHeaders().getFirst("amz-sdk-invocation-id"),
              UUID.randomUUID().toString());
      JsonNode request = Json.MAPPER.readTree(exchange.getRequestBody().readAllBytes());
      beforeCall.accept(action);
      var first = new CompletableFuture<Map<String, ?>>();
      if (answers.putIfAbsent(invocation, first) == null) {
        first.complete(queues.handle(action, request));
        if (losesAnswer.test(action)) {
          return;
        }
      } else if (action.equals("ChangeMessageVisibility") || action.equals("CreateTenant")) {
        // The receipt is void by now or the name taken, and a retry cannot be told that it did
        // nothing.
        exchange.sendResponseHeaders(503, -1);
        return;
      }
      Map<String, ?> answer = answers.get(invocation).join();
      byte[] body = Json.MAPPER.writeValueAsBytes(answer);
      if (via != 0) exchange.getResponseHeaders().set("Tideq-Via", Integer.toString(via));
      if (leader != 0 && action.endsWith("Message")) nameLeader(exchange);
      exchange.sendResponseHeaders(answer.containsKey("__type") ? 400 : 200, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private void nameLeader(HttpExchange exchange) {
    var endpoint = file().endpoints().get(leader - 1);
    if (endpoint.getPort() == exchange.getLocalAddress().getPort()) return;
    forwardedCalls.incrementAndGet();
    exchange.getResponseHeaders().set("Tideq-Leader", endpoint.toString());
    exchange.getResponseHeaders().set("Tideq-Node", Integer.toString(leader));
  }

  @Override
  public void close() {
    nodes.forEach(node -> node.stop(0));
    threads.shutdownNow();
  }
}

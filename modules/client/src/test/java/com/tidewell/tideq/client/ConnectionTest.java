package com.tidewell.tideq.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ConnectionTest {
  private static final Credentials KEY = new Credentials("AKID", "secret");
  private static final Call CALL = new Call(KEY, Actions.sqs("ListQueues"), "{}".getBytes(UTF_8));

  private final Client client = new Client(1);
  private final List<HttpServer> servers = new ArrayList<>();

  @AfterEach
  void stop() {
    client.close();
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void callsShareOneSocket() throws IOException {
    var connection =
        client.connection(
            serve(exchange -> reply(exchange, 200, "" + exchange.getRemoteAddress().getPort())));

    var first = (Outcome.Answered) connection.call(CALL).join();
    var second = (Outcome.Answered) connection.call(CALL).join();

    assertThat(second.body()).isNotEmpty().isEqualTo(first.body());
  }

  @Test
  void largeChunkedAnswerArrivesWhole() throws IOException {
    String text = "0123456789".repeat(300_000);
    var connection = client.connection(serve(exchange -> reply(exchange, 200, text)));

    assertThat(((Outcome.Answered) connection.call(CALL).join()).body())
        .asString(UTF_8)
        .isEqualTo(text);
  }

  @Test
  void refusedDialIsNeverSent() throws IOException {
    assertThat(client.connection(closedPort()).call(CALL).join())
        .isInstanceOf(Outcome.NeverSent.class);
  }

  @Test
  void hangUpAfterTheRequestIsUnknownAndNotRetried() throws IOException {
    var requests = new AtomicInteger();
    var endpoint =
        serve(exchange -> {
          requests.incrementAndGet();
          exchange.close();
        });

    assertThat(client.connection(endpoint).call(CALL).join()).isInstanceOf(Outcome.Unknown.class);
    assertThat(requests).hasValue(1);
  }

  @Test
  void timeoutIsUnknownAndTheNextCallDialsAgain() throws IOException {
    var silent = new AtomicBoolean(false);
    var connection =
        client.connection(
            serve(exchange -> {
              if (!silent.get()) {
                reply(exchange, 200, "{}");
              }
            }));
    connection.call(CALL).join();

    silent.set(true);
    var unanswered = connection.call(CALL.withTimeout(Duration.ofMillis(100))).join();
    silent.set(false);

    assertThat(unanswered).isEqualTo(new Outcome.Unknown("timed out"));
    assertThat(connection.call(CALL).join().label()).isEqualTo("200");
  }

  @Test
  void blockingClientPassesOverADeadNodeAndNamesTheError() throws IOException {
    var live =
        serve(exchange ->
            reply(
                exchange,
                400,
                "{\"__type\":\"com.amazonaws.sqs#QueueDoesNotExist\",\"message\":\"No such queue.\"}"));

    try (var blocking = new BlockingClient(List.of(closedPort(), live))) {
      assertThatThrownBy(() -> blocking.call(KEY, Actions.sqs("GetQueueUrl"), Map.of()))
          .hasMessage("GetQueueUrl failed with 400 QueueDoesNotExist: No such queue.");
    }
  }

  @Test
  void blockingClientSendsNothingToANodeThatIsHungOrNotReady() throws IOException {
    var paths = new CopyOnWriteArrayList<String>();
    var hung = serve(exchange -> paths.add(exchange.getRequestURI().getPath()));
    var unready =
        serve(exchange -> {
          paths.add(exchange.getRequestURI().getPath());
          reply(exchange, 503, "not ready");
        });
    var ready = serve(exchange -> reply(exchange, 200, "{\"id\": 3}"));

    try (var blocking = new BlockingClient(List.of(hung, unready, ready))) {
      assertThat(blocking.call(KEY, Actions.admin("NodeInfo"), Map.of()).path("id").asInt())
          .isEqualTo(3);
    }
    assertThat(paths).containsOnly("/health/ready");
  }

  private URI serve(HttpHandler handler) throws IOException {
    var server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", handler);
    server.start();
    servers.add(server);
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  private static URI closedPort() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return URI.create("http://127.0.0.1:" + socket.getLocalPort());
    }
  }

  private static void reply(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}

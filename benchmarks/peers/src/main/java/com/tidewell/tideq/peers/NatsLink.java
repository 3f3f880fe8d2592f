package com.tidewell.tideq.peers;

import io.nats.client.Connection;
import io.nats.client.Dispatcher;
import io.nats.client.ErrorListener;
import io.nats.client.Message;
import io.nats.client.NUID;
import io.nats.client.Nats;
import io.nats.client.impl.Headers;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** A pipelined connection to one NATS server. Replies arrive on the subject inbox.KIND.ID. */
final class NatsLink {
  static final int SERVERS = 3;
  private static final int FIRST_PORT = 23100;

  final Connection connection;
  private final Dispatcher dispatcher;
  private final String inbox = "_r" + NUID.nextGlobal();

  /** Moves on to the next server if this one dies. */
  NatsLink(int server) throws IOException, InterruptedException {
    var settings =
        io.nats.client.Options.builder()
            .noRandomize()
            .ignoreDiscoveredServers()
            .reconnectWait(Duration.ofMillis(50))
            .maxReconnects(1000)
            .reconnectBufferSize(-1)
            .maxMessagesInOutgoingQueue(200_000)
            .bufferSize(1 << 20)
            .errorListener(new ErrorListener() {});
    for (int i = 0; i < SERVERS; i++) {
      settings.server("nats://127.0.0.1:" + (FIRST_PORT + (server + i) % SERVERS));
    }
    connection = Nats.connect(settings.build());
    dispatcher = connection.createDispatcher();
    dispatcher.setPendingLimits(0, 0);
  }

  /** Hands {@code handler} each reply of this kind, with the ID that its request gave. */
  void onReply(String kind, ObjIntConsumer<Message> handler)
      throws TimeoutException, InterruptedException {
    String prefix = inbox + "." + kind + ".";
    dispatcher.subscribe(
        prefix + "*",
        reply ->
            handler.accept(reply, Integer.parseInt(reply.getSubject().substring(prefix.length()))));
    connection.flush(Duration.ofSeconds(5));
  }

  /** A pulled message keeps its own subject, so this kind of reply has no ID. */
  void onPulled(Consumer<Message> handler) {
    dispatcher.subscribe(inbox + ".pull", handler::accept);
  }

  void pull(String subject, byte[] request) {
    connection.publish(subject, inbox + ".pull", request);
  }

  void request(String subject, @Nullable Headers headers, byte[] body, String replyKind, int id) {
    connection.publish(subject, inbox + "." + replyKind + "." + id, headers, body);
  }
}

package com.tidewell.tideq.peers;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.BlockingClient;
import com.tidewell.tideq.client.Call;
import com.tidewell.tideq.client.Client;
import com.tidewell.tideq.client.Connection;
import com.tidewell.tideq.client.Credentials;
import com.tidewell.tideq.client.Invocation;
import com.tidewell.tideq.client.Outcome;
import io.netty.channel.EventLoop;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * The SQS JSON protocol, signed, on kept-alive connections. Every queue has standing long polls, in
 * proportion to its traffic, and each poller deletes what it gets before it polls again.
 */
final class SqsPeer implements Peer {
  private static final int RETRY_PAUSE_MILLIS = 25;
  private static final int MAX_LOOPS = 10;

  private final Options options;
  private final Messages messages;
  private final List<URI> endpoints;
  private final Credentials credentials;
  private final Client client =
      new Client(Math.min(MAX_LOOPS, Runtime.getRuntime().availableProcessors()));
  private final List<String> urls = new ArrayList<>();
  private final List<Senders> senders = new ArrayList<>();
  private int linksMade;

  SqsPeer(Options options, Messages messages, List<URI> endpoints, Credentials credentials) {
    this.options = options;
    this.messages = messages;
    this.endpoints = endpoints;
    this.credentials = credentials;
  }

  static String name(int queue) {
    return "q" + queue;
  }

  @Override
  public void open() {
    try (var admin = new BlockingClient(endpoints)) {
      for (int queue = 0; queue < options.queues; queue++) {
        urls.add(
            admin
                .call(credentials, Actions.sqs("CreateQueue"), Map.of("QueueName", name(queue)))
                .required("QueueUrl")
                .asString());
      }
    }
    List<EventLoop> loops = client.loops();
    for (EventLoop loop : loops) {
      var idle = new ArrayDeque<Link>();
      IntStream.range(0, Math.ceilDiv(options.senders, loops.size()))
          .forEach(_ -> idle.add(link(loop)));
      senders.add(new Senders(loop, idle, new ArrayDeque<>()));
    }
    int pollers = 0;
    for (int queue = 0; queue < options.queues; queue++) {
      for (int i = messages.allotment(queue, options.receivers); i > 0; i--) {
        poll(link(loops.get(pollers++ % loops.size())), queue);
      }
    }
  }

  @Override
  public void send(int firstId, int queue) {
    Senders chosen = senders.get(firstId / options.batch % senders.size());
    chosen
        .loop()
        .execute(() -> {
          chosen.waiting().add(firstId);
          sendNext(chosen);
        });
  }

  @Override
  public int hottestLeader() {
    throw new UnsupportedOperationException("the SQS API does not name leaders");
  }

  private void sendNext(Senders from) {
    if (from.idle().isEmpty() || from.waiting().isEmpty()) {
      return;
    }
    Link link = from.idle().pop();
    int firstId = from.waiting().remove();
    List<String> entries =
        IntStream.range(firstId, firstId + options.batch)
            .mapToObj(id -> "\"MessageBody\":\"" + new String(messages.body(id), ISO_8859_1) + "\"")
            .toList();
    link.call(
        batchable("SendMessage", messages.queueOf(firstId), entries),
        _ -> {
          IntStream.range(firstId, firstId + options.batch).forEach(messages::acknowledged);
          from.idle().push(link);
          sendNext(from);
        });
  }

  private void poll(Link link, int queue) {
    link.call(
        call(
            "ReceiveMessage",
            queue,
            "\"WaitTimeSeconds\":20,\"MaxNumberOfMessages\":" + options.batch),
        answer -> {
          var ids = new ArrayList<Integer>();
          var entries = new ArrayList<String>();
          for (JsonNode message : answer.path("Messages")) {
            ids.add(messages.identify(message.required("Body").asString().getBytes(ISO_8859_1)));
            entries.add("\"ReceiptHandle\":" + message.required("ReceiptHandle"));
          }
          ids.forEach(messages::received);
          if (ids.isEmpty()) {
            poll(link, queue);
          } else {
            link.call(
                batchable("DeleteMessage", queue, entries),
                _ -> {
                  ids.forEach(messages::deleted);
                  poll(link, queue);
                });
          }
        });
  }

  private Call batchable(String action, int queue, List<String> entries) {
    if (options.batch == 1) {
      return call(action, queue, entries.getFirst());
    }
    var list = new StringJoiner(",", "\"Entries\":[", "]");
    for (int i = 0; i < entries.size(); i++) {
      list.add("{\"Id\":\"" + i + "\"," + entries.get(i) + "}");
    }
    return call(action + "Batch", queue, list.toString());
  }

  private Call call(String action, int queue, String members) {
    String json = "{\"QueueUrl\":\"" + urls.get(queue) + "\"," + members + "}";
    return new Call(credentials, Actions.sqs(action), json.getBytes(ISO_8859_1))
        .withInvocation(Invocation.first());
  }

  private Link link(EventLoop loop) {
    return new Link(loop, linksMade++ % endpoints.size());
  }

  /** One thread's sending connections, and the sends that wait for one. */
  private record Senders(EventLoop loop, ArrayDeque<Link> idle, Queue<Integer> waiting) {}

  /** A connection that moves on to the next node whenever a call has to be retried. */
  private final class Link {
    private final EventLoop loop;
    private int node;
    private Connection connection;

    Link(EventLoop loop, int node) {
      this.loop = loop;
      this.node = node;
      connection = client.connection(endpoints.get(node), loop);
    }

    /** After a refusal, which counts as an error, {@code done} is not called. */
    void call(Call call, Consumer<JsonNode> done) {
      connection.call(
          call,
          outcome -> {
            if (outcome.isRetryable()) {
              messages.errorUnlessFailingOver(outcome);
              retry(call.nextAttempt(), done);
            } else if (outcome instanceof Outcome.Answered answer) {
              JsonNode result = answer.json();
              if (answer.isSuccess() && result.path("Failed").isEmpty()) {
                done.accept(result);
              } else {
                messages.error(result);
              }
            }
          });
    }

    private void retry(Call call, Consumer<JsonNode> done) {
      connection.close();
      node = (node + 1) % endpoints.size();
      connection = client.connection(endpoints.get(node), loop);
      var _ = loop.schedule(() -> call(call, done), RETRY_PAUSE_MILLIS, TimeUnit.MILLISECONDS);
    }
  }
}

package com.tidewell.tideq.cluster.directory;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;

import com.tidewell.tideq.api.Backend;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.api.topic.Addressee;
import com.tidewell.tideq.api.topic.Publication;
import com.tidewell.tideq.api.topic.QueueLink;
import com.tidewell.tideq.api.topic.Topics;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The queue "billing" subscribes to a topic, with "spare" for what it cannot take, and is the
 * dead-letter queue of "jobs". Clients publish, send and receive, and wait for no change's answer.
 */
final class LinkedQueues {
  static final String TOPIC = Topics.entryName("invoices");
  static final int CURRENT_NODE = 5;
  static final int LAGGING_NODE = 6;

  final TestCluster cluster;
  final List<String> acknowledged = new ArrayList<>();

  /** The acknowledged publishes that began once a client had seen the change. */
  final List<String> publishedLater = new ArrayList<>();

  /** What a receive that began then has got for a second time. */
  final List<String> deliveredTooOften = new ArrayList<>();

  private final Set<String> delivered = new HashSet<>();
  private boolean isSeen;
  private boolean stopped;
  private int calls;

  LinkedQueues(TestCluster cluster) {
    this.cluster = cluster;
    var queues = List.of(cluster.create(4, "billing"), cluster.create(4, "spare"));
    var rule = new Rules.DeadLetter(queues.getFirst().parts().getFirst(), 1);
    cluster.on(
        4,
        node -> node.directory().create(ACCOUNT, "jobs", SETTINGS.withDeadLetter("billing", rule)));
    cluster.on(4, node -> node.directory().create(ACCOUNT, TOPIC, topicOf(queues)));
  }

  static QueueSettings topicOf(List<Queue> queues) {
    return SETTINGS.with(draft -> queues.forEach(queue -> QueueLink.to(queue).putInto(draft)));
  }

  void startClients(Function<Backend, CompletableFuture<Boolean>> seesTheChange) {
    repeat(CURRENT_NODE, node -> seesTheChange.apply(node).thenAccept(sees -> isSeen |= sees));
    for (int id : List.of(CURRENT_NODE, LAGGING_NODE)) {
      repeat(id, this::publish);
      repeat(id, this::work);
    }
  }

  void stopClients() {
    stopped = true;
  }

  CompletableFuture<?> send(Backend node, String name) {
    return call(node, name, _ -> cluster.sendOf("sent " + calls++));
  }

  private void repeat(int id, Function<Backend, CompletableFuture<?>> step) {
    var node = cluster.node(id).backend(1);
    node.loop()
        .execute(() ->
            node.loop()
                .schedule(
                    20,
                    () -> {
                      if (stopped) return;
                      var _ = step.apply(node).whenComplete((_, _) -> repeat(id, step));
                    }));
  }

  private CompletableFuture<Void> publish(Backend node) {
    return publish(node, cluster::sendOf);
  }

  /** It takes its dedup key from the send that {@code like} makes. */
  CompletableFuture<Void> publish(Backend node, Function<String, Call.Send> like) {
    String body = "published " + calls++;
    boolean isLater = isSeen;
    return call(node, TOPIC, topic -> addressed(topic.settings(), body, like.apply(body)))
        .thenRun(() -> {
          acknowledged.add(body);
          if (isLater) publishedLater.add(body);
        });
  }

  /** As a gateway does it, if every policy denies the topic. */
  private Call.Send addressed(QueueSettings topic, String body, Call.Send like) {
    var open =
        QueueLink.in(topic).stream()
            .filter(link -> !link.isBroken() && link.policyHash() == 0)
            .map(link -> Addressee.of(link, true))
            .toList();
    var addressees = open.size() < 2 ? open : List.of(open.getFirst().withFallback(open.getLast()));
    var out = new Encoder(64);
    Publication.begin(out, 0, addressees);
    var key = like.messages().getFirst().key();
    return new Call.Send(
        List.of(
            new Call.Outgoing(
                key, Publication.tagFor(addressees), out.raw(Bytes.utf8(body)).toBytes())));
  }

  /** It releases what it gets, and sends another if there was none. */
  private CompletableFuture<?> work(Backend node) {
    boolean isLater = isSeen;
    return call(node, "jobs", _ -> new Call.Receive(10, 0, 0, ++calls, false))
        .thenCompose(reply -> {
          for (String body : TestCluster.bodies(reply)) {
            if (!delivered.add(body) && isLater) deliveredTooOften.add(body);
          }
          return reply.messages().isEmpty()
              ? send(node, "jobs").thenRun(() -> {})
              : CompletableFuture.allOf();
        });
  }

  private static <R extends Reply> CompletableFuture<R> call(
      Backend node, String name, Function<Queue, Call<R>> call) {
    return node.directory()
        .queue(ACCOUNT, name)
        .thenCompose(
            queue -> node.queues().call(queue, queue.parts().getFirst(), call.apply(queue)));
  }
}

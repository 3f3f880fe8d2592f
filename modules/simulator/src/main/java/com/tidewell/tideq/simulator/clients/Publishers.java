package com.tidewell.tideq.simulator.clients;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.topic.Topics;
import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.simulator.world.Dice;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Publishes to a topic that the history follows. One of its queues gets all, one has a filter, and
 * one comes and goes.
 */
final class Publishers {
  private static final int GROUPS = 3;

  /** So that even a slow repeat ends inside the five minutes of its dedup key. */
  private static final long REPEAT_NANOS = 295_000_000_000L;

  private record Batch(List<Letter> letters, long firstNanos) {}

  private final Client client;
  private final Dice dice;
  private final TestQueue topic;
  private final List<TestQueue> queues = new ArrayList<>();
  private final List<Batch> published = new ArrayList<>();
  private boolean isFickleSubscribed;
  private int changesUnderWay;
  private long lastKey;

  /** It must declare the history's last queues. */
  Publishers(Client client, Tenant tenant) {
    this.client = client;
    dice = client.dice();
    boolean fifo = dice.oneIn(2);
    topic = tenant.declare(Topics.entryName("events"), fifo, null);
    for (String name : List.of("steady", "filtered", "fickle"))
      queues.add(tenant.declare(name, fifo && !dice.oneIn(4), null));
    for (var queue : queues)
      client.history().add(new Event.Subscriber(queue.id(), topic.id(), modulusOf(queue)));
    queues.subList(0, 2).forEach(queue -> change(queue, true));
    awaitChanges();
  }

  List<TestQueue> queues() {
    return queues;
  }

  void publish() {
    var letters =
        Stream.generate(this::write).limit(dice.oneIn(4) ? dice.between(2, 10) : 1).toList();
    published.add(new Batch(letters, client.world().nowNanos()));
    attempt(published.getLast());
  }

  void repeat() {
    if (!published.isEmpty()) attempt(client.anyRecent(published));
  }

  void comeOrGo() {
    if (changesUnderWay > 0) return;
    isFickleSubscribed = !isFickleSubscribed;
    change(queues.getLast(), isFickleSubscribed);
  }

  /** That also changes the topic's link to it. */
  void changeADelay() {
    var queue = dice.anyOf(queues);
    int seconds = queue.declared().fifo() ? 0 : dice.between(0, 2);
    client.wire().update(queue, old -> old.with(draft -> draft.delaySeconds = seconds), _ -> {});
  }

  /** For a healthy cluster. A topic counts a message until every copy of it is settled. */
  void drain() {
    awaitChanges();
    client
        .world()
        .demand(
            "a topic delivers all",
            Workload.PATIENCE_MILLIS,
            () -> client.wire().insist(topic.name(), new Call.Count()).visible() == 0);
  }

  private void awaitChanges() {
    client
        .world()
        .demand("a subscription changes", Workload.PATIENCE_MILLIS, () -> changesUnderWay == 0);
  }

  private int modulusOf(TestQueue queue) {
    return queue.equals(queues.get(1)) ? 3 : 1;
  }

  private void change(TestQueue queue, boolean begins) {
    changesUnderWay++;
    int modulus = begins ? modulusOf(queue) : 0;
    client.<Queue>persist(
        (backend, stamp) ->
            backend
                .directory()
                .update(
                    Wire.ACCOUNT,
                    topic.name(),
                    old -> TestTopic.subscribed(old, queue.name(), modulus),
                    stamp),
        answer -> {
          client.history().subscribed(queue, begins, answer);
          changesUnderWay--;
        });
  }

  private Letter write() {
    int group = topic.declared().fifo() ? dice.between(1, GROUPS) : 0;
    return Letter.write(++lastKey, Letter.newDedupKey(dice), group, 0, dice);
  }

  private void attempt(Batch batch) {
    if (client.world().nowNanos() - batch.firstNanos > REPEAT_NANOS) return;
    client
        .wire()
        .<List<Long>>sendOnRoute(
            topic.name(),
            (via, route) ->
                TestTopic.publish(via, route, batch.letters)
                    .thenApply(sent -> sent.sequences().stream().map(topic::messageId).toList()),
            answer -> {
              client.history().sent(topic, batch.letters, answer);
              if (!answer.ok() && client.wire().flaky && !dice.oneIn(4))
                client.within(1_000, () -> attempt(batch));
            });
  }
}

package com.tidewell.tideq.bench;

import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.Call;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Subscribes each few queues to a topic, publishes in an open loop, and checks that every copy is
 * deleted once, from its own queue. It holds what its {@link TopicLoad}s share.
 */
final class TopicRun {
  private static final long PATIENCE_NANOS = Duration.ofSeconds(60).toNanos();

  final Session session;
  final Queues queues;
  final Bodies bodies;
  final String[] topicArns;
  final Ledger ledger = new Ledger();
  final AtomicLong messages = new AtomicLong();
  final LongAdder acknowledgedCopies = new LongAdder();
  final LongAdder duplicated = new LongAdder();
  final LongAdder changed = new LongAdder();
  final Timer publish = new Timer();
  final Timer publishToReceive = new Timer();
  private final Options options;

  TopicRun(Session session, Queues queues, Bodies bodies) {
    this.session = session;
    this.queues = queues;
    this.bodies = bodies;
    options = session.options;
    topicArns = new String[queues.size() / options.topics.subscribers];
  }

  TopicReport run() {
    double subscribeSeconds = subscribe();
    long startNanos = System.nanoTime();
    var loads =
        IntStream.range(0, options.threads)
            .mapToObj(thread -> new TopicLoad(this, thread, startNanos))
            .toList();
    if (!options.topics.receiveLater) loads.forEach(TopicLoad::startWorkers);
    loads.forEach(TopicLoad::startPublishing);
    var cpu = new ServerCpu(session);
    session.await(() -> System.nanoTime() - startNanos > options.warmup.toNanos());
    publish.reset();
    publishToReceive.reset();
    long cpuMillis = -cpu.millis();
    long copies = -acknowledgedCopies.sum();
    session.await(
        () -> System.nanoTime() - startNanos > options.warmup.plus(options.duration).toNanos());
    cpuMillis += cpu.millis();
    copies += acknowledgedCopies.sum();
    if (options.topics.receiveLater) loads.forEach(TopicLoad::startWorkers);
    session.await(() -> loads.stream().allMatch(TopicLoad::hasPublishedAll));
    long lost = awaitCopies();
    var checks =
        new Checks(lost, duplicated.sum(), changed.sum(), LongStream.of(queues.count()).sum());
    session.callAll(
        topicArns.length, i -> call("DeleteTopic", Map.of("TopicArn", topicArns[i])), (_, _) -> {});
    return new TopicReport(
        subscribeSeconds,
        copies * 1000 / options.duration.toMillis(),
        1e3 * cpuMillis / copies,
        publish.total(),
        options.topics.receiveLater ? null : publishToReceive.total(),
        session.troubles.failedAttempts(),
        checks);
  }

  /** Returns how many seconds it took. Subscriptions are made one after another. */
  private double subscribe() {
    String prefix = UUID.randomUUID() + "-";
    session.callAll(
        topicArns.length,
        i -> call("CreateTopic", Map.of("Name", prefix + i)),
        (made, i) -> topicArns[i] = made.required("TopicArn").asString());
    long startNanos = System.nanoTime();
    for (int queue = 0; queue < queues.size(); queue++) {
      var attributes =
          Map.of(
              "RawMessageDelivery",
              Boolean.toString(!options.topics.notifications),
              "FilterPolicy",
              options.topics.filtered ? "{\"subscriber\": [\"" + queue + "\"]}" : "");
      var request =
          Map.of(
              "TopicArn",
              topicArns[queue / options.topics.subscribers],
              "Protocol",
              "sqs",
              "Endpoint",
              queues.get(queue).arn(),
              "Attributes",
              attributes);
      session.callAll(1, _ -> call("Subscribe", request), (_, _) -> {});
    }
    return (System.nanoTime() - startNanos) / 1e9;
  }

  /** Returns how many never came. */
  private long awaitCopies() {
    long all = messages.get() * options.topics.copiesPerMessage();
    for (long done = -1; done < ledger.completed() && ledger.completed() < all; ) {
      long before = ledger.completed();
      long sinceNanos = System.nanoTime();
      session.await(() ->
          ledger.completed() > before
              || System.nanoTime() - sinceNanos > PATIENCE_NANOS
              || before == all);
      done = before;
    }
    return all - ledger.completed();
  }

  private Call call(String action, Map<String, ?> request) {
    return new Call(
        queues.get(0).tenant(), Actions.sns(action), Json.MAPPER.writeValueAsBytes(request));
  }
}

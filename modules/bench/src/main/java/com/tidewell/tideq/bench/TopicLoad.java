package com.tidewell.tideq.bench;

import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.Call;
import com.tidewell.tideq.client.Invocation;
import com.tidewell.tideq.client.Outcome;
import io.netty.channel.EventLoop;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** One thread's share of a {@link TopicRun}: its publishes, and workers in standing long polls. */
final class TopicLoad {
  /** A worker takes up to ten copies a turn, and so has time to spare. */
  private static final int COPIES_PER_WORKER_SECOND = 100;

  private final TopicRun run;
  private final Options options;
  private final int thread;
  private final long startNanos;
  private final EventLoop loop;
  private final Caller publisher;
  private final Caller workers;
  private final Requests requests;
  private final QueryProtocol query;
  private final DeliveryReader reader;
  private final SplittableRandom random;
  private final int copies;

  /**
   * A message's copies go to neighbouring queues. These are the Zipf weights of such runs, summed.
   */
  private final double[] weights;

  private long dueMicros;
  private volatile boolean publishedAll;

  TopicLoad(TopicRun run, int thread, long startNanos) {
    this.run = run;
    this.thread = thread;
    this.startNanos = startNanos;
    options = run.session.options;
    loop = run.session.client.loops().get(thread);
    publisher = run.session.caller(loop, options.connections / options.threads);
    workers = run.session.caller(loop, Integer.MAX_VALUE);
    requests = new Requests(options, run.bodies);
    query = new QueryProtocol(run.bodies);
    reader = new DeliveryReader(run.bodies);
    random = new SplittableRandom(Seeds.mix(options.seed, thread));
    copies = options.topics.copiesPerMessage();
    weights =
        IntStream.rangeClosed(1, run.queues.size() / copies)
            .mapToDouble(rank -> Math.pow(rank, -options.zipf))
            .toArray();
    Arrays.parallelPrefix(weights, Double::sum);
  }

  void startPublishing() {
    loop.execute(this::publishWhatIsDue);
  }

  boolean hasPublishedAll() {
    return publishedAll;
  }

  void startWorkers() {
    for (int queue = 0, worker = 0; queue < run.queues.size(); queue++) {
      int rank = queue / copies + 1;
      double rate = options.rate * Math.pow(rank, -options.zipf) / weights[weights.length - 1];
      int own = queue;
      for (int i = 0; i <= Math.ceil(rate / COPIES_PER_WORKER_SECOND); i++) {
        if (worker++ % options.threads == thread) loop.execute(() -> receive(own));
      }
    }
  }

  /** The rate is reached half-way through the warm-up. */
  private void publishWhatIsDue() {
    long endMicros = options.warmup.plus(options.duration).toNanos() / 1000;
    while (dueMicros < endMicros && lateNanos(dueMicros) >= 0 && publisher.hasRoom()) {
      publish(new Bodies.Label(run.messages.getAndIncrement(), dueMicros));
      double ramp = Math.clamp(2e3 * (dueMicros + 1) / options.warmup.toNanos(), 0.05, 1);
      dueMicros +=
          Math.round(random.nextExponential() * 1e6 * options.threads / (options.rate * ramp));
    }
    publishedAll = dueMicros >= endMicros;
    if (publishedAll) return;
    var _ =
        loop.schedule(
            this::publishWhatIsDue, Math.max(100_000, -lateNanos(dueMicros)), TimeUnit.NANOSECONDS);
  }

  private void publish(Bodies.Label label) {
    int first = firstQueueOf(label);
    if (options.topics.direct) {
      for (int copy = 0; copy < copies; copy++)
        store(
            requests.send(run.queues.get(first + copy), label.id(), label.dueMicros()),
            label,
            copy,
            1);
      return;
    }
    byte[] form =
        query.publish(
            run.topicArns[first / options.topics.subscribers],
            options.topics.filtered ? first : -1,
            label);
    store(
        new Call(
            run.queues.get(first).tenant(),
            Actions.SNS_QUERY,
            form,
            options.timeout,
            Invocation.first()),
        label,
        0,
        copies);
  }

  private void store(Call call, Bodies.Label label, int firstCopy, int count) {
    demand(
        publisher,
        call,
        _ -> {
          run.publish.record(lateNanos(label.dueMicros()));
          run.acknowledgedCopies.add(count);
          for (int i = 0; i < count; i++)
            run.ledger.acknowledge(label.id() * copies + firstCopy + i);
        });
  }

  private void receive(int queue) {
    var from = run.queues.get(queue);
    demand(
        workers,
        requests.receive(from, Requests.MOST_RECEIVED, Requests.POLL_SECONDS),
        answer -> {
          var deliveries =
              reader.read(options.topics.notifications ? unwrapped(answer.json()) : answer.body());
          for (var delivery : deliveries) {
            var label = delivery.label();
            if (label != null) run.publishToReceive.record(lateNanos(label.dueMicros()));
          }
          if (deliveries.isEmpty()) receive(queue);
          else
            demand(
                workers,
                requests.delete(from, deliveries),
                _ -> {
                  deliveries.forEach(delivery -> noteDeleted(delivery, queue));
                  receive(queue);
                });
        });
  }

  private static byte[] unwrapped(JsonNode answer) {
    for (var message : answer.path("Messages"))
      ((ObjectNode) message)
          .set("Body", Json.MAPPER.readTree(message.path("Body").asString()).path("Message"));
    return Json.MAPPER.writeValueAsBytes(answer);
  }

  private void noteDeleted(Delivery delivery, int queue) {
    var label = delivery.intact() ? delivery.label() : null;
    int copy = label == null ? -1 : queue - firstQueueOf(label);
    if (label == null || copy < 0 || copy >= copies) run.changed.increment();
    else if (!run.ledger.delete(label.id() * copies + copy)) run.duplicated.increment();
  }

  /** It follows from the message's ID, so that a worker can tell a copy that has gone astray. */
  private int firstQueueOf(Bodies.Label label) {
    double point =
        new SplittableRandom(Seeds.mix(~options.seed, label.id()))
            .nextDouble(weights[weights.length - 1]);
    int found = Arrays.binarySearch(weights, point);
    return copies * (found < 0 ? -found - 1 : found);
  }

  private long lateNanos(long sinceMicros) {
    return System.nanoTime() - startNanos - sinceMicros * 1000;
  }

  private void demand(Caller caller, Call call, Consumer<Outcome.Answered> next) {
    caller.call(
        call,
        answer -> {
          if (answer.isSuccess()) next.accept(answer);
          else run.session.troubles.abandon(call, answer);
        });
  }
}

package com.tidewell.tideq.bench;

import static java.util.Objects.requireNonNull;

import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.Call;
import com.tidewell.tideq.client.Credentials;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** This part's queues, in the order of {@link Traffic}, and then any dead-letter queues. */
final class Queues {
  static final List<String> COUNTS =
      List.of(
          "ApproximateNumberOfMessages",
          "ApproximateNumberOfMessagesNotVisible",
          "ApproximateNumberOfMessagesDelayed");

  private final Session session;
  private final BenchQueue[] queues;

  private Queues(Session session, BenchQueue[] queues) {
    this.session = session;
    this.queues = queues;
  }

  /** Creates whatever is missing, and purges what earlier runs left unless it is to be drained. */
  static Queues setUp(Session session) throws IOException {
    long startNanos = System.nanoTime();
    Traffic traffic = session.traffic;
    var tenants = new Tenants(session);
    Set<Integer> wanted =
        IntStream.range(0, traffic.queues())
            .mapToObj(traffic::tenantOf)
            .collect(Collectors.toSet());
    boolean draining = session.options.mode == Options.Mode.DRAIN;
    if (draining && !wanted.stream().allMatch(tenants::isReused)) {
      throw new BenchException("nothing to drain: first run --mode fill with the same options");
    }
    session.say("setting up %,d queues of %,d tenants".formatted(traffic.queues(), wanted.size()));
    Map<Integer, Credentials> keys = tenants.obtain(wanted);
    IntFunction<Credentials> key = queue -> requireNonNull(keys.get(traffic.tenantOf(queue)));
    int sources = traffic.queues();
    var queues = new BenchQueue[session.options.deadLetterPercent > 0 ? 2 * sources : sources];
    var ready = new Queues(session, queues);
    ready.create(sources, queues.length, key);
    ready.create(0, sources, key);
    ready.widen();
    boolean purges =
        session.options.sharesQueue()
            ? session.options.part.number() == 1
            : !draining && wanted.stream().anyMatch(tenants::isReused);
    if (purges) {
      ready.purgeLeftovers();
    }
    session.say("set up in %.1f s".formatted((System.nanoTime() - startNanos) / 1e9));
    return ready;
  }

  private void create(int from, int to, IntFunction<Credentials> key) {
    session.callAll(
        to - from,
        i ->
            new Call(
                key.apply(sourceOf(from + i)),
                Actions.sqs("CreateQueue"),
                Json.MAPPER.writeValueAsBytes(
                    Map.of("QueueName", nameOf(from + i), "Attributes", attributesOf(from + i)))),
        (result, i) ->
            queues[from + i] =
                new BenchQueue(
                    key.apply(sourceOf(from + i)),
                    nameOf(from + i),
                    result.required("QueueUrl").asString()));
  }

  private String nameOf(int queue) {
    int rank = session.traffic.rankOf(sourceOf(queue));
    if (session.options.deadLetterPercent > 0) {
      return (sourceOf(queue) == queue ? "source-" : "dead-") + rank;
    }
    return "queue-" + rank + (session.options.fifoGroups > 0 ? ".fifo" : "");
  }

  private Map<String, String> attributesOf(int queue) {
    var attributes = new TreeMap<String, String>();
    if (session.options.deadLetterPercent > 0 && sourceOf(queue) == queue) {
      var policy =
          Map.of("deadLetterTargetArn", queues[deadLettersOf(queue)].arn(), "maxReceiveCount", 1);
      attributes.put("RedrivePolicy", Json.MAPPER.writeValueAsString(policy));
    }
    if (session.options.fifoGroups > 0) attributes.put("FifoQueue", "true");
    if (session.options.unencrypted) attributes.put("SqsManagedSseEnabled", "false");
    return attributes;
  }

  /** The queue to which this one's messages were sent: itself, unless it holds dead letters. */
  int sourceOf(int queue) {
    return queue % session.traffic.queues();
  }

  int deadLettersOf(int queue) {
    return queue + session.traffic.queues();
  }

  /** A call whose only parameter is a queue's name. */
  static Call byName(String action, Credentials tenant, String name) {
    return new Call(
        tenant, Actions.sqs(action), Json.MAPPER.writeValueAsBytes(Map.of("QueueName", name)));
  }

  BenchQueue get(int queue) {
    return queues[queue];
  }

  int size() {
    return queues.length;
  }

  /** How many messages the server holds in each queue, in any state. */
  long[] count() {
    return count(session, queues);
  }

  static long[] count(Session session, BenchQueue[] queues) {
    var counts = new long[queues.length];
    session.callAll(
        queues.length,
        i -> queues[i].call("GetQueueAttributes", Map.of("AttributeNames", COUNTS)),
        (result, i) ->
            counts[i] =
                COUNTS.stream()
                    .mapToLong(name -> result.required("Attributes").required(name).asLong())
                    .sum());
    return counts;
  }

  private void widen() {
    IntUnaryOperator width =
        queue -> session.options.widthOf(session.traffic.rankOf(sourceOf(queue)));
    int wide =
        (int)
            IntStream.range(0, queues.length)
                .takeWhile(queue -> width.applyAsInt(queue) > 1)
                .count();
    session.callAll(
        wide,
        i ->
            queues[i].call(
                "SetQueueAttributes",
                Map.of("Attributes", Map.of("Width", Integer.toString(width.applyAsInt(i))))),
        (_, _) -> {});
  }

  private void purgeLeftovers() {
    long[] counts = count();
    int[] used = IntStream.range(0, counts.length).filter(queue -> counts[queue] > 0).toArray();
    session.callAll(used.length, i -> queues[used[i]].call("PurgeQueue", Map.of()), (_, _) -> {});
  }
}

package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multimaps;
import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.BlockingClient;
import com.tidewell.tideq.client.Credentials;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * What a {@link SiteLoad} was told, and the rules that a restored site must keep. Any thread may
 * write.
 */
final class SiteLedger {
  static final String TOPIC = "the topic";
  static final List<String> SUBSCRIBERS = List.of("copies", "more-copies");

  private static final List<String> QUEUES =
      List.of(
          "work",
          "dead",
          "work.fifo",
          "dead.fifo",
          "orders.fifo",
          "wide",
          "purged",
          "copies",
          "more-copies");

  /** One that was not answered may take effect at any later time. */
  static final class Span {
    final Instant start = Instant.now();
    volatile Instant end = Instant.MAX;

    void end() {
      end = Instant.now();
    }
  }

  static final class Sent {
    final Span call = new Span();
    final List<Span> deletes = new CopyOnWriteArrayList<>();
    final String queue;
    final String group;

    /** Its send's, and one more for each redrive that a worker has seen. */
    final Set<String> ids = ConcurrentHashMap.newKeySet();

    Sent(String queue, String group) {
      this.queue = queue;
      this.group = group;
    }
  }

  private record Found(String queue, int number, String id, String receipt) {}

  final List<Span> purges = new CopyOnWriteArrayList<>();

  private final Map<Integer, Sent> sends = new ConcurrentHashMap<>();
  private final Map<String, Sent> byId = new ConcurrentHashMap<>();
  private final Set<String> receipts = ConcurrentHashMap.newKeySet();

  static Span begin(List<Span> calls) {
    var call = new Span();
    calls.add(call);
    return call;
  }

  Sent sending(int number, String queue, String group) {
    var sent = new Sent(queue, group);
    sends.put(number, sent);
    return sent;
  }

  void sent(Sent sent, String id) {
    identify(sent, id);
    sent.call.end();
  }

  Sent received(JsonNode message) {
    var sent = sends.get(Integer.valueOf(message.path("Body").asString()));
    identify(sent, message.path("MessageId").asString());
    assertThat(receipts.add(message.path("ReceiptHandle").asString())).as("a new receipt").isTrue();
    return sent;
  }

  /** A message with two IDs has been a dead letter, and has been redriven. */
  boolean hasEveryKind() {
    return purges.stream().anyMatch(purge -> purge.end.isBefore(Instant.MAX))
        && Stream.of("work", "work.fifo")
            .allMatch(queue ->
                sends.values().stream()
                    .anyMatch(sent -> sent.queue.equals(queue) && sent.ids.size() > 1));
  }

  /**
   * Empties the restored site, and judges it.
   *
   * @param cut all that was answered before this time is in it
   */
  void check(DevCluster site, Credentials key, Instant cut) {
    try (var client = new BlockingClient(site.file())) {
      BiFunction<String, Map<String, ?>, JsonNode> call =
          (action, request) -> client.insist(key, Actions.sqs(action), request);
      var found = new ArrayList<Found>();
      // Messages move between queues meanwhile, so all must be empty twice over.
      for (int emptyRounds = 0; emptyRounds < 2; ) {
        boolean isEmpty = true;
        for (var queue : QUEUES) isEmpty &= drain(call, queue, found);
        emptyRounds = isEmpty ? emptyRounds + 1 : 0;
      }
      var byNumber = Multimaps.index(found, Found::number);
      sends.forEach((number, sent) -> check(number, sent, byNumber.get(number), cut));
      checkOrder(found);
      for (var queue : QUEUES) checkNewId(call, queue);
      assertThat(found).extracting(Found::queue).contains("wide", "copies", "orders.fifo");
    }
  }

  private boolean drain(
      BiFunction<String, Map<String, ?>, JsonNode> call, String queue, List<Found> found) {
    var receive = Map.of("QueueUrl", queue, "MaxNumberOfMessages", 10, "VisibilityTimeout", 600);
    var entries = new ArrayList<Map<String, String>>();
    for (var message : call.apply("ReceiveMessage", receive).path("Messages")) {
      var one =
          new Found(
              queue,
              Integer.parseInt(message.path("Body").asString()),
              message.path("MessageId").asString(),
              message.path("ReceiptHandle").asString());
      found.add(one);
      entries.add(Map.of("Id", "e" + entries.size(), "ReceiptHandle", one.receipt));
    }
    if (entries.isEmpty()) {
      var names =
          Stream.of("", "NotVisible", "Delayed")
              .map("ApproximateNumberOfMessages"::concat)
              .toList();
      var counts =
          call.apply("GetQueueAttributes", Map.of("QueueUrl", queue, "AttributeNames", names));
      return counts
          .path("Attributes")
          .valueStream()
          .allMatch(count -> count.asString().equals("0"));
    }
    assertThat(
            call.apply("DeleteMessageBatch", Map.of("QueueUrl", queue, "Entries", entries))
                .path("Failed"))
        .isEmpty();
    return false;
  }

  private void check(int number, Sent sent, List<Found> copies, Instant cut) {
    String what = "message %d of %s, found as %s".formatted(number, sent.queue, copies);
    var places = copies.stream().map(Found::queue).toList();
    boolean isPublished = sent.queue.equals(TOPIC);
    var ends = sent.queue.equals("purged") ? purges : sent.deletes;
    if (places.isEmpty()) {
      boolean mayBeGone = ends.stream().anyMatch(end -> end.end.isAfter(sent.call.start));
      assertThat(mayBeGone || !sent.call.end.isBefore(cut)).as("%s, is not lost", what).isTrue();
      return;
    }
    if (isPublished) assertThat(places).as(what).containsExactlyInAnyOrderElementsOf(SUBSCRIBERS);
    else
      assertThat(places)
          .as(what)
          .singleElement()
          .isIn(sent.queue, sent.queue.replace("work", "dead"));
    assertThat(ends)
        .as("%s, stays gone", what)
        .noneMatch(end ->
            end.end.isBefore(cut)
                && (!sent.queue.equals("purged") || end.start.isAfter(sent.call.end)));
    for (var copy : copies) {
      assertThat(receipts.add(copy.receipt)).as("%s, has a new receipt", what).isTrue();
      // A redrive gives a new ID, and so does a topic's copy.
      boolean keepsId = !isPublished && !sent.queue.startsWith("work") && !sent.ids.isEmpty();
      if (keepsId) assertThat(sent.ids).as(what).containsExactly(copy.id);
      identify(sent, copy.id);
    }
  }

  /** One client sends, so a group's order is that of the numbers, but for sends with no answer. */
  private void checkOrder(List<Found> found) {
    found.stream()
        .filter(one -> one.queue.equals("orders.fifo"))
        .map(Found::number)
        .filter(number -> sends.get(number).call.end.isBefore(Instant.MAX))
        .collect(Collectors.groupingBy(number -> sends.get(number).group))
        .forEach((group, numbers) -> assertThat(numbers).as("the order of %s", group).isSorted());
  }

  /** The old site went on after the cut, and so has given out the numbers that come next. */
  private void checkNewId(BiFunction<String, Map<String, ?>, JsonNode> call, String queue) {
    var request = new HashMap<>(Map.of("QueueUrl", queue, "MessageBody", "new"));
    if (queue.endsWith(".fifo"))
      request.putAll(Map.of("MessageGroupId", "g", "MessageDeduplicationId", "new"));
    identify(new Sent(queue, ""), call.apply("SendMessage", request).path("MessageId").asString());
  }

  private void identify(Sent sent, String id) {
    sent.ids.add(id);
    assertThat(byId.computeIfAbsent(id, _ -> sent)).as("%s is given out once", id).isSameAs(sent);
  }
}

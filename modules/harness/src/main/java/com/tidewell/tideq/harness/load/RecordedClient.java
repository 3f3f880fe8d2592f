package com.tidewell.tideq.harness.load;

import com.tidewell.tideq.client.Invocation;
import com.tidewell.tideq.harness.history.Call;
import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.harness.history.Fingerprint;
import com.tidewell.tideq.harness.history.HistoryWriter;
import com.tidewell.tideq.harness.history.Outcome;
import com.tidewell.tideq.harness.load.Exchange.Result;
import com.tidewell.tideq.harness.support.Report;
import com.tidewell.tideq.harness.support.Wait;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The calls on a queue, each through the node named, and each written to the history. */
public final class RecordedClient {
  private static final int PAGE_ATTEMPTS = 20;

  private final LongAdder deleted = new LongAdder();
  private final Exchange exchange;
  private final Wire wire;
  private final HistoryWriter history;

  public RecordedClient(Wire wire, HistoryWriter history, Report report) {
    this.wire = wire;
    this.history = history;
    exchange = new Exchange(wire, report);
  }

  void use(Exchange.Courier courier) {
    exchange.use(courier);
  }

  /** How many deletes have been acknowledged. */
  public long deleted() {
    return deleted.sum();
  }

  /** Makes one attempt, and says whether every message was acknowledged. */
  public boolean send(TestQueue queue, int node, List<Outgoing> messages) {
    return send(queue, node, messages, null);
  }

  boolean send(
      TestQueue queue, int node, List<Outgoing> messages, @Nullable Invocation invocation) {
    var entries = messages.stream().map(message -> message.toRequest(queue)).toList();
    List<Result> results = exchange.callForEach(queue, node, "SendMessage", entries, invocation);
    for (int i = 0; i < messages.size(); i++) {
      Outgoing message = messages.get(i);
      Result result = results.get(i);
      long body = Fingerprint.of(message.body() + message.attribute());
      long id = fingerprint(result.body(), "MessageId");
      int delayMillis = message.delaySeconds() * 1000;
      // The node is held to its word. Of a batch that is stored in part, the first is.
      Call call = result.saysStored() && i == 0 ? result.call().with(Outcome.OK) : result.call();
      record(result, new Event.Send(call, message.key(), body, message.group(), delayMillis, id));
    }
    return results.stream().allMatch(result -> result.call().ok() || result.saysStored());
  }

  /** One attempt to send under a dedup ID that is used again and again. */
  public void reuse(TestQueue queue, int node, long dedupId) {
    var request =
        Map.of(
            "MessageBody",
            "load",
            "MessageGroupId",
            "loads",
            "MessageDeduplicationId",
            "id-" + dedupId);
    Result result = exchange.call(queue, node, "SendMessage", request, Invocation.first());
    record(
        result, new Event.Reuse(result.call(), dedupId, fingerprint(result.body(), "MessageId")));
  }

  public List<Held> receive(TestQueue queue, int node, int most, int visibilitySeconds) {
    return receive(queue, node, most, visibilitySeconds, 0);
  }

  /** Like an SDK, it repeats a receive whose answer was lost, but only once. */
  List<Held> receive(TestQueue queue, int node, int most, int visibilitySeconds, int waitSeconds) {
    var request =
        Map.of(
            "MaxNumberOfMessages", most,
            "VisibilityTimeout", visibilitySeconds,
            "WaitTimeSeconds", waitSeconds,
            "MessageAttributeNames", List.of("All"),
            "MessageSystemAttributeNames", List.of("ApproximateReceiveCount"));
    var invocation = Invocation.first();
    Result result = exchange.call(queue, node, "ReceiveMessage", request, invocation);
    Call call = result.call();
    if (result.sent() && call.outcome() == Outcome.UNKNOWN) {
      record(result, new Event.Receive(call, visibilitySeconds * 1000, List.of()));
      result = exchange.call(queue, wire.anyNode(), "ReceiveMessage", request, invocation.next());
      call = result.call().since(call);
    }
    List<Held> held = new ArrayList<>();
    List<Event.Delivery> deliveries = new ArrayList<>();
    for (JsonNode message : result.body().path("Messages")) {
      String body = message.path("Body").asString();
      String id = message.path("MessageId").asString();
      String receipt = message.path("ReceiptHandle").asString();
      int count = message.path("Attributes").path("ApproximateReceiveCount").asInt();
      long key = Outgoing.keyOf(body);
      held.add(new Held(queue, key, id, receipt));
      deliveries.add(
          new Event.Delivery(
              key, contentOf(message), Fingerprint.of(id), Fingerprint.of(receipt), count));
    }
    record(result, new Event.Receive(call, visibilitySeconds * 1000, deliveries));
    return held;
  }

  /** Makes one attempt on messages of one queue, and returns those whose outcome is unknown. */
  public List<Held> delete(int node, List<Held> messages) {
    if (messages.isEmpty()) {
      return messages;
    }
    var entries =
        messages.stream().map(m -> Map.<String, Object>of("ReceiptHandle", m.receipt())).toList();
    var results =
        exchange.callForEach(messages.getFirst().queue(), node, "DeleteMessage", entries, null);
    List<Held> unknown = new ArrayList<>();
    for (int i = 0; i < messages.size(); i++) {
      Held message = messages.get(i);
      Call call = results.get(i).call();
      record(
          results.get(i), new Event.Delete(call, message.key(), Fingerprint.of(message.receipt())));
      if (call.ok()) {
        deleted.increment();
      } else if (call.outcome() == Outcome.UNKNOWN) {
        unknown.add(message);
      }
    }
    return unknown;
  }

  public void changeVisibility(int node, Held message, int seconds) {
    var request = Map.of("ReceiptHandle", message.receipt(), "VisibilityTimeout", seconds);
    Result result = exchange.call(message.queue(), node, "ChangeMessageVisibility", request, null);
    long receipt = Fingerprint.of(message.receipt());
    record(
        result, new Event.ChangeVisibility(result.call(), message.key(), receipt, seconds * 1000));
  }

  /** Makes one attempt. */
  public void tryToPurge(TestQueue queue, int node) {
    Result result = exchange.call(queue, node, "PurgeQueue", Map.of(), Invocation.first());
    record(result, new Event.Purge(result.call()));
  }

  /** Retries until it is acknowledged, as an unanswered purge would excuse any later loss. */
  public Call purge(TestQueue queue, int node) {
    var invocation = Invocation.first();
    Call call = exchange.call(queue, node, "PurgeQueue", Map.of(), invocation).call();
    try {
      while (!call.ok() && call.endNanos() - call.startNanos() < Wait.PATIENCE.toNanos()) {
        Wait.millis(100);
        invocation = invocation.next();
        call =
            exchange
                .call(queue, wire.anyNode(), "PurgeQueue", Map.of(), invocation)
                .call()
                .since(call);
      }
    } finally {
      history.add(new Event.Purge(call));
    }
    return call;
  }

  public Optional<Event.Count> count(TestQueue queue, int node) {
    String prefix = "ApproximateNumberOfMessages";
    var names = List.of(prefix, prefix + "NotVisible", prefix + "Delayed");
    Result result =
        exchange.call(queue, node, "GetQueueAttributes", Map.of("AttributeNames", names), null);
    long[] counts =
        names.stream().mapToLong(n -> result.body().path("Attributes").path(n).asLong(0)).toArray();
    var count = new Event.Count(result.call(), counts[0], counts[1], counts[2]);
    record(result, count);
    return result.call().ok() ? Optional.of(count) : Optional.empty();
  }

  public void read(int node, Held message) {
    var request = Map.of("MessageId", message.messageId());
    Result result = exchange.call(message.queue(), node, "GetMessage", request, null);
    long body =
        result.body().has("Message") ? contentOf(result.body().path("Message")) : Fingerprint.NONE;
    record(result, new Event.Read(result.call(), Fingerprint.of(message.messageId()), body));
  }

  /** Asks the node named for the first page and any node for the others. */
  public void list(TestQueue queue, int node, int pageSize, int mostPages) {
    list(queue, node, "ListMessages", Map.of("MaxResults", pageSize), mostPages, _ -> {});
  }

  /** Finds all messages by a text that each has, and deletes or redrives one of them. */
  void findAndRemove(TestQueue queue, int node, @Nullable TestQueue destination) {
    var random = ThreadLocalRandom.current();
    var ids = new ArrayList<String>();
    var search = Map.of("Text", Outgoing.AFTER_KEY, "MaxResults", random.nextInt(1, 100));
    list(queue, node, "SearchMessages", search, PAGE_ATTEMPTS, ids::add);
    if (ids.isEmpty()) {
      return;
    }
    var request = new HashMap<>(Map.of("MessageId", ids.get(random.nextInt(ids.size()))));
    var read = exchange.call(queue, node, "GetMessage", request, null).body().path("Message");
    if (!read.has("Revision")) {
      return;
    }
    request.put("Revision", read.path("Revision").asString());
    if (destination != null) {
      request.put("DestinationArn", destination.arn());
    }
    Wait.millis(random.nextInt(200));
    long key = Outgoing.keyOf(read.path("Body").asString());
    remove(queue, key, destination != null, request);
  }

  private void remove(TestQueue queue, long key, boolean redrives, Map<String, ?> request) {
    String action = redrives ? "RedriveMessageById" : "DeleteMessageById";
    var invocation = Invocation.first();
    Call call = exchange.call(queue, wire.anyNode(), action, request, invocation).call();
    try {
      while (call.outcome() == Outcome.UNKNOWN
          && call.endNanos() - call.startNanos() < Wait.PATIENCE.toNanos()) {
        Wait.millis(100);
        invocation = invocation.next();
        call = exchange.call(queue, wire.anyNode(), action, request, invocation).call().since(call);
      }
    } finally {
      history.add(new Event.Removal(call, key, redrives));
    }
  }

  private void list(
      TestQueue queue,
      int node,
      String action,
      Map<String, ?> members,
      int mostPages,
      Consumer<String> onId) {
    List<Event.Page> pages = new ArrayList<>();
    String token = "";
    boolean complete = false;
    for (int failures = 0; !complete && pages.size() < mostPages && failures < PAGE_ATTEMPTS; ) {
      var request = new HashMap<String, Object>(members);
      if (!token.isEmpty()) {
        request.put("NextToken", token);
      }
      int through = pages.isEmpty() ? node : wire.anyNode();
      Result result = exchange.call(queue, through, action, request, null);
      if (result.call().ok()) {
        var ids = new LongArrayList();
        for (JsonNode message : result.body().path("Messages")) {
          ids.add(fingerprint(message, "MessageId"));
          onId.accept(message.path("MessageId").asString());
        }
        pages.add(new Event.Page(result.call(), ids));
        token = result.body().path("NextToken").asString("");
        complete = token.isEmpty();
      } else if (pages.isEmpty()) {
        record(
            result,
            new Event.Listing(
                queue.id(), List.of(new Event.Page(result.call(), new LongArrayList())), false));
        return;
      } else {
        failures++;
      }
    }
    history.add(new Event.Listing(queue.id(), pages, complete));
  }

  private static long contentOf(JsonNode message) {
    String attribute =
        message.at("/MessageAttributes/" + Outgoing.ATTRIBUTE + "/StringValue").asString("");
    return Fingerprint.of(message.path("Body").asString() + attribute);
  }

  private static long fingerprint(JsonNode object, String member) {
    return object.has(member) ? Fingerprint.of(object.path(member).asString()) : Fingerprint.NONE;
  }

  private void record(Result result, Event event) {
    if (result.sent()) {
      history.add(event);
    }
  }
}

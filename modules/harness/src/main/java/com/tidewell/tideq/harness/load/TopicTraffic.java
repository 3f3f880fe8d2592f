package com.tidewell.tideq.harness.load;

import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.Invocation;
import com.tidewell.tideq.client.Outcome.Answered;
import com.tidewell.tideq.harness.history.Call;
import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.harness.history.Fingerprint;
import com.tidewell.tideq.harness.history.Outcome;
import com.tidewell.tideq.harness.support.Report;
import com.tidewell.tideq.harness.support.Wait;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import tools.jackson.databind.JsonNode;

/** Publishes to one topic. One of its queues gets all, one has a filter, and one comes and goes. */
final class TopicTraffic {
  private static final String FILTER = "{\"remainder\": [0]}";
  private static final int MODULUS = 3;

  private final Wire wire;
  private final Recording recording;
  private final Report report;
  private final Admin.Tenant tenant;
  private final int topic;
  private final String arn;
  private final boolean fifo;
  private final List<TestQueue> queues = new ArrayList<>();

  /** A suffix of {@code .fifo} makes the topic and its queues FIFO. */
  TopicTraffic(Wire wire, Recording recording, Report report, String suffix) {
    this.wire = wire;
    this.recording = recording;
    this.report = report;
    fifo = !suffix.isEmpty();
    topic = recording.queues().declareOther("topic" + suffix);
    queues.add(recording.queues().createSubscriber("steady" + suffix, topic, 1));
    queues.add(recording.queues().createSubscriber("filtered" + suffix, topic, MODULUS));
    queues.add(recording.queues().createSubscriber("fickle" + suffix, topic, 1));
    tenant = queues.getFirst().tenant();
    var request = Map.of("Name", "events" + suffix, "Attributes", Map.of("FifoTopic", "" + fifo));
    arn = insist("CreateTopic", request).path("TopicArn").asString();
  }

  void start(double publishesPerSecond) {
    var _ = subscribe(queues.get(0), "");
    var _ = subscribe(queues.get(1), FILTER);
    var traffic = recording.traffic();
    traffic.start(publishesPerSecond, queues.subList(0, 1), (_, node) -> publishSurely(node));
    traffic.start(publishesPerSecond * 4, queues, recording.jobs()::consumeUnruly);
    traffic.start(5, queues, recording.jobs()::observe);
    traffic.loop(() -> {
      String subscription = subscribe(queues.getLast(), "");
      Wait.millis(ThreadLocalRandom.current().nextInt(2000));
      var _ = change(queues.getLast(), "Unsubscribe", Map.of("SubscriptionArn", subscription));
      Wait.millis(ThreadLocalRandom.current().nextInt(1000));
    });
  }

  void awaitDeliveries() {
    Wait.until(
        "a topic to deliver all",
        () ->
            insist("GetTopicAttributes", Map.of("TopicArn", arn))
                    .at("/Attributes/MessagesWaiting")
                    .asLong()
                == 0);
  }

  private String subscribe(TestQueue queue, String filter) {
    var attributes = Map.of("RawMessageDelivery", "true", "FilterPolicy", filter);
    var request =
        Map.of(
            "TopicArn", arn, "Protocol", "sqs", "Endpoint", queue.arn(), "Attributes", attributes);
    return change(queue, "Subscribe", request).path("SubscriptionArn").asString();
  }

  private JsonNode change(TestQueue queue, String action, Object request) {
    long start = report.nowNanos();
    var outcome = Outcome.UNKNOWN;
    try {
      JsonNode answer = insist(action, request);
      outcome = Outcome.OK;
      return answer;
    } finally {
      var call = new Call(queue.id(), 0, start, report.nowNanos(), outcome);
      recording.history().add(new Event.Subscription(call, action.equals("Subscribe")));
    }
  }

  private void publishSurely(int node) {
    var random = ThreadLocalRandom.current();
    var messages =
        recording
            .jobs()
            .newMessages(
                random.nextInt(5) == 0 ? random.nextInt(2, Jobs.BATCH + 1) : 1,
                random.nextInt(2000));
    var invocation = new AtomicReference<>(Invocation.first());
    if (publish(node, messages, invocation.get())) return;
    var next = wire.retryNodesAfter(node);
    Wait.until(
        "a publish to be acknowledged",
        () -> publish(next.getAsInt(), messages, invocation.updateAndGet(Invocation::next)));
  }

  private boolean publish(int node, List<Outgoing> messages, Invocation invocation) {
    var request =
        Map.of(
            "TopicArn",
            arn,
            "PublishBatchRequestEntries",
            messages.stream().map(this::entry).toList());
    return wire.whenFree(
        node,
        () -> {
          long start = report.nowNanos();
          var result =
              wire.call(node, tenant.key(), Actions.sns("PublishBatch"), request, invocation);
          var stored =
              Wire.resultOf("PublishBatch", result)
                  .map(answer -> answer.path("Successful"))
                  .filter(all -> all.size() == messages.size());
          report.expect(
              !(result instanceof Answered answer) || answer.status() != 500,
              "a publish failed: " + result);
          var call =
              new Call(
                  topic,
                  node,
                  start,
                  report.nowNanos(),
                  stored.isPresent() ? Outcome.OK : Outcome.UNKNOWN);
          for (int i = 0; i < messages.size(); i++) {
            Outgoing message = messages.get(i);
            long id =
                stored.isPresent()
                    ? Fingerprint.of(stored.get().path(i).path("MessageId").asString())
                    : Fingerprint.NONE;
            recording
                .history()
                .add(
                    new Event.Send(
                        call,
                        message.key(),
                        Fingerprint.of(message.body()),
                        message.group(),
                        0,
                        id));
          }
          return stored.isPresent();
        });
  }

  /** On a standard topic, only its invocation ID makes a retry known. */
  private Map<String, Object> entry(Outgoing message) {
    var entry = new HashMap<String, Object>();
    entry.put("Id", "key-" + message.key());
    entry.put("Message", message.body());
    entry.put(
        "MessageAttributes",
        Map.of(
            "remainder",
            Map.of("DataType", "Number", "StringValue", "" + message.key() % MODULUS)));
    if (fifo) {
      entry.put("MessageDeduplicationId", "key-" + message.key());
      entry.put("MessageGroupId", "group-" + message.group());
    }
    return entry;
  }

  private JsonNode insist(String action, Object request) {
    return Wire.insist(
        action,
        Invocation.first(),
        Wire.isOneOf(Set.of()),
        invocation ->
            wire.call(wire.anyNode(), tenant.key(), Actions.sns(action), request, invocation));
  }
}

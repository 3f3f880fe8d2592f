package com.tidewell.tideq.harness.scenario;

import com.tidewell.tideq.client.Invocation;
import com.tidewell.tideq.harness.load.Caller;
import com.tidewell.tideq.harness.load.Sdk;
import com.tidewell.tideq.harness.support.Wait;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/**
 * Calls whose first attempt would do harm if it acted after its retry. Each method prepares a queue
 * of its own, and returns the story.
 */
final class RetryStories {
  /**
   * @param next what the application does once it has the retry's answer
   * @param look must show what is {@code expected}, whatever becomes of the first attempt
   */
  record Story(
      String action,
      Map<String, ?> request,
      Consumer<JsonNode> next,
      Supplier<Object> look,
      Object expected) {}

  /** Refusals which say that the call has had its effect. */
  static final Set<String> ALREADY_DONE = Set.of("PurgeQueueInProgress", "QueueDoesNotExist");

  private static final int OLDER = 3;
  private static final int NEWER = 5;
  private static final int HOUR_SECONDS = 3600;

  private final Caller firstRoute;
  private final Caller caller;
  private final String name;

  /** The first attempt's node takes part in the preparations, so that it knows the queue. */
  RetryStories(Caller firstRoute, Caller caller, String name) {
    this.firstRoute = firstRoute;
    this.caller = caller;
    this.name = name;
  }

  /** The stories in which docs/apps/retries.md promises this kind of client a safe retry. */
  static Map<String, Function<RetryStories, Story>> promisedTo(Sdk sdk) {
    Map<String, Function<RetryStories, Story>> stories = new HashMap<>();
    stories.put("send", RetryStories::send);
    stories.put("purge", them -> them.purge(1));
    stories.put("wide-purge", them -> them.purge(2));
    stories.put("purge-of-second-queue", RetryStories::purgeOfSecondQueue);
    stories.put("creation", RetryStories::creation);
    stories.put("deletion", RetryStories::deletion);
    stories.put("setting", RetryStories::setting);
    stories.put("tag", RetryStories::tag);
    stories.put("heartbeat", RetryStories::heartbeat);
    stories.put("named-receive", RetryStories::namedReceive);
    if (sdk == Sdk.DOUBTFUL_ID) {
      stories.put("forked-senders", RetryStories::forkedSenders);
    }
    if (sdk == Sdk.UNIQUE_ID) {
      stories.put("receive", RetryStories::receive);
      stories.put("move-task", RetryStories::moveTask);
    }
    return stories;
  }

  private Story send() {
    create(name, Map.of());
    var message =
        caller.sdk() == Sdk.NO_ID
            ? Map.of("MessageBody", "order", "MessageDeduplicationId", "order")
            : Map.of("MessageBody", "order");
    // The first attempt could make up for a retry that was wrongly told that it is stored.
    var atAnswer = new AtomicInteger();
    return new Story(
        "SendMessage",
        on(name, message),
        _ -> atAnswer.set(depth(name)),
        () -> List.of(atAnswer.get(), depth(name)),
        List.of(1, 1));
  }

  /** Meanwhile two forks send equal messages under one ID, and neither passes for a retry. */
  private Story forkedSenders() {
    Story send = send();
    var copied = Invocation.first();
    var ping = on(name, Map.of("MessageBody", "ping"));
    Consumer<JsonNode> forks =
        _ -> {
          for (int fork = 0; fork < 2; fork++) {
            Wait.until(
                "a fork's send",
                () -> !caller.sign(send.action(), ping, copied).deliver().outcome().isRetryable());
          }
        };
    return new Story(send.action(), send.request(), forks, () -> depth(name) >= 3, true);
  }

  private Story purge(int width) {
    create(name, Map.of("Width", Integer.toString(width)));
    fill(name, OLDER);
    return sparingNewer("PurgeQueue", () -> {});
  }

  /** This one is empty, since a purge may be refused for 315 s after the name's last deletion. */
  private Story purgeOfSecondQueue() {
    create(name, Map.of());
    insist("DeleteQueue", on(name, Map.of()));
    create(name, Map.of());
    return sparingNewer("PurgeQueue", () -> {});
  }

  private Story deletion() {
    create(name, Map.of());
    fill(name, OLDER);
    return sparingNewer("DeleteQueue", () -> caller.call("CreateQueue", Map.of("QueueName", name)));
  }

  private Story sparingNewer(String action, Runnable beforeNewer) {
    Consumer<JsonNode> next =
        _ -> {
          beforeNewer.run();
          fill(name, NEWER);
        };
    return new Story(action, on(name, Map.of()), next, () -> depth(name), NEWER);
  }

  private Story creation() {
    return new Story(
        "CreateQueue",
        Map.of("QueueName", name),
        _ -> insist("DeleteQueue", on(name, Map.of())),
        () -> insist("GetQueueUrl", Map.of("QueueName", name)).has("QueueUrl"),
        false);
  }

  private Story setting() {
    return overwritten(
        "SetQueueAttributes",
        "Attributes",
        () ->
            caller.call("GetQueueAttributes", on(name, Map.of("AttributeNames", List.of("All")))));
  }

  private Story tag() {
    return overwritten("TagQueue", "Tags", () -> caller.call("ListQueueTags", on(name, Map.of())));
  }

  private Story overwritten(String action, String member, Supplier<JsonNode> read) {
    create(name, Map.of());
    String key = "VisibilityTimeout";
    return new Story(
        action,
        on(name, Map.of(member, Map.of(key, "11"))),
        _ -> caller.call(action, on(name, Map.of(member, Map.of(key, "22")))),
        () -> read.get().path(member).path(key).asString(""),
        "22");
  }

  private Story heartbeat() {
    create(name, Map.of());
    fill(name, 1);
    JsonNode message =
        Wait.toGet(
            "a message",
            () ->
                caller
                    .call("ReceiveMessage", on(name, Map.of("VisibilityTimeout", 30)))
                    .path("Messages")
                    .valueStream()
                    .findFirst());
    String action = "ChangeMessageVisibility";
    Function<Integer, Map<String, ?>> hide =
        seconds ->
            on(
                name,
                Map.of(
                    "ReceiptHandle", message.path("ReceiptHandle"), "VisibilityTimeout", seconds));
    return new Story(
        action,
        hide.apply(HOUR_SECONDS),
        _ -> caller.call(action, hide.apply(3 * HOUR_SECONDS)),
        () ->
            caller
                    .call("ListMessages", on(name, Map.of()))
                    .at("/Messages/0/VisibleInSeconds")
                    .asInt(0)
                > 2 * HOUR_SECONDS,
        true);
  }

  private Story receive() {
    create(name, Map.of());
    return receive(name, Map.of());
  }

  private Story namedReceive() {
    String queue = name + ".fifo";
    create(queue, Map.of("FifoQueue", "true"));
    return receive(queue, Map.of("ReceiveRequestAttemptId", "poll-1"));
  }

  /** The retry has the older messages, and nobody waits for the newer ones. */
  private Story receive(String queue, Map<String, ?> naming) {
    fill(queue, 1);
    Map<String, Object> request = new HashMap<>(naming);
    request.putAll(Map.of("MaxNumberOfMessages", 10, "VisibilityTimeout", HOUR_SECONDS));
    int[] received = new int[1];
    return new Story(
        "ReceiveMessage",
        on(queue, request),
        answer -> {
          received[0] = answer.path("Messages").size();
          fill(queue, NEWER);
        },
        () -> count(queue, "NotVisible") - received[0],
        0);
  }

  private Story moveTask() {
    String target = name + "-to";
    create(name, Map.of());
    create(target, Map.of());
    String policy =
        "{\"deadLetterTargetArn\":\"%s\",\"maxReceiveCount\":1}".formatted(caller.arnOf(name));
    create(name + "-from", Map.of("RedrivePolicy", policy));
    fill(name, OLDER);
    return new Story(
        "StartMessageMoveTask",
        Map.of("SourceArn", caller.arnOf(name), "DestinationArn", caller.arnOf(target)),
        _ -> {
          awaitMoves();
          fill(name, NEWER);
        },
        () -> {
          awaitMoves();
          return List.of(depth(name), depth(target));
        },
        List.of(NEWER, OLDER));
  }

  private void awaitMoves() {
    Wait.until(
        "the end of a move task",
        () ->
            caller
                .call("ListMessageMoveTasks", Map.of("SourceArn", caller.arnOf(name)))
                .at("/Results/0/Status")
                .asString("")
                .equals("COMPLETED"));
  }

  private void create(String queue, Map<String, String> attributes) {
    caller.call("CreateQueue", Map.of("QueueName", queue, "Attributes", attributes));
    firstRoute.call("GetQueueAttributes", on(queue, Map.of("AttributeNames", List.of("All"))));
  }

  private void fill(String queue, int messages) {
    for (int i = 0; i < messages; i++) {
      String body = UUID.randomUUID().toString();
      caller.call(
          "SendMessage",
          on(
              queue,
              Map.of("MessageBody", body, "MessageDeduplicationId", body, "MessageGroupId", body)));
    }
  }

  private int depth(String queue) {
    return count(queue, "") + count(queue, "NotVisible");
  }

  private int count(String queue, String state) {
    String attribute = "ApproximateNumberOfMessages" + state;
    return insist("GetQueueAttributes", on(queue, Map.of("AttributeNames", List.of(attribute))))
        .at("/Attributes/" + attribute)
        .asInt(0);
  }

  private JsonNode insist(String action, Map<String, ?> request) {
    return caller.insist(action, request, Invocation.first(), ALREADY_DONE);
  }

  private Map<String, ?> on(String queue, Map<String, ?> members) {
    Map<String, Object> request = new HashMap<>(members);
    request.put("QueueUrl", caller.urlOf(queue));
    return request;
  }
}

package com.tidewell.tideq.server.forward;

import com.tidewell.tideq.api.retry.AttemptStamp;
import com.tidewell.tideq.client.Invocation;
import com.tidewell.tideq.client.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Three nodes with one queue, a handler and a clock, all on the test's thread. */
final class FakeWorld implements Mailbox, Line, Handler {
  static final Outcome SILENCE = new Outcome.Unknown("timed out");

  record Attempt(int node, String action) {}

  static final class Job {
    final String body;
    long hiddenUntilMillis;
    int receives;
    int runs;
    boolean isGone;

    /** Whether its part of the queue is down. */
    boolean isOutOfReach;

    /** Whether it was visible at any time between its first receive and its end. */
    boolean hasLapsed;

    private final Map<UUID, Integer> attempts = new HashMap<>();
    private @Nullable UUID lastCall;

    Job(String body) {
      this.body = body;
    }

    /** Returns false where a node would take it for a late attempt that undoes a newer call. */
    boolean hide(long untilMillis, Invocation call) {
      int number = Math.min(call.attempt(), AttemptStamp.LAST_NUMBER);
      int made = attempts.getOrDefault(call.id(), 0);
      boolean mayUndo = made > 0 && !call.id().equals(lastCall);
      if (number < made || (mayUndo && (number == made || untilMillis < hiddenUntilMillis)))
        return false;
      attempts.put(call.id(), number);
      lastCall = call.id();
      hiddenUntilMillis = untilMillis;
      return true;
    }
  }

  private record Task(long atMillis, long order, Runnable work) {}

  final List<Job> jobs = new ArrayList<>();
  final List<List<String>> events = new ArrayList<>();
  final List<String> notes = new ArrayList<>();

  /** What an attempt gets in place of being served, or null. */
  Function<Attempt, @Nullable Outcome> fault = _ -> null;

  Function<List<JsonNode>, Verdict> verdict = batch -> Verdict.of(batch, new byte[0]);
  long handlerMillis = 10;
  long answerMillis = 5;
  int queueSeconds = 30;
  boolean isFifo;

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::atMillis).thenComparingLong(Task::order));
  private long nowMillis;
  private long order;
  private int bestNode;

  static Outcome refusal(int status, String code, String message) {
    return answer(status, object().put("__type", code).put("message", message));
  }

  Job add(String body) {
    jobs.add(new Job(body));
    return jobs.getLast();
  }

  void at(long millis, Runnable work) {
    tasks.add(new Task(millis, order++, work));
  }

  Forwarder forwarder(int leaseSeconds) {
    return new Forwarder(this, this, 10, leaseSeconds, notes::add);
  }

  void run(Forwarder forwarder, long untilMillis) throws InterruptedException {
    new Worker(forwarder, this, () -> nowMillis >= untilMillis).run();
  }

  @Override
  public long nowMillis() {
    return nowMillis;
  }

  @Override
  public void post(Runnable task) {
    at(nowMillis, task);
  }

  @Override
  public void runNext(long mostMillis) {
    var next = tasks.peek();
    boolean isDue = next != null && next.atMillis <= nowMillis + mostMillis;
    nowMillis = next != null && isDue ? next.atMillis : nowMillis + mostMillis;
    for (var job : jobs)
      job.hasLapsed |= job.receives > 0 && !job.isGone && job.hiddenUntilMillis <= nowMillis;
    if (isDue) tasks.remove().work.run();
  }

  @Override
  public long timeoutSeconds() {
    return 900;
  }

  @Override
  public CompletableFuture<Verdict> handle(String queueArn, List<JsonNode> batch) {
    var result = verdict.apply(batch);
    if (!result.hasReachedHandler()) return later(1, result);
    batch.forEach(message -> jobOf(Verdict.idOf(message)).runs++);
    events.add(batch.stream().map(Verdict::idOf).toList());
    return later(handlerMillis, result);
  }

  @Override
  public String url() {
    return "jobs";
  }

  @Override
  public int bestNode() {
    return bestNode;
  }

  @Override
  public CompletableFuture<Outcome> attempt(
      int node, boolean isRetry, String action, Map<String, ?> members, Invocation invocation) {
    var instead = fault.apply(new Attempt(node % 3, action));
    if (instead != null) return later(instead.equals(SILENCE) ? 17_000 : 200, instead);
    bestNode = node % 3;
    JsonNode request = JsonMapper.shared().valueToTree(members);
    var result =
        switch (action) {
          case "GetQueueAttributes" -> attributes();
          case "ReceiveMessage" -> receive(request.path("VisibilityTimeout").asLong());
          default -> useReceipts(request.path("Entries"), invocation);
        };
    return later(result.isEmpty() ? 5_000 : answerMillis, answer(200, result));
  }

  private ObjectNode attributes() {
    var result = object();
    result
        .putObject("Attributes")
        .put("QueueArn", "arn:aws:sqs:us-east-1:1:jobs")
        .put("VisibilityTimeout", "" + queueSeconds);
    return result;
  }

  private ObjectNode receive(long seconds) {
    var result = object();
    for (var job : jobs) {
      if (job.isGone || job.isOutOfReach) continue;
      if (job.hiddenUntilMillis > nowMillis) {
        if (isFifo) break;
        continue;
      }
      job.hiddenUntilMillis = nowMillis + 1_000 * seconds;
      var message = result.withArray("Messages").addObject();
      message.put("MessageId", "" + jobs.indexOf(job)).put("Body", job.body);
      message.put("ReceiptHandle", ++job.receives);
      if (isFifo)
        message.putObject("Attributes").put("SequenceNumber", "1").put("MessageGroupId", "g");
    }
    return result;
  }

  private ObjectNode useReceipts(JsonNode entries, Invocation call) {
    var result = object();
    for (var entry : entries) {
      var failure = useReceipt(entry, call);
      result.withArray(failure.isEmpty() ? "Successful" : "Failed").add(failure);
      failure.set("Id", entry.path("Id"));
    }
    return result;
  }

  /** Empty if it was made. */
  private ObjectNode useReceipt(JsonNode entry, Invocation call) {
    var job = jobOf(entry.path("Id").asString());
    if (job.isOutOfReach) return object().put("Code", "ServiceUnavailable");
    if (job.isGone || entry.path("ReceiptHandle").asInt() != job.receives)
      return object().put("SenderFault", true).put("Code", "ReceiptHandleIsInvalid");
    if (isFifo && job.hiddenUntilMillis <= nowMillis)
      return object().put("SenderFault", true).put("Code", "InvalidParameterValue");
    if (!entry.has("VisibilityTimeout")) job.isGone = true;
    else if (!job.hide(nowMillis + 1_000 * entry.path("VisibilityTimeout").asLong(), call))
      return object().put("Message", "It could undo a newer call.");
    return object();
  }

  private Job jobOf(String id) {
    return jobs.get(Integer.parseInt(id));
  }

  private <T> CompletableFuture<T> later(long millis, T value) {
    var future = new CompletableFuture<T>();
    at(nowMillis + millis, () -> future.complete(value));
    return future;
  }

  private static ObjectNode object() {
    return JsonMapper.shared().createObjectNode();
  }

  private static Outcome answer(int status, JsonNode body) {
    return Outcome.Answered.of(status, JsonMapper.shared().writeValueAsBytes(body), null, -1, -1);
  }
}

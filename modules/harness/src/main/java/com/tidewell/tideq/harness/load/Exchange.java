package com.tidewell.tideq.harness.load;

import com.tidewell.tideq.client.Credentials;
import com.tidewell.tideq.client.Invocation;
import com.tidewell.tideq.client.Outcome.Answered;
import com.tidewell.tideq.client.Outcome.NeverSent;
import com.tidewell.tideq.harness.history.Call;
import com.tidewell.tideq.harness.history.Outcome;
import com.tidewell.tideq.harness.support.Report;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * Makes SQS calls, and says what each answer proves. An answer that fits no promise fails the run.
 */
final class Exchange {
  static final Set<String> NO_SUCH_QUEUE =
      Set.of("QueueDoesNotExist", "AWS.SimpleQueueService.NonExistentQueue");
  private static final Pattern LAST_REFUSAL =
      Pattern.compile("The last was refused with ([\\w.]+):");
  private static final Set<String> RECEIPT_ACTIONS =
      Set.of("DeleteMessage", "ChangeMessageVisibility");
  private static final Set<String> REMOVAL_REFUSALS =
      Set.of("MessageChanged", "ResourceNotFoundException");
  private static final Set<String> RECEIPT_REFUSALS =
      Set.of(
          "ReceiptHandleIsInvalid",
          "InvalidParameterValue",
          "InvalidParameterValueException",
          "MessageNotInflight",
          "AWS.SimpleQueueService.MessageNotInflight");

  /**
   * The body is missing unless the call succeeded. A call that was not sent has no history.
   *
   * @param saysStored whether a send was refused because another of its attempts is stored
   */
  record Result(Call call, boolean sent, JsonNode body, boolean saysStored) {
    Result(Call call, boolean sent, JsonNode body) {
      this(call, sent, body, false);
    }
  }

  /** Takes an attempt to its node. */
  interface Courier {
    com.tidewell.tideq.client.Outcome carry(
        int node, Credentials key, String action, Object request, @Nullable Invocation invocation);

    /** Whether it presents that call's invocation ID as one that others may share. */
    default boolean isDoubtful(String action, @Nullable Invocation invocation) {
      return false;
    }
  }

  private final Wire wire;
  private final Report report;
  private volatile Courier courier;

  Exchange(Wire wire, Report report) {
    this.wire = wire;
    this.report = report;
    courier = wire::callSqs;
  }

  void use(Courier another) {
    courier = another;
  }

  Result call(
      TestQueue queue,
      int node,
      String action,
      Map<String, ?> members,
      @Nullable Invocation invocation) {
    Map<String, Object> request = new HashMap<>(members);
    request.put("QueueUrl", queue.url());
    return wire.whenFree(node, () -> timeCall(queue, node, action, request, invocation));
  }

  /** The wait for a connection is not timed, as a longer span would excuse more. */
  private Result timeCall(
      TestQueue queue, int node, String action, Object request, @Nullable Invocation invocation) {
    long start = report.nowNanos();
    var result = courier.carry(node, queue.tenant().key(), action, request, invocation);
    var call = new Call(queue.id(), node, start, report.nowNanos(), Outcome.UNKNOWN);
    if (!(result instanceof Answered answer)) {
      return new Result(call, !(result instanceof NeverSent), MissingNode.getInstance());
    }
    if (answer.isSuccess()) {
      return new Result(call.with(Outcome.OK), true, answer.json());
    }
    if (Sdk.saysStored(answer)) {
      report.expect(courier.isDoubtful(action, invocation), "with no doubtful ID, got " + answer);
      return new Result(call, true, MissingNode.getInstance(), /* saysStored= */ true);
    }
    Outcome doubt = doubt(action, answer.errorMessage());
    if (doubt != null) {
      return new Result(call.with(doubt), true, MissingNode.getInstance());
    }
    // A 500 is retryable, but owns up to a bug.
    boolean passing = answer.isRetryable() && answer.status() != 500;
    Outcome outcome = passing ? Outcome.UNKNOWN : refusal(action, answer.errorCode(), answer);
    return new Result(call.with(outcome), true, MissingNode.getInstance());
  }

  /** Makes a plain call for one entry and a batch call for more. Returns a result for each. */
  List<Result> callForEach(
      TestQueue queue,
      int node,
      String action,
      List<Map<String, Object>> entries,
      @Nullable Invocation invocation) {
    if (entries.size() == 1) {
      return List.of(call(queue, node, action, entries.getFirst(), invocation));
    }
    List<Map<String, Object>> numbered = new ArrayList<>();
    for (Map<String, Object> entry : entries) {
      Map<String, Object> withId = new HashMap<>(entry);
      withId.put("Id", Integer.toString(numbered.size()));
      numbered.add(withId);
    }
    Result batch = call(queue, node, action + "Batch", Map.of("Entries", numbered), invocation);
    Call unanswered = batch.call().ok() ? batch.call().with(Outcome.UNKNOWN) : batch.call();
    var unknown =
        new Result(unanswered, batch.sent(), MissingNode.getInstance(), batch.saysStored());
    List<Result> results = new ArrayList<>(Collections.nCopies(entries.size(), unknown));
    for (JsonNode entry : batch.body().path("Successful")) {
      results.set(entry.path("Id").asInt(), new Result(batch.call(), true, entry));
    }
    for (JsonNode entry : batch.body().path("Failed")) {
      String code = entry.path("Code").asString();
      Outcome doubt = doubt(action, entry.path("Message").asString(""));
      if (doubt != null) {
        results.set(
            entry.path("Id").asInt(), new Result(batch.call().with(doubt), true, unknown.body()));
      } else if (entry.path("SenderFault").asBoolean() && !code.equals("RequestThrottled")) {
        Call refused = batch.call().with(refusal(action, code, entry.path("Message")));
        results.set(entry.path("Id").asInt(), new Result(refused, true, unknown.body()));
      }
    }
    return List.copyOf(results);
  }

  /**
   * A 503 that names a refusal shows as much of the present as that refusal would, and fails the
   * run if that would.
   */
  private @Nullable Outcome doubt(String action, String message) {
    return lastRefusal(message)
        .filter(code -> !code.equals("RequestThrottled"))
        .map(code ->
            switch (refusal(action, code, message)) {
              case REFUSED -> Outcome.REFUSED_IN_DOUBT;
              case ABSENT -> Outcome.ABSENT_IN_DOUBT;
              default -> Outcome.UNKNOWN;
            })
        .orElse(null);
  }

  /** The error that a repeated call's last attempt met, if the message of its 503 names one. */
  static Optional<String> lastRefusal(String message) {
    return LAST_REFUSAL.matcher(message).results().findFirst().map(named -> named.group(1));
  }

  private Outcome refusal(String action, String code, Object details) {
    if (RECEIPT_ACTIONS.contains(action) && RECEIPT_REFUSALS.contains(code)) {
      return Outcome.REFUSED;
    }
    if (action.endsWith("ById") && REMOVAL_REFUSALS.contains(code)) {
      return Outcome.REFUSED;
    }
    if (NO_SUCH_QUEUE.contains(code)) {
      return Outcome.ABSENT;
    }
    report.fail("%s was answered with %s: %s".formatted(action, code, details));
    return Outcome.UNKNOWN;
  }
}

package com.tidewell.tideq.simulator.http;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** One call of an SDK, and what the answers to its attempts prove. Lost answers count too. */
final class Call {
  static final long NEVER = Long.MAX_VALUE;

  /** The kinds of invocation ID, each with a client that sends it. */
  enum Id {
    UNIQUE("aws-sdk-java/2.30.0"),
    DOUBTFUL("aws-sdk-cpp/1.11.0"),
    NONE("aws-sdk-go/1.55.0");

    final String agent;

    Id(String agent) {
      this.agent = agent;
    }
  }

  /** One request, from the SDK or repeated by a proxy. */
  static final class Attempt {
    final long startMillis;
    long endMillis = NEVER;
    Response response = Response.BROKEN;

    Attempt(long startMillis) {
      this.startMillis = startMillis;
    }
  }

  final int number;
  final Request request;
  final Id id;
  final long startMillis;
  final List<Attempt> attempts = new ArrayList<>();
  int proxyRepeats;

  /** What the SDK told its application. */
  Response result = Response.BROKEN;

  Call(int number, Request request, Id id, long startMillis) {
    this.number = number;
    this.request = request;
    this.id = id;
    this.startMillis = startMillis;
  }

  Stream<Attempt> successes() {
    return attempts.stream().filter(attempt -> attempt.response.isSuccess());
  }

  long acknowledgedMillis() {
    return successes().mapToLong(attempt -> attempt.endMillis).min().orElse(NEVER);
  }

  /** How many of its attempts may have had an effect, by {@code REFUSAL_DID_NOTHING}. */
  long mostEffects() {
    // Retries, case 6: a repeat that does not say that it is one can get a plain refusal.
    boolean speaksForAll = id != Id.NONE && proxyRepeats == 0;
    // The promise's own exception: these say that the purge or deletion has been made.
    if (result.isRefusal()
        && speaksForAll
        && !List.of(
                "AWS.SimpleQueueService.PurgeQueueInProgress",
                "AWS.SimpleQueueService.QueueDeletedRecently")
            .contains(result.code())) return 0;
    return attempts.stream().filter(attempt -> !attempt.response.didNothing()).count();
  }

  /** When each attempt had a clear answer. An unknown one "may have taken effect, or may yet". */
  long allAnsweredMillis() {
    return attempts.stream()
        .mapToLong(each ->
            each.response.isSuccess() || each.response.didNothing() ? each.endMillis : NEVER)
        .max()
        .orElse(NEVER);
  }

  /** After this a change has no effect. Retries, case 4: with no ID, each attempt is a new call. */
  long settledMillis() {
    return Math.min(allAnsweredMillis(), id == Id.NONE ? NEVER : acknowledgedMillis());
  }

  @Override
  public String toString() {
    return "call %d (%s, ID %s)".formatted(number, request.action(), id);
  }
}

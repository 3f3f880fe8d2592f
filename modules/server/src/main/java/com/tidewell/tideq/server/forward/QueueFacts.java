package com.tidewell.tideq.server.forward;

import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/** What all workers need of their queue's attributes. One of them reads those again each minute. */
final class QueueFacts {
  private static final long PERIOD_MILLIS = 60_000;

  private final AtomicLong readMillis = new AtomicLong();
  private volatile String arn = "";
  private volatile int retrySeconds;

  String arn() {
    return arn;
  }

  int retrySeconds() {
    return retrySeconds;
  }

  /** Returns whether they are known. */
  boolean refresh(Receiver receiver, long nowMillis, BooleanSupplier isWanted)
      throws InterruptedException {
    long last = readMillis.get();
    boolean isTurn = nowMillis - last >= PERIOD_MILLIS && readMillis.compareAndSet(last, nowMillis);
    if (!isTurn && !arn.isEmpty()) return true;
    var names = Map.of("AttributeNames", List.of("QueueArn", "VisibilityTimeout"));
    // Once they are known, trouble with this call must not keep a worker from its jobs.
    var hasTried = new AtomicBoolean();
    BooleanSupplier mayTry =
        () -> isWanted.getAsBoolean() && (arn.isEmpty() || !hasTried.getAndSet(true));
    var attributes = receiver.insist("GetQueueAttributes", names, mayTry).path("Attributes");
    if (attributes.has("QueueArn")) {
      retrySeconds = attributes.path("VisibilityTimeout").asInt();
      arn = attributes.path("QueueArn").asString();
    }
    return !arn.isEmpty();
  }
}

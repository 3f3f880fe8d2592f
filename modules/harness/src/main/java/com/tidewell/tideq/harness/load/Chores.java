package com.tidewell.tideq.harness.load;

import com.tidewell.tideq.harness.history.Call;
import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.harness.history.HistoryWriter;
import com.tidewell.tideq.harness.history.Outcome;
import com.tidewell.tideq.harness.support.Report;
import com.tidewell.tideq.harness.support.Wait;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import tools.jackson.databind.JsonNode;

/** What the owner of a queue does to it while its workers carry on. */
final class Chores {
  private static final int MOVES_PER_SECOND = 100;

  private final Wire wire;
  private final HistoryWriter history;
  private final Report report;
  private final Queues queues;

  Chores(Wire wire, HistoryWriter history, Report report, Queues queues) {
    this.wire = wire;
    this.history = history;
    this.report = report;
    this.queues = queues;
  }

  void widenInSteps(TestQueue queue, int width) {
    for (int next = 2; next <= width; next++) {
      dawdle(4000);
      queues.widen(queue, next);
    }
  }

  /** Deletes a standard queue, and soon creates it again. */
  void recreate(TestQueue queue) {
    dawdle(4000);
    Call delete =
        insist(queue, "DeleteQueue", Map.of("QueueUrl", queue.url()), Exchange.NO_SUCH_QUEUE);
    dawdle(ThreadLocalRandom.current().nextBoolean() ? 1 : 500);
    Call create = insist(queue, "CreateQueue", Map.of("QueueName", queue.name()), Set.of());
    history.add(new Event.Recreation(delete, create));
  }

  private Call insist(TestQueue queue, String action, Object request, Set<String> harmlessErrors) {
    long start = report.nowNanos();
    wire.insist(queue.tenant().key(), action, request, harmlessErrors);
    return new Call(queue.id(), 0, start, report.nowNanos(), Outcome.OK);
  }

  /** Runs one move task to its end, or at times cancels it. */
  void redrive(TestQueue from, TestQueue to) {
    dawdle(2000);
    var key = from.tenant().key();
    var request =
        Map.of(
            "SourceArn",
            from.arn(),
            "DestinationArn",
            to.arn(),
            "MaxNumberOfMessagesPerSecond",
            MOVES_PER_SECOND);
    JsonNode task = wire.insist(key, "StartMessageMoveTask", request, Set.of());
    if (ThreadLocalRandom.current().nextInt(4) == 0) {
      dawdle(200);
      wire.insist(key, "CancelMessageMoveTask", task, Set.of("ResourceNotFoundException"));
    }
    String status = Wait.toGet("the end of a move task", () -> endOfLastTask(from));
    report.expect(!status.equals("FAILED"), "a move task of " + from.name() + " failed");
  }

  private Optional<String> endOfLastTask(TestQueue queue) {
    var request = Map.of("SourceArn", queue.arn());
    JsonNode tasks = wire.insist(queue.tenant().key(), "ListMessageMoveTasks", request, Set.of());
    return Optional.of(tasks.at("/Results/0/Status").asString(""))
        .filter(Set.of("COMPLETED", "CANCELLED", "FAILED")::contains);
  }

  private static void dawdle(int mostMillis) {
    Wait.millis(ThreadLocalRandom.current().nextInt(mostMillis));
  }
}

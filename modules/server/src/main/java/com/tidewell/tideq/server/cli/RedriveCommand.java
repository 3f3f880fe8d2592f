package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.server.UserException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    name = "redrive",
    description = "Move a dead-letter queue's messages back to where they came from.")
final class RedriveCommand extends Subcommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofSeconds(1);
  private static final Set<String> ACTIVE = Set.of("RUNNING", "CANCELLING");

  @Parameters(index = "0", paramLabel = "DEAD_LETTER_QUEUE")
  private String queue = "";

  @Option(
      names = "--id",
      paramLabel = "MESSAGE_ID",
      description = "Move only this one, from any queue, unless a worker holds it.")
  private @Nullable String messageId;

  @Option(names = "--to", paramLabel = "QUEUE", description = "Move them here instead.")
  private @Nullable String destination;

  @Option(names = "--per-second", paramLabel = "N", description = "At most this fast, up to 500.")
  private @Nullable Integer perSecond;

  @Option(names = "--cancel", description = "Stop the redrive that is running.")
  private boolean cancel;

  @Mixin private Confirmation confirmation = new Confirmation();
  @Mixin private Output output = new Output();

  @Override
  public Integer call() throws InterruptedException {
    try (var session = new TenantSession(tideq())) {
      if (messageId != null) {
        moveOne(session, messageId);
        return 0;
      }
      String source = session.arn(queue);
      if (cancel) cancel(session, source);
      else start(session, source);
      var task = newestTask(session, source);
      while (ACTIVE.contains(task.path("Status").asString())) {
        output.note(progress(task));
        Thread.sleep(POLL);
        task = newestTask(session, source);
      }
      output.print(task, RedriveCommand::progress);
      return cancel || task.path("Status").asString().equals("COMPLETED") ? 0 : 1;
    }
  }

  private void moveOne(TenantSession session, String id) {
    UserException.require(!cancel && perSecond == null, "--id takes no --cancel or --per-second");
    var request = RemoveCommand.atItsRevision(session, queue, id);
    request.put("DestinationArn", destination == null ? null : session.arn(destination));
    confirmation.require("hands that message to workers now, under a new ID", queue);
    output.print(session.insist("RedriveMessageById", request), _ -> "Redriven.");
  }

  private void start(TenantSession session, String source) {
    var request = new HashMap<String, @Nullable Object>();
    request.put("SourceArn", source);
    request.put("DestinationArn", destination == null ? null : session.arn(destination));
    request.put("MaxNumberOfMessagesPerSecond", perSecond);
    confirmation.require(
        "hands the messages in " + queue + " to workers again, under new IDs", queue);
    session.call("StartMessageMoveTask", request);
  }

  private void cancel(TenantSession session, String source) {
    var task = newestTask(session, source);
    UserException.require(task.has("TaskHandle"), "no redrive of " + queue + " is running.");
    session.call("CancelMessageMoveTask", Map.of("TaskHandle", task.path("TaskHandle")));
  }

  private static JsonNode newestTask(TenantSession session, String source) {
    return session
        .call("ListMessageMoveTasks", Map.of("SourceArn", source))
        .path("Results")
        .path(0);
  }

  private static String progress(JsonNode task) {
    return "%s: moved %s of %s"
            .formatted(
                task.path("Status").asString(),
                task.path("ApproximateNumberOfMessagesMoved"),
                task.path("ApproximateNumberOfMessagesToMove"))
        + (task.has("FailureReason")
            ? " (" + task.path("FailureReason").asString() + "). Name a destination with --to."
            : "");
  }
}

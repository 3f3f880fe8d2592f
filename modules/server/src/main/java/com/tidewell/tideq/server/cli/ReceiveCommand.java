package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.server.UserException;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "receive",
    description = "Receive messages, which hides them from other receivers for a while.")
final class ReceiveCommand extends Subcommand implements Runnable {
  @Parameters(paramLabel = "QUEUE")
  private String queue = "";

  @Option(names = "--max", paramLabel = "N", description = "Up to this many, from 1 to 10 (1).")
  private @Nullable Integer max;

  @Option(names = "--wait-seconds", paramLabel = "N", description = "Wait for the first, up to 20.")
  private @Nullable Integer waitSeconds;

  @Option(
      names = "--visibility-seconds",
      paramLabel = "N",
      description = "Hide them for this long (the queue's setting).")
  private @Nullable Integer visibilitySeconds;

  @Option(names = "--delete", description = "Delete them once they have been printed.")
  private boolean delete;

  @Mixin private Output output = new Output();

  @Override
  public void run() {
    try (var session = new TenantSession(tideq())) {
      var onQueue = session.on(queue);
      var request = new HashMap<String, @Nullable Object>(onQueue);
      request.put("MaxNumberOfMessages", max);
      request.put("WaitTimeSeconds", waitSeconds);
      request.put("VisibilityTimeout", visibilitySeconds);
      request.put("MessageSystemAttributeNames", List.of("All"));
      request.put("MessageAttributeNames", List.of("All"));
      var answer = session.call("ReceiveMessage", request).asObject();
      var messages = answer.withArray("Messages");
      output.print(
          answer,
          _ ->
              messages.isEmpty()
                  ? "No message is visible."
                  : messages
                      .valueStream()
                      .map(MessageText::of)
                      .collect(Collectors.joining("\n\n")));
      if (!delete) return;
      UserException.require(
          !output.hasFailed(), "the output was not written, so nothing is deleted.");
      for (var message : messages) {
        onQueue.put("ReceiptHandle", message.path("ReceiptHandle").asString());
        session.call("DeleteMessage", onQueue);
      }
    }
  }
}

package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.server.UserException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "remove", description = "Delete one message by its ID, unless a worker holds it.")
final class RemoveCommand extends Subcommand implements Runnable {
  @Parameters(index = "0", paramLabel = "QUEUE")
  private String queue = "";

  @Parameters(index = "1", paramLabel = "MESSAGE_ID")
  private String messageId = "";

  @Mixin private Confirmation confirmation = new Confirmation();
  @Mixin private Output output = new Output();

  @Override
  public void run() {
    try (var session = new TenantSession(tideq())) {
      var request = atItsRevision(session, queue, messageId);
      confirmation.require("destroys that message for good", queue);
      output.print(session.insist("DeleteMessageById", request), _ -> "Deleted.");
    }
  }

  /** A request that names the message as it is now. */
  static Map<String, @Nullable Object> atItsRevision(
      TenantSession session, String queue, String messageId) {
    var request = session.on(queue);
    var message = PeekCommand.read(session, request, messageId);
    UserException.require(
        !message.path("State").asString().equals("InFlight"),
        "that message is in flight, so nothing was changed. Try again once its timeout has ended.");
    request.put("Revision", message.path("Revision").asString(""));
    return request;
  }
}

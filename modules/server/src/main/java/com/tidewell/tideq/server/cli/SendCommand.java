package com.tidewell.tideq.server.cli;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(name = "send", description = "Send a message, and print its ID.")
final class SendCommand extends SendingCommand {
  @Parameters(index = "0", paramLabel = "QUEUE")
  private String queue = "";

  @Option(
      names = "--delay-seconds",
      paramLabel = "N",
      description = "Hide it for this long first, up to 14 days.")
  private @Nullable Integer delaySeconds;

  @Override
  JsonNode send(TenantSession session) throws IOException {
    var request = session.on(queue);
    addMessage(request, "MessageBody");
    request.put("DelaySeconds", delaySeconds);
    return session.call("SendMessage", request);
  }
}

package com.tidewell.tideq.server.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "send", description = "Send a message, and print its ID.")
final class SendCommand extends Subcommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "QUEUE")
  private String queue = "";

  @Option(
      names = "--delay-seconds",
      paramLabel = "N",
      description = "Hide it for this long first, up to 14 days.")
  private @Nullable Integer delaySeconds;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "BODY",
      description = "Standard input if it is left out.")
  private @Nullable String body;

  @Mixin private MessageOptions message = new MessageOptions();

  @Mixin private Output output = new Output();

  @Override
  public Integer call() throws IOException {
    try (var session = new TenantSession(tideq())) {
      var request = session.on(queue);
      message.addTo(request, "MessageBody", body, output);
      request.put("DelaySeconds", delaySeconds);
      output.print(session.call("SendMessage", request), sent -> sent.path("MessageId").asString());
    }
    return 0;
  }
}

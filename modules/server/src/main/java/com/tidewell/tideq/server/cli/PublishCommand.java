package com.tidewell.tideq.server.cli;

import java.io.IOException;
import java.util.HashMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "publish", description = "Publish a message to a topic, and print its ID.")
final class PublishCommand extends Subcommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "TOPIC")
  private String topic = "";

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
      var request = new HashMap<String, @Nullable Object>();
      request.put("TopicArn", session.topicArn(topic));
      message.addTo(request, "Message", body, output);
      output.print(session.callSns("Publish", request), made -> made.path("MessageId").asString());
    }
    return 0;
  }
}

package com.tidewell.tideq.server.cli;

import java.io.IOException;
import java.util.HashMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(name = "publish", description = "Publish a message to a topic, and print its ID.")
final class PublishCommand extends SendingCommand {
  @Parameters(index = "0", paramLabel = "TOPIC")
  private String topic = "";

  @Override
  JsonNode send(TenantSession session) throws IOException {
    var request = new HashMap<String, @Nullable Object>();
    request.put("TopicArn", session.topicArn(topic));
    addMessage(request, "Message");
    return session.callSns("Publish", request);
  }
}

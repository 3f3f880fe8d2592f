package com.tidewell.tideq.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.tidewell.tideq.server.UserException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "send", description = "Send a message, and print its ID.")
final class SendCommand extends Subcommand implements Callable<Integer> {
  private static final int MAX_BODY_BYTES = 1 << 20;

  @Parameters(index = "0", paramLabel = "QUEUE")
  private String queue = "";

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "BODY",
      description = "Standard input if it is left out.")
  private @Nullable String body;

  @Option(
      names = "--group",
      paramLabel = "ID",
      description = "Its group, for FIFO order or fairness.")
  private @Nullable String group;

  @Option(
      names = "--dedup-id",
      paramLabel = "ID",
      description = "Sends with one ID within 5 minutes make one message.")
  private @Nullable String dedupId;

  @Option(names = "--delay-seconds", paramLabel = "N", description = "Hide it for this long first.")
  private @Nullable Integer delaySeconds;

  @Option(names = "--attribute", paramLabel = "NAME=VALUE", description = "A message attribute.")
  private Map<String, String> attributes = new TreeMap<>();

  @Mixin private Output output = new Output();

  @Override
  public Integer call() throws IOException {
    try (var session = new TenantSession(tideq())) {
      var request = session.on(queue);
      String text = body();
      UserException.require(
          !text.isEmpty(),
          "the body is empty. Give it after the queue's name, or on standard input.");
      request.put("MessageBody", text);
      request.put("MessageGroupId", group);
      request.put("MessageDeduplicationId", dedupId);
      request.put("DelaySeconds", delaySeconds);
      var typed = new TreeMap<String, Object>();
      attributes.forEach(
          (name, value) -> typed.put(name, Map.of("DataType", "String", "StringValue", value)));
      request.put("MessageAttributes", typed);
      output.print(session.call("SendMessage", request), sent -> sent.path("MessageId").asString());
    }
    return 0;
  }

  private String body() throws IOException {
    if (body != null) return body;
    if (Terminal.isInteractive()) output.note("Type the body, and end it with Ctrl-D.");
    byte[] bytes = System.in.readNBytes(MAX_BODY_BYTES + 1);
    UserException.require(
        bytes.length <= MAX_BODY_BYTES,
        "a message may hold 1 MiB. Store the data elsewhere, and send its address.");

    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw new UserException("a body must be UTF-8 text. Pipe binary data through base64.", e);
    }
  }
}

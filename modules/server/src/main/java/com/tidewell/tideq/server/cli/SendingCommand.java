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
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** What {@code send} and {@code publish} share: the message, and the printing of its ID. */
abstract class SendingCommand extends Subcommand implements Callable<Integer> {
  private static final int MAX_BODY_BYTES = 1 << 20;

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

  @Option(names = "--attribute", paramLabel = "NAME=VALUE", description = "A message attribute.")
  private Map<String, String> attributes = new TreeMap<>();

  @Mixin private Output output = new Output();

  abstract JsonNode send(TenantSession session) throws IOException;

  @Override
  public final Integer call() throws IOException {
    try (var session = new TenantSession(tideq())) {
      output.print(send(session), sent -> sent.path("MessageId").asString());
    }
    return 0;
  }

  final void addMessage(Map<String, @Nullable Object> request, String bodyMember)
      throws IOException {
    String text = body != null ? body : readInput();
    UserException.require(
        !text.isEmpty(), "the body is empty. Give it after the name, or on standard input.");
    request.put(bodyMember, text);
    request.put("MessageGroupId", group);
    request.put("MessageDeduplicationId", dedupId);
    var typed = new TreeMap<String, Object>();
    attributes.forEach(
        (name, value) -> typed.put(name, Map.of("DataType", "String", "StringValue", value)));
    request.put("MessageAttributes", typed);
  }

  private String readInput() throws IOException {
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

package com.tidewell.tideq.server.cli;

import com.google.common.base.Ascii;
import com.tidewell.tideq.server.UserException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "peek",
    description = "List a queue's messages, or show one, without receiving them.")
final class PeekCommand extends Subcommand implements Runnable {
  private static final int PREVIEW_CHARACTERS = 60;

  @Parameters(index = "0", paramLabel = "QUEUE")
  private String queue = "";

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "MESSAGE_ID",
      description = "Show this one in full.")
  private @Nullable String messageId;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "List at most this many (${DEFAULT-VALUE}).")
  private int limit = 20;

  @Mixin private Output output = new Output();

  @Override
  public void run() {
    try (var session = new TenantSession(tideq())) {
      if (messageId == null) {
        output.print(
            list(session),
            answer -> answer.path("Messages").isEmpty() ? "The queue is empty." : table(answer));
      } else {
        output.print(read(session, session.on(queue), messageId), MessageText::of);
      }
    }
  }

  private JsonNode list(TenantSession session) {
    var onQueue = session.on(queue);
    var request = new HashMap<String, @Nullable Object>(onQueue);
    var listed = session.list("ListMessages", request, "Messages", limit);
    if (request.get("NextToken") != null)
      output.note("There may be more. Raise --limit to see them.");
    return withContents(session, onQueue, listed);
  }

  static ObjectNode withContents(
      TenantSession session, Map<String, @Nullable Object> onQueue, List<JsonNode> page) {
    var answer = JsonMapper.shared().createObjectNode();
    var messages = answer.putArray("Messages");
    for (var listed : page) {
      var message = get(session, onQueue, listed.path("MessageId").asString());
      messages.add(
          message.isObject()
              ? listed.asObject().setAll(message.asObject())
              : listed.asObject().put("State", "Gone"));
    }
    return answer;
  }

  /** Adds the ID to the request. */
  static JsonNode read(TenantSession session, Map<String, @Nullable Object> onQueue, String id) {
    var message = get(session, onQueue, id);
    UserException.require(
        message.isObject(),
        "that message is not in the queue. It was deleted or purged, has expired, or is in the dead-letter queue under the same ID.");
    return message;
  }

  private static JsonNode get(
      TenantSession session, Map<String, @Nullable Object> onQueue, String id) {
    onQueue.put("MessageId", id);
    return session.insist("GetMessage", onQueue).path("Message");
  }

  private static String visibleIn(long seconds) {
    return seconds == 0 ? "-" : Terminal.age(seconds);
  }

  private static String age(JsonNode sentMillis) {
    if (sentMillis.isMissingNode()) return "-";
    return Terminal.age(
        Math.max(0, Instant.ofEpochMilli(sentMillis.asLong()).until(Instant.now()).toSeconds()));
  }

  static Table table(JsonNode answer) {
    var table = new Table("ID", "STATE", "VISIBLE IN", "RECEIVES", "AGE", "GROUP", "BODY");
    for (var message : answer.path("Messages")) {

      table.row(
          message.path("MessageId").asString(),
          message.path("State").asString(),
          visibleIn(message.path("VisibleInSeconds").asLong()),
          message.path("ReceiveCount"),
          age(message.at("/Attributes/SentTimestamp")),
          message.at("/Attributes/MessageGroupId").asString("-"),
          Ascii.truncate(message.path("Body").asString("-"), PREVIEW_CHARACTERS, "..."));
    }
    return table;
  }
}

package com.tidewell.tideq.server.forward;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * What became of a batch. An answer that cannot be understood fails all of it, so nothing is lost.
 *
 * @param reason why any failed
 */
record Verdict(
    List<JsonNode> done, List<JsonNode> failed, String reason, boolean hasReachedHandler) {
  static Verdict failure(List<JsonNode> batch, String reason) {
    return new Verdict(List.of(), batch, reason, true);
  }

  /** The handler has seen nothing of the batch. */
  static Verdict unreached(List<JsonNode> batch, String reason) {
    return new Verdict(List.of(), batch, reason, false);
  }

  /** For the body of an answer whose status was a success. */
  static Verdict of(List<JsonNode> batch, byte[] body) {
    JsonNode answer;
    try {
      answer = JsonMapper.shared().readTree(body);
    } catch (JacksonException e) {
      return failure(batch, "the handler's answer is neither empty nor JSON");
    }
    // Lambda's emulator reports a function's exception so, with status 200.
    if (answer.has("errorMessage") || answer.has("errorType"))
      return failure(
          batch, "the handler failed with " + answer.path("errorType").asString("an error"));
    var items = answer.path("batchItemFailures");
    if (!items.isArray() && answer.hasNonNull("batchItemFailures"))
      return failure(batch, "batchItemFailures is not a list");
    var named =
        Set.copyOf(
            items.valueStream().map(item -> item.path("itemIdentifier").asString("")).toList());
    if (!batch.stream().map(Verdict::idOf).toList().containsAll(named))
      return failure(batch, "an itemIdentifier in batchItemFailures is no messageId of the batch");
    return dividing(batch, named);
  }

  /** In a FIFO queue the rest of a group fails too, so that it stays behind its failed message. */
  private static Verdict dividing(List<JsonNode> batch, Set<String> named) {
    var stoppedGroups = new HashSet<String>();
    var done = new ArrayList<JsonNode>();
    var failed = new ArrayList<JsonNode>();
    for (var message : batch) {
      String group = fifoGroupOf(message);
      boolean fails = named.contains(idOf(message)) || stoppedGroups.contains(group);
      if (fails && group != null) stoppedGroups.add(group);
      (fails ? failed : done).add(message);
    }
    return new Verdict(done, failed, "the handler said so", true);
  }

  /** Null in a standard queue, where groups have no order. */
  static @Nullable String fifoGroupOf(JsonNode message) {
    var attributes = message.path("Attributes");
    return attributes.has("SequenceNumber") ? attributes.path("MessageGroupId").asString("") : null;
  }

  static String idOf(JsonNode message) {
    return message.path("MessageId").asString();
  }
}

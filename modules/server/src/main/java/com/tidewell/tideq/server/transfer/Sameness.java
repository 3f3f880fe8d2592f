package com.tidewell.tideq.server.transfer;

import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * Whether two URLs lead to one queue. A queue of another cluster can have the same identity, as
 * after a restore, and is then told apart by its messages.
 */
enum Sameness {
  ONE,
  TWO,
  /** Either way there is nothing to move. */
  BOTH_EMPTY;

  static Sameness of(RemoteQueue one, RemoteQueue other) {
    if (one.url().equals(other.url())) return ONE;
    if (!one.identity().equals(other.identity()) || !one.isTideq() || !other.isTideq()) return TWO;
    while (true) {
      var listed = one.list().findFirst().or(() -> other.list().findFirst());
      if (listed.isEmpty()) return BOTH_EMPTY;
      String id = listed.get().path("MessageId").asString();
      var here = sendOf(one, id);
      var there = sendOf(other, id);
      boolean isGone = here.getFirst().isMissingNode() && there.getFirst().isMissingNode();
      if (!isGone && here.equals(sendOf(one, id))) return here.equals(there) ? ONE : TWO;
    }
  }

  private static List<JsonNode> sendOf(RemoteQueue queue, String messageId) {
    var message = queue.peek(messageId);
    return List.of(
        message.path("MessageId"), message.path("Body"), message.at("/Attributes/SentTimestamp"));
  }
}

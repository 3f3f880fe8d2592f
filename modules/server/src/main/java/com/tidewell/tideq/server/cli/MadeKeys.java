package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.client.CallFailedException;
import com.tidewell.tideq.server.UserException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** For a command that ends a tenant's key at once, and with it those that the key has made. */
final class MadeKeys {
  @Option(
      names = "--keep-made-keys",
      description = "It has not leaked, so spare the keys that it made.")
  private boolean keep;

  /** It fails if such keys may be left. The key itself is ended even so. */
  void end(Map<String, ?> request, Function<Map<String, ?>, JsonNode> call, Output output) {
    if (keep) {
      var _ = call.apply(request);
      return;
    }
    var whole = new HashMap<String, Object>(request);
    whole.put("endMadeKeys", 1);
    JsonNode answer;
    try {
      answer = call.apply(whole);
    } catch (CallFailedException e) {
      if (!String.valueOf(e.getMessage()).contains("has no member endMadeKeys")) throw e;
      var _ = call.apply(request);
      throw new UserException(
          "the key is ended, but the node that answered runs an earlier release, which leaves the keys that it made. If it has leaked, run 'tideq key revoke %s' through an upgraded node."
              .formatted(request.get("accessKey")),
          e);
    }
    output.note(
        "What an ended key granted to other tenants stays. The nodes' audit lines with its byKey list that.");
    UserException.require(
        !answer.path("mayHaveLeftKeys").asBoolean(false),
        "the key had already gone, and keys that were made with it may be left: some have been replaced too often to trace. Revoke those in 'tideq key list TENANT' that the tenant does not know. To only confirm an earlier revocation, add --keep-made-keys.");
  }

  /** Empty if there are none. */
  static String lineOfEnded(JsonNode answer) {
    var ended = answer.path("endedKeys");
    return ended.isEmpty() ? "" : "\nAlso ended, as they were made with it: " + Table.joined(ended);
  }
}

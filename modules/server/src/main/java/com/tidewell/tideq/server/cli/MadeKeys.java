package com.tidewell.tideq.server.cli;

import java.util.HashMap;
import java.util.Map;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** For a command that ends a tenant's key at once, and with it those that the key has made. */
final class MadeKeys {
  @Option(
      names = "--keep-made-keys",
      description = "It has not leaked, so spare the keys that it made.")
  private boolean keep;

  Map<String, ?> addTo(Map<String, ?> request) {
    var whole = new HashMap<String, Object>(request);
    if (keep) whole.put("keepMadeKeys", 1);
    return whole;
  }

  /** Empty if there are none. */
  static String lineOfEnded(JsonNode answer) {
    var ended = answer.path("endedKeys");
    return ended.isEmpty() ? "" : "\nAlso ended, as they were made with it: " + Table.joined(ended);
  }

  void check(JsonNode answer, String accessKey, Output output) {
    if (keep) return;
    if (!answer.has("endedKeys"))
      output.note(
          "The node that answered runs an earlier release, which leaves the keys that it made. Run 'tideq key revoke %s' through an upgraded node."
              .formatted(accessKey));
    output.note(
        "What an ended key granted to other tenants stays. The nodes' audit lines with its byKey list that.");
  }
}

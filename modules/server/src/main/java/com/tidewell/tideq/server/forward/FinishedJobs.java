package com.tidewell.tideq.server.forward;

import java.util.LinkedHashSet;
import tools.jackson.databind.JsonNode;

/** The jobs that are finished, but not known to be deleted. Any worker may receive one again. */
final class FinishedJobs {
  /** A job that another command has deleted never comes back, so the oldest must make room. */
  private static final int MOST = 100_000;

  private final LinkedHashSet<String> keys = new LinkedHashSet<>();

  synchronized void add(JsonNode message) {
    keys.add(keyOf(message));
    if (keys.size() > MOST) keys.removeFirst();
  }

  synchronized void remove(JsonNode message) {
    keys.remove(keyOf(message));
  }

  synchronized boolean include(JsonNode message) {
    return keys.contains(keyOf(message));
  }

  /** A message that is put in again under its old ID is a new job. */
  private static String keyOf(JsonNode message) {
    return Verdict.idOf(message)
        + " "
        + message.path("Attributes").path("ApproximateFirstReceiveTimestamp").asString("");
  }
}

package com.tidewell.tideq.bench;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.tidewell.tideq.client.Call;
import com.tidewell.tideq.client.Outcome;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** An entry of a batch call that failed alone. Its ID is its place in the batch. */
record FailedEntry(int index, String code, boolean senderFault) {
  /** Parses the answer only if it has a failed entry. */
  static List<FailedEntry> of(Call call, Outcome.Answered answer) {
    if (!call.target().endsWith("Batch")
        || !new String(answer.body(), ISO_8859_1).contains("SenderFault")) {
      return List.of();
    }
    return answer.json().path("Failed").valueStream().map(FailedEntry::read).toList();
  }

  private static FailedEntry read(JsonNode entry) {
    return new FailedEntry(
        entry.path("Id").asInt(),
        entry.path("Code").asString(),
        entry.path("SenderFault").asBoolean());
  }
}

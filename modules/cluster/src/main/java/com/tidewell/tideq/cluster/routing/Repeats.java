package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.api.Call;
import java.util.LinkedHashMap;

/** The latest attempt at each receive or visibility change that a router has repeated lately. */
final class Repeats {
  /** How long an attempt can be on its way and still meet its deadline. */
  private static final long STRAGGLE_MILLIS = 60_000;

  /**
   * A busy shard has every receive repeated, so past this many they go unnoted. At worst such a
   * straggler hides a message for one timeout.
   */
  static final int MOST_FOR_RECEIVES = 4_096;

  private record Repeat(int attempt, long atMillis) {}

  /** The oldest first. */
  private final LinkedHashMap<CallId, Repeat> byCall = new LinkedHashMap<>();

  /** Notes the attempt. Nobody waits for an overtaken one: see {@link Held#needsLatestAnswer}. */
  boolean isOvertaken(ToShard.Ask ask, long nowMillis) {
    if (ask.attempt() == 1 && byCall.isEmpty()) return false;
    while (!byCall.isEmpty()
        && byCall.firstEntry().getValue().atMillis < nowMillis - STRAGGLE_MILLIS)
      byCall.pollFirstEntry();
    var id = CallId.of(ask);
    var latest = byCall.get(id);
    if (latest != null && latest.attempt >= ask.attempt()) return true;
    if (ask.attempt() > 1 && (latest != null || hasRoomFor(ask.request().call())))
      byCall.putLast(id, new Repeat(ask.attempt(), nowMillis));
    return false;
  }

  private boolean hasRoomFor(Call<?> call) {
    return !(call instanceof Call.Receive) || byCall.size() < MOST_FOR_RECEIVES;
  }
}

package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.api.Call;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.LinkedHashMap;

/** Tells the receives and visibility changes that have come too late, or twice. */
final class Repeats {
  /** How long an attempt can be on its way and still meet its deadline. */
  private static final long STRAGGLE_MILLIS = 60_000;

  /**
   * A busy shard has every receive repeated, so past this many they go unnoted. At worst such a
   * straggler hides a message for one timeout.
   */
  static final int MOST_FOR_RECEIVES = 4_096;

  private record Repeat(int attempt, long atMillis) {}

  /** The latest attempt at each call that a router has repeated lately, the oldest first. */
  private final LinkedHashMap<CallId, Repeat> byCall = new LinkedHashMap<>();

  /** By the upper half of an ID, which stands for one run of one router: the highest such ID. */
  private final Long2LongMap newestChanges = new Long2LongOpenHashMap();

  /**
   * Whether this first attempt at a change may have been here before. A router's IDs rise, so one
   * number for each router will do, where a note of every change would fill the heap.
   */
  boolean mayBeCopy(ToShard.Ask ask) {
    if (ask.attempt() > 1 || !(ask.request().call() instanceof Call.ChangeVisibility)) return false;
    long run = ask.id() >> Integer.SIZE;
    if (newestChanges.containsKey(run) && ask.id() <= newestChanges.get(run)) return true;
    newestChanges.put(run, ask.id());
    return false;
  }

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

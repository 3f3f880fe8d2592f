package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.api.CallKind;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

/** Tells the receives and visibility changes that have come too late, or twice. */
final class Repeats {
  /** How long an attempt can be on its way and still meet its deadline. */
  private static final long STRAGGLE_MILLIS = 60_000;

  /**
   * A busy shard has every receive repeated, so past this many they go unnoted. At worst such a
   * straggler hides a message for one timeout.
   */
  static final int MOST_FOR_RECEIVES = 4_096;

  /** A late change would do harm, so past this many notes a repeated one is refused instead. */
  static final int MOST = 2 * MOST_FOR_RECEIVES;

  private record Repeat(int attempt, long atMillis) {}

  /** The latest attempt at each call that a router has repeated lately, the oldest first. */
  private final Long2ObjectLinkedOpenHashMap<Repeat> byCall = new Long2ObjectLinkedOpenHashMap<>();

  /** By the upper half of an ID, which stands for one run of one router: the highest such ID. */
  private final Long2LongMap newestChanges = new Long2LongOpenHashMap();

  /**
   * Whether this first attempt at a change may have been here before. A router's IDs rise, so one
   * number for each router will do, where a note of every change would fill the heap.
   */
  boolean mayBeCopy(Attempt attempt, CallKind kind) {
    if (attempt.number > 1 || kind != CallKind.CHANGE_VISIBILITY) return false;
    long run = attempt.id >> Integer.SIZE;
    if (newestChanges.containsKey(run) && attempt.id <= newestChanges.get(run)) return true;
    newestChanges.put(run, attempt.id);
    return false;
  }

  /**
   * Notes the attempt. Nobody waits for an overtaken one: see {@link
   * PendingCall#needsLatestAnswer}.
   */
  boolean isOvertaken(Attempt attempt, CallKind kind, long nowMillis) {
    if (attempt.number == 1 && byCall.isEmpty()) return false;
    forgetOld(nowMillis);
    var latest = byCall.get(attempt.id);
    if (latest != null && latest.attempt >= attempt.number) return true;
    if (attempt.number > 1 && (latest != null || hasRoomFor(kind)))
      byCall.putAndMoveToLast(attempt.id, new Repeat(attempt.number, nowMillis));
    return false;
  }

  /** Whether this attempt at a change must be refused, since it could not be noted. */
  boolean isTooMany(Attempt attempt, CallKind kind, long nowMillis) {
    if (attempt.number == 1 || kind != CallKind.CHANGE_VISIBILITY) return false;
    forgetOld(nowMillis);
    return byCall.size() >= MOST && !byCall.containsKey(attempt.id);
  }

  private void forgetOld(long nowMillis) {
    while (!byCall.isEmpty()
        && byCall.get(byCall.firstLongKey()).atMillis < nowMillis - STRAGGLE_MILLIS)
      byCall.removeFirst();
  }

  private boolean hasRoomFor(CallKind kind) {
    return kind != CallKind.RECEIVE || byCall.size() < MOST_FOR_RECEIVES;
  }
}

package com.tidewell.tideq.queue;

import java.util.TreeMap;
import java.util.function.LongConsumer;

/**
 * A queue's delayed messages. Those with the same delay fall due in the order in which they were
 * sent, so each delay has a set and one deadline, and no message has a timer of its own.
 */
final class Delayed {
  private static final int LANE_BYTES = 112;

  private static final class Lane {
    final SequenceSet members = new SequenceSet();
    long nextDueMillis = Long.MAX_VALUE;
    long countedBytes;
  }

  private final Stores stores;
  private final long subject;
  private final TreeMap<Integer, Lane> lanesBySeconds = new TreeMap<>();
  private long nextDueMillis = Long.MAX_VALUE;
  private long heapBytes;

  Delayed(Stores stores, long subject) {
    this.stores = stores;
    this.subject = subject;
  }

  long count() {
    return lanesBySeconds.values().stream().mapToLong(lane -> lane.members.size()).sum();
  }

  long heapBytes() {
    return heapBytes;
  }

  long first() {
    long first = SequenceSet.NONE;
    for (var lane : lanesBySeconds.values()) first = Math.min(first, lane.members.first());
    return first;
  }

  boolean contains(long sequence, long tag) {
    var lane = lanesBySeconds.get(Tag.delaySeconds(tag));
    return lane != null && lane.members.contains(sequence);
  }

  /** Nothing falls due before this time of the stream's. */
  long nextDueMillis() {
    return nextDueMillis;
  }

  void add(long sequence, long tag, long dueMillis) {
    var lane = lanesBySeconds.computeIfAbsent(Tag.delaySeconds(tag), _ -> new Lane());
    lane.members.add(sequence);
    recount(lane);
    lane.nextDueMillis = Math.min(lane.nextDueMillis, dueMillis);
    nextDueMillis = Math.min(nextDueMillis, dueMillis);
  }

  void remove(long sequence, long tag) {
    var lane = lanesBySeconds.get(Tag.delaySeconds(tag));
    if (lane == null) return;
    lane.members.remove(sequence);
    recount(lane);
  }

  void removeThrough(long last) {
    for (var lane : lanesBySeconds.values()) lane.members.removeThrough(last);
    dropEmptyLanes();
  }

  /** Removes each message that is due, and reports it. */
  void ripen(long nowMillis, LongConsumer due) {
    if (nowMillis < nextDueMillis) return;
    nextDueMillis = Long.MAX_VALUE;
    lanesBySeconds.forEach((seconds, lane) -> {
      if (lane.nextDueMillis <= nowMillis) ripen(lane, seconds * 1000L, nowMillis, due);
      nextDueMillis = Math.min(nextDueMillis, lane.nextDueMillis);
    });
    dropEmptyLanes();
  }

  private void dropEmptyLanes() {
    lanesBySeconds.values().forEach(this::recount);
    lanesBySeconds.values().removeIf(lane -> lane.members.isEmpty());
  }

  private void recount(Lane lane) {
    long bytes = lane.members.isEmpty() ? 0 : LANE_BYTES + lane.members.heapBytes();
    heapBytes += bytes - lane.countedBytes;
    lane.countedBytes = bytes;
  }

  private void ripen(Lane lane, long delayMillis, long nowMillis, LongConsumer due) {
    while (!lane.members.isEmpty()) {
      long sequence = lane.members.first();
      var entry = stores.entry(subject, sequence);
      if (entry != null && entry.timeMillis() + delayMillis > nowMillis) {
        lane.nextDueMillis = entry.timeMillis() + delayMillis;
        return;
      }
      lane.members.remove(sequence);
      due.accept(sequence);
    }
    lane.nextDueMillis = Long.MAX_VALUE;
  }
}

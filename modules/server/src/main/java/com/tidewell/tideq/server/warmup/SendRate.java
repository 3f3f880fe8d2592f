package com.tidewell.tideq.server.warmup;

import com.tidewell.tideq.cluster.hosting.LocalShard;
import java.util.HashMap;
import java.util.Map;

/**
 * How busy a node's shards are, by the entries that its streams apply. They are counted against log
 * time, so a catch-up shows the rate at which they were sent.
 */
final class SendRate {
  private static final int HIGH_PER_SECOND = 1_000;

  /** Fewer may be a burst. */
  private static final int LEAST_ENTRIES = 2 * HIGH_PER_SECOND;

  /** Where one stream's replica stood. */
  record Reading(int shard, long index, long timeMillis, boolean beingRebuilt) {}

  private final Map<Integer, Reading> firsts = new HashMap<>();
  private final Map<Integer, Reading> lasts = new HashMap<>();

  /** Call it on the shard's loop. */
  static Reading read(LocalShard shard) {
    var replica = shard.stream().replica();
    return new Reading(
        shard.shard(),
        replica.appliedIndex(),
        replica.appliedTimeMillis(),
        replica.leader() != 0 && replica.status().suspect());
  }

  /** An empty replica is left out, since its snapshot will sum up the shard's whole life. */
  void add(Reading reading) {
    if (reading.index == 0) return;
    firsts.putIfAbsent(reading.shard, reading);
    lasts.put(reading.shard, reading);
  }

  boolean isHigh() {
    long entries = 0;
    long perSecond = 0;
    for (var first : firsts.values()) {
      var last = lasts.getOrDefault(first.shard, first);
      long applied = last.index - first.index;
      entries += applied;
      perSecond += 1000 * applied / Math.max(1000, last.timeMillis - first.timeMillis);
    }
    return entries >= LEAST_ENTRIES && perSecond >= HIGH_PER_SECOND;
  }
}

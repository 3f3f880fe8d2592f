package com.tidewell.tideq.cluster.routing;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;

/**
 * When each node's link was last reset or refused. That tells a shard that has died from one that
 * is slow, long before its silence does.
 */
final class LostLinks {
  /** A dead node refuses every probe, so one that has refused none for this long may be back. */
  private static final long RECENT_MILLIS = 500;

  private final Int2LongOpenHashMap lostMillis = new Int2LongOpenHashMap();
  private long latestMillis = LeaderCache.NEVER;

  void lost(int node, long now) {
    lostMillis.put(node, now);
    latestMillis = now;
  }

  boolean hasRecent(long now) {
    return now - latestMillis < RECENT_MILLIS;
  }

  /**
   * Whether most of those replicas were just lost while calls waited, and their shard has not
   * answered since. One that was lost earlier may be back, as in a rolling restart.
   */
  boolean showDeath(List<Integer> replicas, Responsiveness shard, long now) {
    int lost = 0;
    for (int node : replicas) {
      long millis = lostMillis.getOrDefault(node, LeaderCache.NEVER);
      if (now - millis < RECENT_MILLIS && shard.hasLeftCallsWaitingSince(millis)) lost++;
    }
    return 2 * lost > replicas.size();
  }
}

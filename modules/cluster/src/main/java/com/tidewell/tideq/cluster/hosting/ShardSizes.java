package com.tidewell.tideq.cluster.hosting;

import com.tidewell.tideq.queue.EngineLimits;
import com.tidewell.tideq.stream.DedupBudget;
import com.tidewell.tideq.stream.StreamSettings;

/** What one shard's replica may keep in memory. */
public record ShardSizes(StreamSettings stream, int statePages, EngineLimits engine) {
  private static final int STATE_PAGE_BYTES = 1024;

  /** About what the engine and its host keep for a call that is open. */
  private static final int CALL_BYTES = 512;

  /**
   * Divides a shard's share of the node's memory. The engine's limits may add up to more than the
   * caches, since a node leads only a third of its shards, and few of those are at a limit at once.
   */
  public static ShardSizes of(long shareBytes, DedupBudget dedupBudget) {
    var most = EngineLimits.DEFAULT;
    var engine =
        new EngineLimits(
            Math.clamp(shareBytes / 2 / CALL_BYTES, 10_000, most.receives()),
            Math.clamp(shareBytes / 8 / CALL_BYTES, 5_000, most.otherCalls()),
            Math.clamp(shareBytes / 4, 4 << 20, most.bodyBytes()));
    return new ShardSizes(
        StreamSettings.of(shareBytes / 16, dedupBudget),
        Math.clamp(shareBytes / 16 / STATE_PAGE_BYTES, 256, 1 << 16),
        engine);
  }
}

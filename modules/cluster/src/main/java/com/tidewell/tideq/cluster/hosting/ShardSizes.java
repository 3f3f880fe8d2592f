package com.tidewell.tideq.cluster.hosting;

import com.tidewell.tideq.queue.EngineLimits;
import com.tidewell.tideq.queue.QueueMemory;
import com.tidewell.tideq.stream.DedupBudget;
import com.tidewell.tideq.stream.StreamSettings;

/** What one shard's replica may keep in memory. */
public record ShardSizes(StreamSettings stream, int statePages, EngineLimits engine) {
  private static final int STATE_PAGE_BYTES = 1024;

  /** About what the engine and its host keep for a call that is open. */
  private static final int CALL_BYTES = 512;

  /**
   * Divides the node's memory among its shards. The engine's limits may add up to more than the
   * caches, since a node leads only a third of its shards, and few of those are at a limit at once.
   */
  public static ShardSizes of(long shareBytes, DedupBudget dedupBudget) {
    var memory = new QueueMemory(Long.MAX_VALUE, _ -> QueueMemory.NO_ACCOUNT);
    var engine =
        new EngineLimits(
            Math.clamp(shareBytes / 2 / CALL_BYTES, 10_000, 200_000),
            Math.clamp(shareBytes / 8 / CALL_BYTES, 5_000, 50_000),
            Math.clamp(shareBytes / 4, 4 << 20, 32 << 20),
            8192,
            memory);
    return new ShardSizes(
        StreamSettings.of(shareBytes / 16, dedupBudget),
        Math.clamp(shareBytes / 16 / STATE_PAGE_BYTES, 256, 1 << 16),
        engine);
  }
}

package com.tidewell.tideq.cluster.hosting;

import com.tidewell.tideq.cluster.NodeSpec;
import com.tidewell.tideq.cluster.directory.QueueIndex;
import com.tidewell.tideq.queue.EngineLimits;
import com.tidewell.tideq.queue.QueueMemory;
import com.tidewell.tideq.stream.DedupBudget;
import com.tidewell.tideq.stream.StreamSettings;

/** What one shard's replica may keep in memory. */
public record ShardSizes(StreamSettings stream, int statePages, EngineLimits engine) {
  private static final int STATE_PAGE_BYTES = 1024;

  /** About what the engine and its host keep for a call that is open. */
  private static final int CALL_BYTES = 512;

  /** Small nodes are slow ones, so they load less in a turn. */
  private static final int MEMORY_BYTES_PER_LOAD_STEP = 256 << 10;

  /** A sixteenth of the default memory lets one queue have its 2 million messages in flight. */
  private static final int QUEUE_MEMORY_DIVISOR = 16;

  /**
   * Divides the node's memory among its shards. The engine's limits may add up to more than the
   * caches, since a node leads only a third of its shards, and few of those are at a limit at once.
   */
  public static ShardSizes of(NodeSpec spec, DedupBudget dedupBudget, QueueIndex index) {
    long shareBytes = spec.memoryBytes() / spec.shardsPerNode();
    var memory = new QueueMemory(spec.memoryBytes() / QUEUE_MEMORY_DIVISOR, index::accountOf);
    // One tenant's long polls must reach its share of the memory before they fill a shard.
    long waitingReceives = memory.limitBytes() / EngineLimits.WAITING_RECEIVE_BYTES;
    var engine =
        new EngineLimits(
            Math.clamp(waitingReceives, 10_000, Integer.MAX_VALUE),
            Math.clamp(shareBytes / 8 / CALL_BYTES, 5_000, 50_000),
            Math.clamp(shareBytes / 4, 4 << 20, 32 << 20),
            Math.clamp(spec.memoryBytes() / MEMORY_BYTES_PER_LOAD_STEP, 1, 8192),
            memory);
    return new ShardSizes(
        StreamSettings.of(shareBytes / 16, dedupBudget),
        Math.clamp(shareBytes / 16 / STATE_PAGE_BYTES, 256, 1 << 16),
        engine);
  }
}

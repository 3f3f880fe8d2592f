package com.tidewell.tideq.cluster.hosting;

import com.tidewell.tideq.base.NodeMemory;
import com.tidewell.tideq.base.NodeMemory.Share;
import com.tidewell.tideq.base.SharedQuota;
import com.tidewell.tideq.cluster.NodeSpec;
import com.tidewell.tideq.cluster.directory.QueueIndex;
import com.tidewell.tideq.queue.BodyMemory;
import com.tidewell.tideq.queue.EngineLimits;
import com.tidewell.tideq.queue.view.QueueMemory;
import com.tidewell.tideq.raft.RaftSettings;
import com.tidewell.tideq.stream.StreamSettings;
import com.tidewell.tideq.stream.retry.DedupBudget;

/** What one shard's replica may keep in memory, and each loop for its engines' spares. */
public record ShardSizes(
    StreamSettings stream, int statePages, EngineLimits engine, long spareBytesPerLoop) {
  private static final int STATE_PAGE_BYTES = 1024;

  /** About what the engine and its host keep for a call that is open. */
  private static final int CALL_BYTES = 512;

  /** Small nodes are slow ones, so they load less in a turn. */
  private static final int MEMORY_BYTES_PER_LOAD_STEP = 256 << 10;

  private static final int LEAST_STATE_PAGES = 16;

  /** The other half is for the pools of the gateway, the router and the links. */
  private static final int SPARES_DIVISOR = 2;

  /** Caches are divided evenly among the node's shards. What calls take, a busy one can borrow. */
  public static ShardSizes of(NodeSpec spec, DedupBudget dedupBudget, QueueIndex index, int loops) {
    var node = spec.memory();
    int shards = spec.shardsPerNode();
    var memory = new QueueMemory(node.bytes(Share.QUEUES), index::accountOf);
    // One tenant's long polls must reach its share of the memory before they fill a shard.
    long waitingReceives = memory.limitBytes() / EngineLimits.WAITING_RECEIVE_BYTES;
    var engine =
        new EngineLimits(
            Math.clamp(waitingReceives, 10_000, Integer.MAX_VALUE),
            new SharedQuota(backlogBytes(spec) / CALL_BYTES, shards),
            new BodyMemory(forCalls(node, Share.BODIES), forCalls(node, Share.MOVES), shards),
            Math.clamp(node.bytes() / MEMORY_BYTES_PER_LOAD_STEP, 1, 8192),
            memory,
            spec.viewCaps(),
            spec.expiresMessages());
    long statePages = node.bytes(Share.STATE_CACHES) / shards / STATE_PAGE_BYTES;
    return new ShardSizes(
        StreamSettings.of(node.bytes(Share.STREAM_CACHES) / shards, dedupBudget),
        Math.clamp(statePages, LEAST_STATE_PAGES, 1 << 16),
        engine,
        node.bytes(Share.SPARES) / SPARES_DIVISOR / loops);
  }

  /** Half of the memory for calls on shards is for those that wait, and half for those begun. */
  public static long backlogBytes(NodeSpec spec) {
    return forCalls(spec.memory(), Share.CALLS) / 2;
  }

  /** Only one of a shard's two groups, its stream, fills its buffer with bodies. */
  public static RaftSettings raft(NodeSpec spec) {
    int shards = spec.shardsPerNode();
    var settings = RaftSettings.defaults().withHeap(spec.memory().bytes(Share.WINDOWS), 2 * shards);
    long nodeBytes = spec.memory().bytes(Share.UNAPPLIED);
    // One group may borrow about half of what there is to lend.
    long pendingBytes = Math.min(nodeBytes / Math.min(shards, 4), 32 << 20);
    long inFlightBytes = Math.clamp(nodeBytes / shards, 2L * settings.batchBytes(), 16 << 20);
    return settings
        .withBuffers(pendingBytes, settings.batchBytes(), inFlightBytes)
        .withSharedBuffers(nodeBytes, shards);
  }

  /** Simulated nodes are smaller than any real one, but their calls are not. */
  private static long forCalls(NodeMemory node, Share share) {
    return Math.max(node.bytes(share), NodeMemory.SMALLEST.bytes(share));
  }
}

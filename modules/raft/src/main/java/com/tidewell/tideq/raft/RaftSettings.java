package com.tidewell.tideq.raft;

import com.tidewell.tideq.raft.log.LogWindow;

/**
 * The timing and the bounds of every group on a node.
 *
 * @param electionMillis the silence of a leader that starts an election. One that fails is repeated
 *     after a random wait of up to 5/3 of it.
 * @param requestMillis how long a barrier or a proposal may wait for its outcome
 * @param stallMillis how long a leader's disk may stall before it hands over
 * @param windowEntries how many applied entries a group remembers for lagging peers, at 24 bytes of
 *     heap each
 * @param spareWindowEntries how many more a node lends, in all, to groups with a follower that is
 *     catching up
 * @param windowBytes how much log those entries may take
 * @param pendingBytes how much a group may hold unapplied before it refuses proposals
 * @param batchBytes the size of one append message or snapshot chunk
 * @param inFlightBytes how much may be unacknowledged per follower
 * @param bulkBytesPerSecond the pace of one snapshot or one verification
 * @param concurrentSnapshots how many snapshots a node pulls at a time
 * @param nodePendingBytes how much all of a node's groups may hold unapplied
 * @param shards among how many of them the half of that is divided that is not for borrowing
 */
public record RaftSettings(
    int heartbeatMillis,
    int electionMillis,
    int requestMillis,
    int stallMillis,
    int windowEntries,
    int spareWindowEntries,
    long windowBytes,
    long pendingBytes,
    int batchBytes,
    long inFlightBytes,
    long bulkBytesPerSecond,
    int concurrentSnapshots,
    long nodePendingBytes,
    int shards) {

  public static RaftSettings defaults() {
    return new RaftSettings(
        100,
        600,
        3_000,
        2_000,
        1 << 18,
        1 << 23,
        1L << 30,
        8 << 20,
        256 << 10,
        4 << 20,
        32 << 20,
        4,
        Long.MAX_VALUE,
        1);
  }

  /** The same, with windows and buffers that let that many groups share that much heap. */
  public RaftSettings withHeap(long heapBytes, int groups) {
    long share = heapBytes / Math.max(1, groups) / 2;
    int entries =
        Integer.highestOneBit(Math.clamp(share / LogWindow.BYTES_PER_ENTRY, 1 << 10, 1 << 20));
    // Only every second group, a shard's stream, fills its buffer with bodies.
    long pending = Math.clamp(2 * share, 1 << 20, 32 << 20);
    int spare = Math.clamp(heapBytes / 2 / LogWindow.BYTES_PER_ENTRY, 0, 1 << 26);
    return withWindow(entries, spare, windowBytes).withBuffers(pending, batchBytes, pending / 2);
  }

  public RaftSettings withWindow(int entries, long bytes) {
    return withWindow(entries, 32 * entries, bytes);
  }

  private RaftSettings withWindow(int entries, int spareEntries, long bytes) {
    return new RaftSettings(
        heartbeatMillis,
        electionMillis,
        requestMillis,
        stallMillis,
        entries,
        spareEntries,
        bytes,
        pendingBytes,
        batchBytes,
        inFlightBytes,
        bulkBytesPerSecond,
        concurrentSnapshots,
        nodePendingBytes,
        shards);
  }

  public RaftSettings withSharedBuffers(long nodeBytes, int amongShards) {
    return new RaftSettings(
        heartbeatMillis,
        electionMillis,
        requestMillis,
        stallMillis,
        windowEntries,
        spareWindowEntries,
        windowBytes,
        pendingBytes,
        batchBytes,
        inFlightBytes,
        bulkBytesPerSecond,
        concurrentSnapshots,
        nodeBytes,
        amongShards);
  }

  public RaftSettings withBuffers(long pending, int batch, long inFlight) {
    return new RaftSettings(
        heartbeatMillis,
        electionMillis,
        requestMillis,
        stallMillis,
        windowEntries,
        spareWindowEntries,
        windowBytes,
        pending,
        batch,
        inFlight,
        bulkBytesPerSecond,
        concurrentSnapshots,
        nodePendingBytes,
        shards);
  }
}

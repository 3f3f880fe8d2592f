package com.tidewell.tideq.cluster.routing;

import java.util.concurrent.atomic.AtomicLong;

/**
 * What a node's routers and shards share of flow control. Safe for any thread. A call that does not
 * wait writes none of it.
 */
public final class FlowControl {
  /** A reading for metrics. The first three are of this moment, and the rest count up. */
  public record Stats(
      long waitingForCredit,
      long waitingForTurn,
      long backlogBytes,
      long waitedForCredit,
      long refused,
      long resent,
      long returned) {}

  /** If fewer clients than this all dialled again, that would cost a node under 0.1 s. */
  private static final int CROWD = 256;

  final AtomicLong waitingForCredit = new AtomicLong();
  final AtomicLong waitingForTurn = new AtomicLong();
  final AtomicLong backlogBytes = new AtomicLong();
  final AtomicLong waitedForCredit = new AtomicLong();

  /** By routers, for overload. */
  final AtomicLong refused = new AtomicLong();

  /** Attempts after a call's first, for any reason. */
  final AtomicLong resent = new AtomicLong();

  /** Handed back to their routers by shards that could not let them wait. */
  final AtomicLong returned = new AtomicLong();

  private final long maxBacklogBytes;
  private final int roomBytes;

  /**
   * @param pendingBytes what one Raft group takes before it has applied it
   * @param maxBacklogBytes for all of the node's shards. The last taker may overshoot it.
   */
  public FlowControl(long pendingBytes, long maxBacklogBytes) {
    this.maxBacklogBytes = maxBacklogBytes;
    roomBytes = Math.clamp(Math.min(pendingBytes, maxBacklogBytes / 2), 0, Integer.MAX_VALUE / 2);
  }

  public Stats stats() {
    return new Stats(
        waitingForCredit.get(),
        waitingForTurn.get(),
        backlogBytes.get(),
        waitedForCredit.get(),
        refused.get(),
        resent.get(),
        returned.get());
  }

  boolean isCrowded() {
    return waitingForTurn.get() + waitingForCredit.get() >= CROWD;
  }

  /** One shard's, for sends and again for other calls. */
  int roomBytes() {
    return roomBytes;
  }

  /** Calls that wait only to be fair leave half of the memory to those that must. */
  boolean hasRoomForTurns() {
    return backlogBytes.get() < maxBacklogBytes / 2;
  }

  boolean hasRoomForBacklog() {
    return backlogBytes.get() < maxBacklogBytes;
  }
}

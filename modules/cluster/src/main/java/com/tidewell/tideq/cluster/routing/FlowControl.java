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
      long waitingForPace,
      long backlogBytes,
      long waitedForCredit,
      long waitedForPace,
      long refused,
      long resent,
      long returned) {}

  final Contention contention = new Contention();
  final AtomicLong waitingForCredit = new AtomicLong();
  final AtomicLong waitingForPace = new AtomicLong();
  final AtomicLong backlogBytes = new AtomicLong();
  final AtomicLong waitedForCredit = new AtomicLong();
  final AtomicLong waitedForPace = new AtomicLong();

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
        waitingForPace.get(),
        backlogBytes.get(),
        waitedForCredit.get(),
        waitedForPace.get(),
        refused.get(),
        resent.get(),
        returned.get());
  }

  /** One shard's, for sends and again for other calls. */
  int roomBytes() {
    return roomBytes;
  }

  boolean hasRoomForBacklog() {
    return backlogBytes.get() < maxBacklogBytes;
  }
}

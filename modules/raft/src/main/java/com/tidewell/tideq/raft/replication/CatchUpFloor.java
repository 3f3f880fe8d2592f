package com.tidewell.tideq.raft.replication;

/**
 * The entries that a lagging follower is due, however little the {@link CatchUpWindow} lets
 * through: half as many again as the log grows by, so that a distant follower gains too.
 */
final class CatchUpFloor {
  private static final double PER_NEW_ENTRY = 1.5;

  /** Fewer are not worth an append. */
  private static final int LEAST_ENTRIES = 64;

  /** What it could not take is not saved up for a burst. */
  private static final int MOST_ENTRIES = 4_096;

  private double dueEntries;
  private long seenIndex = Long.MAX_VALUE;

  boolean isDue(long lastIndex) {
    long newEntries = Math.max(0, lastIndex - seenIndex);
    dueEntries = Math.min(dueEntries + PER_NEW_ENTRY * newEntries, MOST_ENTRIES);
    seenIndex = lastIndex;
    return dueEntries >= LEAST_ENTRIES;
  }

  void take(long entries) {
    dueEntries -= entries;
  }

  /** Call it while the follower is level or absent, which earns it nothing. */
  void reset() {
    dueEntries = 0;
    seenIndex = Long.MAX_VALUE;
  }
}

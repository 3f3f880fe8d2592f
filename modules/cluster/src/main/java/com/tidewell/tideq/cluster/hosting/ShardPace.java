package com.tidewell.tideq.cluster.hosting;

import com.tidewell.tideq.cluster.placement.Placement;
import java.util.List;

/**
 * How fast one shard's stream grows, as its replica here sees. A node follows its partners' shards,
 * so it can tell by itself, and at once, how their leads compare with its own.
 */
final class ShardPace {
  /** Shorter than a node takes to find itself late. */
  private static final long MEMORY_MILLIS = 500;

  /** A node that fewer make late is slow. */
  private static final long LEAST_HOT_ENTRIES_PER_SECOND = 1_000;

  private static final int HOT_TIMES_ANY_FOLLOWED = 2;

  private volatile long entriesPerSecond;
  private volatile boolean isLedHere;
  private long notedIndex = Long.MAX_VALUE;
  private long notedMillis;

  /** Call it each tick, on the shard's loop. */
  void note(long appliedIndex, boolean leads, long now) {
    long millis = Math.max(1, now - notedMillis);
    long rate = Math.max(0, appliedIndex - notedIndex) * 1000 / millis;
    entriesPerSecond =
        (entriesPerSecond * MEMORY_MILLIS + rate * millis) / (MEMORY_MILLIS + millis);
    isLedHere = leads;
    notedIndex = appliedIndex;
    notedMillis = now;
  }

  /**
   * Whether this node leads a shard that outweighs all that a partner leads, so that to pass it on
   * would only move the trouble. Safe for any thread.
   */
  static boolean isAHotOneLed(List<ShardPace> ofNode) {
    long mostLed = 0;
    long mostFollowed = 0;
    long allFollowed = 0;
    for (var pace : ofNode) {
      long rate = pace.entriesPerSecond;
      if (pace.isLedHere) {
        mostLed = Math.max(mostLed, rate);
      } else {
        mostFollowed = Math.max(mostFollowed, rate);
        allFollowed += rate;
      }
    }
    return mostLed >= LEAST_HOT_ENTRIES_PER_SECOND
        && mostLed > HOT_TIMES_ANY_FOLLOWED * mostFollowed
        && mostLed > allFollowed / (Placement.REPLICAS - 1);
  }
}

package com.tidewell.tideq.cluster.placement;

/**
 * How shards are weighed. Work is counted in messages sent or deleted, and in other calls.
 *
 * @param busyWorkPerSecond traffic is weighed only while some shard does this much
 * @param idleWorkPerSecond what a shard is taken to cost besides its calls
 * @param emptyBytes what a shard is taken to hold besides its messages
 */
public record Weighing(
    long sampleMillis, long busyWorkPerSecond, long idleWorkPerSecond, long emptyBytes) {
  public static final Weighing DEFAULT = new Weighing(2_000, 500, 20, 1L << 30);
}

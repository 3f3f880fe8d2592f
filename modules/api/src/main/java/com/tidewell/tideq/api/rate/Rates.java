package com.tidewell.tideq.api.rate;

import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** One node's buckets, and which of them have been used lately. Safe for any thread. */
public final class Rates {
  /** What a quota counts. */
  public enum Unit {
    REQUESTS,
    BYTES
  }

  private static final int LEAST_SLICES = 1024;

  /** So all the loops of a cluster together hold well under a second's quota. */
  private static final int SLICES_PER_NODE = 64;

  private final Map<Long, RateBucket> buckets = new ConcurrentHashMap<>();
  private final Queue<RateBucket> used = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isAwake = new AtomicBoolean();
  private final Runnable wake;
  private volatile int slices = LEAST_SLICES;

  /**
   * @param wake run, on any thread, at the first use after each {@link #drainUsed}
   */
  public Rates(Runnable wake) {
    this.wake = wake;
  }

  public RateBucket bucket(long account, Unit unit) {
    return bucket(2 * account + (unit == Unit.BYTES ? 1 : 0));
  }

  public RateBucket bucket(long key) {
    return buckets.computeIfAbsent(key, _ -> new RateBucket(key, this));
  }

  public void setNodes(int nodes) {
    slices = Math.max(LEAST_SLICES, SLICES_PER_NODE * nodes);
  }

  /** Visits each bucket that has been spent from, or has refused, since its last visit. */
  public void drainUsed(Consumer<RateBucket> visitor) {
    isAwake.set(false);
    for (int left = used.size(); left > 0; left--) {
      var bucket = used.remove();
      bucket.unlist();
      visitor.accept(bucket);
    }
  }

  /** How much of a second's quota a loop may pay for ahead. */
  long sliceOf(long quota) {
    return quota / slices;
  }

  void list(RateBucket bucket) {
    used.add(bucket);
    if (!isAwake.get() && isAwake.compareAndSet(false, true)) wake.run();
  }
}

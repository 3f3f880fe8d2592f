package com.tidewell.tideq.api.rate;

import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** One node's allotments, and which of them have been used lately. Safe for any thread. */
public final class Rates {
  /** What a quota counts: the first two a second, and the others at once. */
  private static final int REQUESTS = 0;

  private static final int BYTES = 1;
  private static final int CONNECTIONS = 2;
  private static final int CALLS = 3;
  private static final int KINDS = 4;

  private static final int LEAST_SLICES = 1024;

  /** So all the loops of a cluster together hold well under a second's quota. */
  private static final int SLICES_PER_NODE = 64;

  private final Map<Long, Allotment> byKey = new ConcurrentHashMap<>();
  private final Queue<Allotment> used = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isAwake = new AtomicBoolean();
  private final Runnable wake;
  private volatile int slices = LEAST_SLICES;

  /**
   * @param wake run, on any thread, at the first use after each {@link #drainUsed}
   */
  public Rates(Runnable wake) {
    this.wake = wake;
  }

  public RateBucket requestsOf(long account) {
    return (RateBucket) withKey(KINDS * account + REQUESTS);
  }

  public RateBucket bytesOf(long account) {
    return (RateBucket) withKey(KINDS * account + BYTES);
  }

  public Level connectionsOf(long account) {
    return (Level) withKey(KINDS * account + CONNECTIONS);
  }

  public Level callsOf(long account) {
    return (Level) withKey(KINDS * account + CALLS);
  }

  public Allotment withKey(long key) {
    return byKey.computeIfAbsent(
        key,
        _ -> Math.floorMod(key, KINDS) <= BYTES ? new RateBucket(key, this) : new Level(key, this));
  }

  public void setNodes(int nodes) {
    slices = Math.max(LEAST_SLICES, SLICES_PER_NODE * nodes);
  }

  /** Visits each that has been used, or has refused, since its last visit. */
  public void drainUsed(Consumer<Allotment> visitor) {
    isAwake.set(false);
    for (int left = used.size(); left > 0; left--) {
      var next = used.remove();
      next.unlist();
      visitor.accept(next);
    }
  }

  /** How much of a quota is too little to matter, even on every loop. */
  public long sliceOf(long quota) {
    return quota / slices;
  }

  void list(Allotment allotment) {
    used.add(allotment);
    if (!isAwake.get() && isAwake.compareAndSet(false, true)) wake.run();
  }
}

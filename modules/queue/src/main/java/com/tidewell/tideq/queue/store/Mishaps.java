package com.tidewell.tideq.queue.store;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * Counts what workers get wrong, since some frameworks hide it from their users. A queue takes no
 * memory here until something does go wrong. Nothing is replicated: each leader counts for itself.
 */
public final class Mishaps {
  /** One kind of mishap. */
  public static final class Tally {
    private final Long2LongOpenHashMap bySubject = new Long2LongOpenHashMap();
    private long total;

    public void count(long subject) {
      add(subject, 1);
    }

    public void add(long subject, long count) {
      bySubject.addTo(subject, count);
      total += count;
    }

    public long of(long subject) {
      return bySubject.get(subject);
    }

    public long total() {
      return total;
    }
  }

  public final Tally lapsedLeases = new Tally();
  public final Tally refusedReceipts = new Tally();
  public final Tally expiredMessages = new Tally();

  public boolean hasAny(long subject) {
    return lapsedLeases.of(subject) + refusedReceipts.of(subject) + expiredMessages.of(subject) > 0;
  }

  /**
   * A queue's series goes from leader to leader, so counts that came back with a lead would read as
   * new.
   */
  public void forgetQueues() {
    lapsedLeases.bySubject.clear();
    refusedReceipts.bySubject.clear();
    expiredMessages.bySubject.clear();
  }

  public void forget(long subject) {
    lapsedLeases.bySubject.remove(subject);
    refusedReceipts.bySubject.remove(subject);
    expiredMessages.bySubject.remove(subject);
  }
}

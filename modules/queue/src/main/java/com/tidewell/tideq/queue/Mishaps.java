package com.tidewell.tideq.queue;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * Counts what workers get wrong, since some frameworks hide it from their users. A queue takes no
 * memory here until something does go wrong. Nothing is replicated: each leader counts for itself.
 */
final class Mishaps {
  /** One kind of mishap. */
  static final class Tally {
    private final Long2LongOpenHashMap bySubject = new Long2LongOpenHashMap();
    private long total;

    void count(long subject) {
      add(subject, 1);
    }

    void add(long subject, long count) {
      bySubject.addTo(subject, count);
      total += count;
    }

    long of(long subject) {
      return bySubject.get(subject);
    }

    long total() {
      return total;
    }
  }

  final Tally lapsedLeases = new Tally();
  final Tally refusedReceipts = new Tally();
  final Tally expiredMessages = new Tally();

  boolean hasAny(long subject) {
    return lapsedLeases.of(subject) + refusedReceipts.of(subject) + expiredMessages.of(subject) > 0;
  }

  /**
   * A queue's series goes from leader to leader, so counts that came back with a lead would read as
   * new.
   */
  void forgetQueues() {
    lapsedLeases.bySubject.clear();
    refusedReceipts.bySubject.clear();
    expiredMessages.bySubject.clear();
  }

  void forget(long subject) {
    lapsedLeases.bySubject.remove(subject);
    refusedReceipts.bySubject.remove(subject);
    expiredMessages.bySubject.remove(subject);
  }
}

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
      bySubject.addTo(subject, 1);
      total++;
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

  void forget(long subject) {
    lapsedLeases.bySubject.remove(subject);
    refusedReceipts.bySubject.remove(subject);
  }
}

package com.tidewell.tideq.queue;

import com.tidewell.tideq.base.Invariant;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/**
 * For each message, how many of this leader's writes are under way or about to be. All of a shard's
 * queues share one small table, which stays in the processor's cache where theirs would not.
 */
final class Reservations {
  private final Long2IntOpenHashMap counts = new Long2IntOpenHashMap(256);
  private long bases;

  /** A view adds this to its sequence numbers. Bases lie scattered over all 64 bits. */
  long newBase() {
    return HashCommon.murmurHash3(++bases);
  }

  boolean contains(long key) {
    return counts.containsKey(key);
  }

  /** Returns whether it is the first. */
  boolean add(long key) {
    return counts.addTo(key, 1) == 0;
  }

  /** Returns whether it was the last. */
  boolean remove(long key) {
    int count = counts.remove(key);
    Invariant.check(count > 0, "a message was not reserved");
    if (count > 1) counts.put(key, count - 1);
    return count == 1;
  }
}

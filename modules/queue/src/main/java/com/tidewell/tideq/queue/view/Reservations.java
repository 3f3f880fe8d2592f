package com.tidewell.tideq.queue.view;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/**
 * The reservations that do not fit their views' own words: far from the others, or the second of
 * one message. It counts them for all of a shard's queues.
 */
final class Reservations {
  private final Long2IntOpenHashMap counts = new Long2IntOpenHashMap(256);
  private long views;

  /** A number for a view. One that is loaded again gets another, and so starts with none. */
  long newView() {
    return ++views;
  }

  boolean contains(long view, long sequence) {
    return counts.containsKey(key(view, sequence));
  }

  void add(long view, long sequence) {
    counts.addTo(key(view, sequence), 1);
  }

  /** Returns whether there was one. */
  boolean remove(long view, long sequence) {
    int count = counts.remove(key(view, sequence));
    if (count > 1) counts.put(key(view, sequence), count - 1);
    return count > 0;
  }

  /** Views lie scattered over all 64 bits, far apart. */
  private static long key(long view, long sequence) {
    return HashCommon.murmurHash3(view) + sequence;
  }
}

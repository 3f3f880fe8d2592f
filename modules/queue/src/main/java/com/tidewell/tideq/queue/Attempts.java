package com.tidewell.tideq.queue;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import org.jspecify.annotations.Nullable;

/** Which messages each receive attempt holds. It only narrows the search: records decide. */
final class Attempts {
  /**
   * An attempt's messages lie under neighbouring keys, which saves a list for each. Each starts at
   * the slot of its own number, so those of a batch do not meet.
   */
  private static final int SLOTS = 16;

  /** 16 bytes in a table that is a quarter full, as it is just before it shrinks. */
  static final int ENTRY_BYTES = 64;

  /** One entry, unless its sequence number is 0. A lone straggler needs no table. */
  private long loneAttempt;

  private long loneSequence;
  private @Nullable Long2LongOpenHashMap sequences;

  long heapBytes() {
    return sequences == null ? 0 : (sequences.size() + 1L) * ENTRY_BYTES;
  }

  /** Whether the next entry takes no memory. */
  boolean hasFreePlace() {
    return loneSequence == 0;
  }

  void add(long attempt, long sequence) {
    if (attempt == 0) return;
    if (loneSequence == 0) {
      loneAttempt = attempt;
      loneSequence = sequence;
      return;
    }
    if (sequences == null) sequences = new Long2LongOpenHashMap(2);
    for (int tried = 0; tried < SLOTS; tried++) {
      if (sequences.putIfAbsent(key(attempt, sequence + tried), sequence) == 0) return;
    }
  }

  void remove(long attempt, long sequence) {
    if (sequence == loneSequence) {
      loneSequence = 0;
      return;
    }
    if (attempt == 0 || sequences == null) return;
    for (int tried = 0; tried < SLOTS; tried++) {
      if (sequences.remove(key(attempt, sequence + tried), sequence)) break;
    }
    if (sequences.isEmpty()) sequences = null;
  }

  void removeThrough(long last) {
    if (loneSequence <= last) loneSequence = 0;
    if (sequences == null) return;
    sequences.values().removeIf((long sequence) -> sequence <= last);
    sequences.trim();
    if (sequences.isEmpty()) sequences = null;
  }

  /** Fills an empty list, in rising order. */
  void find(long attempt, LongList found) {
    if (loneSequence != 0 && loneAttempt == attempt) found.add(loneSequence);
    for (int slot = 0; sequences != null && slot < SLOTS; slot++) {
      long sequence = sequences.get(key(attempt, slot));
      if (sequence != 0) found.add(sequence);
    }
    found.sort(null);
  }

  private static long key(long attempt, long slot) {
    return HashCommon.murmurHash3(attempt) + slot % SLOTS;
  }
}

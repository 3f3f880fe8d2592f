package com.tidewell.tideq.queue.view;

import com.tidewell.tideq.queue.cleanup.SweepState;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Which messages each receive attempt holds. It only narrows the search: records decide. */
public final class ReceiveAttempts {
  /**
   * An attempt's messages lie under neighbouring keys, which saves a list for each. Each starts at
   * the slot of its own number, so those of a batch do not meet.
   */
  private static final int SLOTS = 16;

  /** 16 bytes in a table that is a quarter full, as it is just before it shrinks. */
  static final int ENTRY_BYTES = 64;

  /** How long after its claim a lease can be replayed. */
  public static final long REPLAY_MILLIS = 300_000;

  /** An entry is a sequence number, and above it the low bits of the tick at which it may go. */
  private static final int SEQUENCE_BITS = 57;

  private static final long TICK_MILLIS = 8_000;

  /** No entry may go before this time of the state group's. */
  private long forgetMillis = SweepState.NEVER;

  private long lastLeftOut;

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

  public long forgetMillis() {
    return sequences == null ? SweepState.NEVER : forgetMillis;
  }

  /** Every lease above this message has its entry. */
  long lastLeftOut() {
    return lastLeftOut;
  }

  void leaveOut(long sequence) {
    lastLeftOut = Math.max(lastLeftOut, sequence);
  }

  /** Drops the entries whose time is over. */
  public void forgetOld(long nowMillis) {
    if (sequences == null || nowMillis < forgetMillis) return;
    long tick = Math.floorDiv(nowMillis, TICK_MILLIS);
    forgetMillis = SweepState.NEVER;
    removeIf(entry -> {
      long ticksLeft = (entry - (tick << SEQUENCE_BITS)) >> SEQUENCE_BITS;
      if (ticksLeft > 0) forgetMillis = Math.min(forgetMillis, (tick + ticksLeft) * TICK_MILLIS);
      else leaveOut(sequenceOf(entry));
      return ticksLeft <= 0;
    });
  }

  /** The entry is kept at least until that time. */
  void add(long attempt, long sequence, long untilMillis) {
    if (attempt == 0) return;
    if (loneSequence == 0) {
      loneAttempt = attempt;
      loneSequence = sequence;
      return;
    }
    if (sequences == null) sequences = new Long2LongOpenHashMap(2);
    long tick = Math.ceilDiv(untilMillis, TICK_MILLIS);
    forgetMillis = Math.min(forgetMillis, tick * TICK_MILLIS);
    long entry = tick << SEQUENCE_BITS | sequence;
    for (int tried = 0; tried < SLOTS; tried++) {
      if (sequences.putIfAbsent(key(attempt, sequence + tried), entry) == 0) return;
    }
    leaveOut(sequence);
  }

  void remove(long attempt, long sequence) {
    if (sequence == loneSequence) {
      loneSequence = 0;
      return;
    }
    if (attempt == 0 || sequences == null) return;
    for (int tried = 0; tried < SLOTS; tried++) {
      long key = key(attempt, sequence + tried);
      if (sequenceOf(sequences.get(key)) == sequence) {
        sequences.remove(key);
        break;
      }
    }
    if (sequences.isEmpty()) sequences = null;
  }

  void removeThrough(long last) {
    if (loneSequence <= last) loneSequence = 0;
    removeIf(entry -> sequenceOf(entry) <= last);
  }

  private void removeIf(LongPredicate goes) {
    if (sequences == null) return;
    sequences.values().removeIf(goes);
    sequences.trim();
    if (sequences.isEmpty()) sequences = null;
  }

  /** Fills an empty list, in rising order. */
  void find(long attempt, LongList found) {
    if (loneSequence != 0 && loneAttempt == attempt) found.add(loneSequence);
    for (int slot = 0; sequences != null && slot < SLOTS; slot++) {
      long sequence = sequenceOf(sequences.get(key(attempt, slot)));
      if (sequence != 0) found.add(sequence);
    }
    found.sort(null);
  }

  private static long sequenceOf(long entry) {
    return entry & ((1L << SEQUENCE_BITS) - 1);
  }

  private static long key(long attempt, long slot) {
    return HashCommon.murmurHash3(attempt) + slot % SLOTS;
  }
}

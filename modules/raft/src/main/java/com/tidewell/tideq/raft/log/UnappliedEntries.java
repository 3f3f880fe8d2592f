package com.tidewell.tideq.raft.log;

import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Quota;
import org.jspecify.annotations.Nullable;

/** The encoded entries that wait to be applied, oldest first, in a ring that grows and shrinks. */
final class UnappliedEntries {
  private static final int MIN_CAPACITY = 16;
  private static final int PREFETCHED_BYTES = 64;

  private final Quota quota;
  private byte[] @Nullable [] ring = new byte[MIN_CAPACITY][];
  private int first;
  private int count;
  private int mostLately;
  private long bytes;

  /** The quota is charged for their arrays, whether or not it is spent. */
  UnappliedEntries(Quota quota) {
    this.quota = quota;
  }

  boolean isQuotaSpent() {
    return quota.isSpent();
  }

  /** Gives their memory back to the quota. None may be added or removed after this. */
  void abandon() {
    quota.giveBack(bytes);
  }

  /** The memory that their arrays take. */
  long bytes() {
    return bytes;
  }

  byte[] get(int position) {
    Invariant.check(position >= 0 && position < count, "no entry %d of %d", position, count);
    return Invariant.present(ring[slot(position)], "an unapplied entry");
  }

  int prefetch() {
    return ring[slot(count)] == null ? 0 : 1;
  }

  /** Reads the start of an entry, where its head and the head of its command are. */
  int prefetch(int position) {
    byte[] encoded = get(position);
    return encoded[0] + encoded[Math.min(PREFETCHED_BYTES, encoded.length - 1)];
  }

  void add(byte[] encoded) {
    if (count == ring.length) resize(2 * count);
    ring[slot(count++)] = encoded;
    mostLately = Math.max(mostLately, count);
    bytes += encoded.length;
    quota.take(encoded.length);
  }

  byte[] removeFirst() {
    byte[] encoded = take(0);
    // Starting over keeps a group with few entries at a time to the ring's first cache line.
    first = count == 0 ? 0 : slot(1);
    return encoded;
  }

  byte[] removeLast() {
    return take(count - 1);
  }

  /** Judges by the most that it has held since the last call. */
  void shrinkIfSparse() {
    if (ring.length > MIN_CAPACITY && mostLately < ring.length / 16) resize(ring.length / 2);
    mostLately = count;
  }

  private byte[] take(int position) {
    byte[] encoded = get(position);
    ring[slot(position)] = null;
    count--;
    bytes -= encoded.length;
    quota.giveBack(encoded.length);
    return encoded;
  }

  private int slot(int position) {
    return (first + position) & (ring.length - 1);
  }

  private void resize(int capacity) {
    var resized = new byte[capacity][];
    for (int position = 0; position < count; position++) resized[position] = get(position);
    ring = resized;
    first = 0;
  }
}

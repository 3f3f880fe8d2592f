package com.tidewell.tideq.raft.log;

import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.storage.Location;

/** The term and record of each entry in (base, last], in a ring of rows that grows and shrinks. */
public final class LogWindow {
  private static final int TERM = 0;
  private static final int ADDRESS = 1;

  /** The lengths of all records up to this one, added up. */
  private static final int TOTAL_BYTES = 2;

  private static final int ROW_LONGS = 3;
  private static final int MIN_CAPACITY = 64;

  public static final int BYTES_PER_ENTRY = ROW_LONGS * Long.BYTES;

  private long[] rows = new long[MIN_CAPACITY * ROW_LONGS];
  private int capacity = MIN_CAPACITY;
  private long baseIndex;
  private long baseTerm;
  private long baseTotalBytes;
  private long lastIndex;
  private long lastTerm;
  private long mostLately;

  LogWindow(long baseIndex, long baseTerm) {
    this.baseIndex = baseIndex;
    this.baseTerm = baseTerm;
    this.lastIndex = baseIndex;
    this.lastTerm = baseTerm;
  }

  long baseIndex() {
    return baseIndex;
  }

  long lastIndex() {
    return lastIndex;
  }

  /** How much log the entries in (from, to] take, as far as they are above the base. */
  public long bytesBetween(long from, long to) {
    long after = Math.max(from, baseIndex);
    return to <= after ? 0 : totalBytes(to) - totalBytes(after);
  }

  /** The base has a term too. */
  public long term(long index) {
    if (index == lastIndex) return lastTerm;
    return index == baseIndex ? baseTerm : rows[row(index) + TERM];
  }

  public long address(long index) {
    return rows[row(index) + ADDRESS];
  }

  public int length(long index) {
    return (int) (rows[row(index) + TOTAL_BYTES] - totalBytes(index - 1));
  }

  public Location location(long index) {
    return new Location(address(index), length(index));
  }

  /** Reads the last row and the next. */
  long prefetch() {
    return rows[row(lastIndex, capacity)] + rows[row(lastIndex + 1, capacity) + TOTAL_BYTES];
  }

  void add(long index, long term, long address, int length) {
    Invariant.check(index == lastIndex + 1, "entry %d follows %d", index, lastIndex);
    if (lastIndex - baseIndex == capacity) resize(2 * capacity);
    long totalBytes = totalBytes(lastIndex) + length;
    int row = row(++lastIndex);
    rows[row + TERM] = term;
    rows[row + ADDRESS] = address;
    rows[row + TOTAL_BYTES] = totalBytes;
    lastTerm = term;
    mostLately = Math.max(mostLately, lastIndex - baseIndex);
  }

  void removeLast() {
    lastTerm = term(lastIndex - 1);
    lastIndex--;
  }

  void moveBase(long index) {
    if (index <= baseIndex) return;
    baseTerm = term(index);
    baseTotalBytes = totalBytes(index);
    baseIndex = index;
  }

  /** Judges by the most that it has held since the last call. */
  void shrinkIfSparse() {
    if (capacity > MIN_CAPACITY && mostLately < capacity / 16) resize(capacity / 2);
    mostLately = lastIndex - baseIndex;
  }

  void shrinkToFit() {
    int entries = (int) (lastIndex - baseIndex);
    int fitting = Math.max(MIN_CAPACITY, 2 * Integer.highestOneBit(entries));
    if (fitting < capacity) resize(fitting);
  }

  /** The newest index up to {@code from} whose term is at most that; below the base if none. */
  public long newestWithTermAtMost(long from, long term) {
    long index = Math.min(from, lastIndex);
    while (index >= baseIndex && term(index) > term) index--;
    return index;
  }

  private long totalBytes(long index) {
    return index == baseIndex ? baseTotalBytes : rows[row(index) + TOTAL_BYTES];
  }

  private int row(long index) {
    Invariant.check(
        index > baseIndex && index <= lastIndex,
        "%d is outside the window that ends at %d",
        index,
        lastIndex);
    return row(index, capacity);
  }

  private static int row(long index, int capacity) {
    return (int) (index & (capacity - 1)) * ROW_LONGS;
  }

  private void resize(int newCapacity) {
    var resized = new long[newCapacity * ROW_LONGS];
    for (long index = baseIndex + 1; index <= lastIndex; index++) {
      System.arraycopy(rows, row(index), resized, row(index, newCapacity), ROW_LONGS);
    }
    rows = resized;
    capacity = newCapacity;
  }
}

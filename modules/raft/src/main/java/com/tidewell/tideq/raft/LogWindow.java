package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.storage.Location;
import org.jspecify.annotations.Nullable;

/**
 * The term and location of each entry in (base, last], in rings of primitives that grow and shrink.
 * An entry itself is held only until it is applied.
 */
final class LogWindow {
  static final int BYTES_PER_ENTRY = 24;
  private static final int MIN_CAPACITY = 64;

  private long[] terms = new long[MIN_CAPACITY];
  private long[] addresses = new long[MIN_CAPACITY];
  private int[] lengths = new int[MIN_CAPACITY];
  private @Nullable Entry[] entries = new Entry[MIN_CAPACITY];
  private long baseIndex;
  private long baseTerm;
  private long lastIndex;
  private long bytes;

  LogWindow(long baseIndex, long baseTerm) {
    this.baseIndex = baseIndex;
    this.baseTerm = baseTerm;
    this.lastIndex = baseIndex;
  }

  long baseIndex() {
    return baseIndex;
  }

  long lastIndex() {
    return lastIndex;
  }

  /** How much log the entries take. */
  long bytes() {
    return bytes;
  }

  /** The base has a term too. */
  long term(long index) {
    return index == baseIndex ? baseTerm : terms[slot(index)];
  }

  Location location(long index) {
    int slot = slot(index);
    return new Location(addresses[slot], lengths[slot]);
  }

  @Nullable Entry held(long index) {
    return entries[slot(index)];
  }

  void letGo(long index) {
    entries[slot(index)] = null;
  }

  void add(Entry entry, Location location) {
    Invariant.check(
        entry.index() == lastIndex + 1, "entry %d follows %d", entry.index(), lastIndex);
    if (lastIndex - baseIndex == terms.length) resize(2 * terms.length);
    int slot = slot(++lastIndex);
    terms[slot] = entry.term();
    addresses[slot] = location.address();
    lengths[slot] = location.length();
    entries[slot] = entry;
    bytes += location.length();
  }

  void removeLast() {
    letGo(lastIndex);
    bytes -= lengths[slot(lastIndex)];
    lastIndex--;
  }

  void moveBase(long index) {
    if (index <= baseIndex) return;
    baseTerm = term(index);
    for (; baseIndex < index; baseIndex++) bytes -= lengths[slot(baseIndex + 1)];
  }

  void shrinkIfSparse() {
    if (terms.length > MIN_CAPACITY && lastIndex - baseIndex < terms.length / 16) {
      resize(terms.length / 2);
    }
  }

  void shrinkToFit() {
    int entries = (int) (lastIndex - baseIndex);
    int capacity = Math.max(MIN_CAPACITY, 2 * Integer.highestOneBit(entries));
    if (capacity < terms.length) resize(capacity);
  }

  /** The newest index up to {@code from} whose term is at most that; below the base if none. */
  long newestWithTermAtMost(long from, long term) {
    long index = Math.min(from, lastIndex);
    while (index >= baseIndex && term(index) > term) index--;
    return index;
  }

  private int slot(long index) {
    Invariant.check(
        index > baseIndex && index <= lastIndex,
        "%d is outside the window that ends at %d",
        index,
        lastIndex);
    return (int) (index & (terms.length - 1));
  }

  private void resize(int capacity) {
    var newTerms = new long[capacity];
    var newAddresses = new long[capacity];
    var newLengths = new int[capacity];
    @Nullable Entry[] newEntries = new Entry[capacity];
    for (long index = baseIndex + 1; index <= lastIndex; index++) {
      int from = slot(index);
      int to = (int) (index & (capacity - 1));
      newTerms[to] = terms[from];
      newAddresses[to] = addresses[from];
      newLengths[to] = lengths[from];
      newEntries[to] = entries[from];
    }
    terms = newTerms;
    addresses = newAddresses;
    lengths = newLengths;
    entries = newEntries;
  }
}

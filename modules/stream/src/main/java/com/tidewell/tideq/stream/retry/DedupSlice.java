package com.tidewell.tideq.stream.retry;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Tells which rows may hold a key, for one stretch of the dedup window's entries. It is filled
 * once, by linear probing, and dropped whole, so nothing is ever removed or rehashed.
 *
 * <p>A slot is 32 bits: the row's number within the stretch, counted from 1, and above that as much
 * of the key's hash as fits.
 */
final class DedupSlice {
  /** Leaves 16 bits of hash in a slot, and takes a few milliseconds to allocate. */
  static final int MAX_ENTRIES = 1 << 22;

  private static final int MAX_HEAP_BYTES = 64 << 10;

  final long firstEntry;
  final long openedMillis;
  final Memory memory;

  private final long endEntry;
  private final long rowBeforeFirst;
  private final int rowMask;
  private final int slots;

  DedupSlice(long firstEntry, int entries, long openedMillis, DedupBudget.Share share) {
    this.firstEntry = firstEntry;
    this.openedMillis = openedMillis;
    endEntry = firstEntry + entries;
    rowBeforeFirst = DedupRows.rowOf(firstEntry) - 1;
    rowMask =
        -1 >>> Integer.numberOfLeadingZeros((int) (DedupRows.rowOf(endEntry) - rowBeforeFirst));
    long bytes = bytesFor(entries);
    slots = (int) (bytes / Integer.BYTES);
    memory = share.allocate(bytes, bytes <= MAX_HEAP_BYTES);
  }

  /** Two thirds full, a search for a new key ends after five slots on average. */
  static long bytesFor(int entries) {
    return (entries * 3L / 4 + 1) * Long.BYTES;
  }

  boolean hasRoomFor(long entry) {
    return entry < endEntry;
  }

  void add(long entry, long hash) {
    int slot = home(hash);
    while (read(slot) != 0) slot = after(slot);
    int row = (int) (DedupRows.rowOf(entry) - rowBeforeFirst);
    memory.putInt((long) slot * Integer.BYTES, ((int) hash & ~rowMask) | row);
  }

  /** The first slot that a search reads. */
  int firstSlot(long hash) {
    return read(home(hash));
  }

  /** Adds each row that may hold the key, oldest first. */
  void rowsOf(long hash, LongArrayList rows) {
    int slot = home(hash);
    for (int content; (content = read(slot)) != 0; slot = after(slot)) {
      if (((content ^ (int) hash) & ~rowMask) == 0) rows.add(rowBeforeFirst + (content & rowMask));
    }
  }

  private int home(long hash) {
    return (int) (((hash >>> Integer.SIZE) * slots) >>> Integer.SIZE);
  }

  private int after(int slot) {
    return slot + 1 == slots ? 0 : slot + 1;
  }

  private int read(int slot) {
    return memory.getInt((long) slot * Integer.BYTES);
  }
}

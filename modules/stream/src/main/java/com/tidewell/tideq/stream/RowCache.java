package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Invariant;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the recently used rows of a table in memory, and writes them back when asked or full. A row
 * is named by two numbers. A hit only marks its row, which then gets a second chance at eviction.
 * Relinking a list at each hit would touch two more cold rows.
 *
 * <p>Any call may evict any row but the one that it names. So fetch a row, change it and report it
 * {@link #changed} before naming another.
 */
final class RowCache<V extends RowCache.Row> {
  /** What a cache holds. A row that is not in the table is cached too, in its empty form. */
  abstract static class Row {
    private long first;
    private long second;
    private boolean used;
    private boolean dirty;
    private boolean evicted;
    private int countedBytes;

    /** Roughly what the row takes beyond {@link #ENTRY_BYTES}. */
    abstract int heapBytes();
  }

  @FunctionalInterface
  interface Loader<V> {
    V load(long first, long second);
  }

  /** The map's entry and the row's own object. */
  private static final int ENTRY_BYTES = 160;

  private final long limitBytes;
  private final Loader<V> load;
  private final Consumer<V> store;

  /** By a hash of the two numbers. Of two rows with the same hash, only one is kept. */
  private final Long2ObjectLinkedOpenHashMap<V> rows = new Long2ObjectLinkedOpenHashMap<>();

  private final List<V> dirty = new ArrayList<>();
  private long usedBytes;

  RowCache(long limitBytes, Loader<V> load, Consumer<V> store) {
    this.limitBytes = limitBytes;
    this.load = load;
    this.store = store;
  }

  V get(long first, long second) {
    V row = cached(first, second);
    if (row == null) {
      row = load.load(first, second);
      add(first, second, row);
    } else {
      ((Row) row).used = true;
    }
    return row;
  }

  /** For a look that should not push useful rows out. The row must not be changed. */
  V peek(long first, long second) {
    V row = cached(first, second);
    return row != null ? row : load.load(first, second);
  }

  /** Adds a row that is as the table has it. */
  void add(long first, long second, V row) {
    Invariant.check(cached(first, second) == null, "a row is cached twice");
    V rival = rows.get(hash(first, second));
    if (rival != null) evict(rival);
    Row state = row;
    state.first = first;
    state.second = second;
    rows.put(hash(first, second), row);
    recount(row);
  }

  void changed(V row) {
    Row state = row;
    Invariant.check(!state.evicted, "a row was changed after its eviction");
    if (!state.dirty) dirty.add(row);
    state.dirty = true;
    recount(row);
  }

  /** Frees the place of a row that is not likely to be used again. The table must be up to date. */
  void remove(Row row) {
    Invariant.check(row.equals(rows.remove(hash(row.first, row.second))), "a row is not cached");
    row.evicted = true;
    usedBytes -= row.countedBytes;
  }

  void writeBack() {
    for (V row : dirty) {
      Row state = row;
      if (!state.evicted) store.accept(row);
      state.dirty = false;
    }
    dirty.clear();
  }

  void evictAll() {
    writeBack();
    List.copyOf(rows.values()).forEach(this::remove);
  }

  private void recount(Row row) {
    int bytes = ENTRY_BYTES + row.heapBytes();
    usedBytes += bytes - row.countedBytes;
    row.countedBytes = bytes;
    while (usedBytes > limitBytes && rows.size() > 1) {
      Row oldest = rows.getAndMoveToLast(rows.firstLongKey());
      if (!oldest.used && !oldest.equals(row)) evict(oldest);
      oldest.used = false;
    }
  }

  private void evict(Row row) {
    // Writing them all keeps the dirty list from holding on to evicted rows.
    if (row.dirty) writeBack();
    remove(row);
  }

  /** The row, if it is in memory. This does not count as a use. */
  @Nullable V cached(long first, long second) {
    V row = rows.get(hash(first, second));
    Row state = row;
    return state != null && state.first == first && state.second == second ? row : null;
  }

  private static long hash(long first, long second) {
    return HashCommon.murmurHash3(first) + second;
  }
}

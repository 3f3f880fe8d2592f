package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Invariant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Keeps the most recently used rows of a table in memory, and writes them back when asked or full.
 *
 * <p>Any call may evict any row but the one that it names. So fetch a row, change it and report it
 * {@link #changed} before naming another.
 */
final class RowCache<K, V extends RowCache.Row> {
  /** What a cache holds. A row that is not in the table is cached too, in its empty form. */
  abstract static class Row {
    private boolean dirty;
    private boolean evicted;
    private int countedBytes;

    /** Roughly what the row takes beyond {@link #ENTRY_BYTES}. */
    abstract int heapBytes();
  }

  /** The map's entry, the key and the row's own object. */
  private static final int ENTRY_BYTES = 160;

  private final long limitBytes;
  private final Function<K, V> load;
  private final Consumer<V> store;
  private final Map<K, V> rows = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private final List<V> dirty = new ArrayList<>();
  private long usedBytes;

  RowCache(long limitBytes, Function<K, V> load, Consumer<V> store) {
    this.limitBytes = limitBytes;
    this.load = load;
    this.store = store;
  }

  V get(K key) {
    V row = rows.get(key);
    if (row == null) {
      row = load.apply(key);
      add(key, row);
    }
    return row;
  }

  /** For a look that should not push useful rows out. The row must not be changed. */
  V peek(K key) {
    V row = rows.get(key);
    return row != null ? row : load.apply(key);
  }

  /** Adds a row that is as the table has it. */
  void add(K key, V row) {
    Invariant.check(rows.put(key, row) == null, "a row is cached twice");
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
  void remove(K key) {
    forget(Invariant.present(rows.remove(key), "a cached row"));
  }

  void writeBack() {
    for (V row : dirty) {
      Row state = row;
      if (!state.evicted) store.accept(row);
      state.dirty = false;
    }
    dirty.clear();
  }

  private void recount(Row row) {
    int bytes = ENTRY_BYTES + row.heapBytes();
    usedBytes += bytes - row.countedBytes;
    row.countedBytes = bytes;
    while (usedBytes > limitBytes && rows.size() > 1) evictOldest();
  }

  private void evictOldest() {
    var oldestFirst = rows.values().iterator();
    Row oldest = oldestFirst.next();
    // Writing them all keeps the dirty list from holding on to evicted rows.
    if (oldest.dirty) writeBack();
    oldestFirst.remove();
    forget(oldest);
  }

  private void forget(Row row) {
    row.evicted = true;
    usedBytes -= row.countedBytes;
  }
}

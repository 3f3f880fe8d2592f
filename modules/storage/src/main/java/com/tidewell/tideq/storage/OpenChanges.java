package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Bytes;
import java.util.BitSet;
import java.util.Iterator;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The changes since a group's last cut. */
final class OpenChanges implements Changes {
  private final int group;
  private final BitSet clearedTables;
  private final SortedMap<Bytes, Change> changes;

  OpenChanges(int group) {
    this(group, new BitSet(), new TreeMap<>());
  }

  private OpenChanges(int group, BitSet clearedTables, SortedMap<Bytes, Change> changes) {
    this.group = group;
    this.clearedTables = clearedTables;
    this.changes = changes;
  }

  OpenChanges copy() {
    return new OpenChanges(group, (BitSet) clearedTables.clone(), new TreeMap<>(changes));
  }

  void put(Bytes key, @Nullable Bytes value) {
    changes.put(key, new Change(key, value));
  }

  void clear(int fromTable, int toTable) {
    clearedTables.set(fromTable, toTable);
    changes.subMap(Keys.table(group, fromTable), Keys.table(group, toTable)).clear();
  }

  /** Later changes do not show in the result. */
  PackedChanges pack() {
    return new PackedChanges(group, (BitSet) clearedTables.clone(), changes.values());
  }

  @Override
  public @Nullable Change find(Bytes key) {
    return changes.get(key);
  }

  @Override
  public Iterator<Change> between(Bytes from, Bytes to) {
    return changes.subMap(from, to).values().iterator();
  }

  @Override
  public boolean isCleared(int table) {
    return clearedTables.get(table);
  }
}

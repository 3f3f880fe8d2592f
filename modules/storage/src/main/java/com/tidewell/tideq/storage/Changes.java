package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.disk.PageChange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One group's changes to its pages, by their whole keys. What it gives out is a copy. */
final class Changes {
  /** A page's new value, or null if it is deleted. */
  record Change(Bytes key, @Nullable Bytes value) {}

  private final int group;
  private final BitSet clearedTables = new BitSet();
  private PackedRows rows;

  Changes(int group) {
    this(group, new PackedRows());
  }

  /** The rows are emptied. */
  Changes(int group, PackedRows rows) {
    this.group = group;
    this.rows = rows;
    rows.clear();
  }

  PackedRows rows() {
    return rows;
  }

  /** Goes on in the roomier of its own rows and these, and returns the others. */
  PackedRows takeRoomier(PackedRows spare) {
    if (spare.capacityBytes() <= rows.capacityBytes()) return spare;
    var former = rows;
    spare.copyFrom(former);
    rows = spare;
    return former;
  }

  /** Later changes do not show in it, and any thread may read it. */
  Changes frozenCopy() {
    var copy = new Changes(group);
    copy.clearedTables.or(clearedTables);
    copy.rows.copyFrom(rows);
    copy.rows.sort();
    return copy;
  }

  void clear(int fromTable, int toTable) {
    clearedTables.set(fromTable, toTable);
    var kept = new PackedRows();
    kept.addAll(rows, key -> Keys.tableOf(key) < fromTable || Keys.tableOf(key) >= toTable);
    rows = kept;
  }

  boolean isEmpty() {
    return rows.count() == 0 && clearedTables.isEmpty();
  }

  /** Null if the page has not been put or deleted. */
  @Nullable Change find(Bytes key) {
    int row = rows.find(key);
    return row == PackedRows.NO_ROW ? null : new Change(key, rows.copyOfValue(row));
  }

  /** In order, from {@code from} up to but not including {@code to}. */
  Iterator<Change> between(Bytes from, Bytes to) {
    var source = rows;
    return source
        .between(from, to)
        .mapToObj(row -> new Change(source.copyOfKey(row), source.copyOfValue(row)))
        .iterator();
  }

  /** Whether the table was emptied before the changes that it has here. */
  boolean isCleared(int table) {
    return clearedTables.get(table);
  }

  /** Another thread may use it while this one only reads. */
  List<PageChange> toBatch() {
    var batch = new ArrayList<PageChange>();
    for (int from = clearedTables.nextSetBit(0); from >= 0; ) {
      int to = clearedTables.nextClearBit(from);
      batch.add(new PageChange.DeleteRange(Keys.table(group, from), Keys.table(group, to)));
      from = clearedTables.nextSetBit(to);
    }
    batch.add(new PageChange.Many(rows::writeTo));
    return batch;
  }
}

package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.storage.Pages;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A table on the heap, which counts what is done to it. */
public final class MemoryPages implements Pages {
  public final NavigableMap<Bytes, Bytes> rows = new TreeMap<>();
  public long writes;
  public long reads;

  @Override
  public @Nullable Bytes get(Bytes key) {
    reads++;
    return rows.get(key);
  }

  @Override
  public void scan(Bytes from, Bytes to, Visitor visitor) {
    visit(rows.subMap(from, to), visitor);
  }

  @Override
  public void scanFrom(Bytes from, Visitor visitor) {
    visit(rows.tailMap(from), visitor);
  }

  @Override
  public void put(Bytes key, Bytes value) {
    writes++;
    rows.put(key.compact(), value.compact());
  }

  @Override
  public void delete(Bytes key) {
    writes++;
    rows.remove(key);
  }

  @Override
  public void clear() {
    rows.clear();
  }

  @Override
  public Frozen freeze() {
    throw new UnsupportedOperationException("only Raft freezes a table");
  }

  private void visit(Map<Bytes, Bytes> range, Visitor visitor) {
    for (var row : range.entrySet()) {
      reads++;
      if (!visitor.visit(row.getKey(), row.getValue())) return;
    }
  }
}

package com.tidewell.tideq.backup.restore;

import com.tidewell.tideq.backup.archive.Archive;
import com.tidewell.tideq.backup.archive.Part;
import com.tidewell.tideq.backup.archive.Records;
import com.tidewell.tideq.backup.archive.Run;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.storage.Pages;
import java.io.IOException;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Some of a part's pages, on the heap. */
final class LoadedPages implements Pages {
  final NavigableMap<Bytes, Bytes> rows = new TreeMap<>();

  /** It blocks. */
  static LoadedPages of(Archive archive, Part part, Predicate<Bytes> isWanted) throws IOException {
    var pages = new LoadedPages();
    readRows(
        archive,
        part,
        (key, value) -> {
          if (value == null) pages.delete(key);
          else if (isWanted.test(key)) pages.put(key, value);
        });
    return pages;
  }

  /** It blocks. */
  static void readRows(Archive archive, Part part, Records.RowVisitor visitor) throws IOException {
    for (var name : Run.namesOf(part.rows())) Records.readRows(archive.read(name), visitor);
  }

  @Override
  public @Nullable Bytes get(Bytes key) {
    return rows.get(key);
  }

  @Override
  public void scan(Bytes from, Bytes to, Visitor visitor) {
    scanFrom(from, (key, value) -> key.compareTo(to) < 0 && visitor.visit(key, value));
  }

  @Override
  public void scanFrom(Bytes from, Visitor visitor) {
    for (var row : rows.tailMap(from, true).entrySet()) {
      if (!visitor.visit(row.getKey(), row.getValue())) return;
    }
  }

  @Override
  public void put(Bytes key, Bytes value) {
    rows.put(key.compact(), value.compact());
  }

  @Override
  public void delete(Bytes key) {
    rows.remove(key);
  }

  @Override
  public void clear() {
    rows.clear();
  }

  @Override
  public Frozen freeze() {
    throw Invariant.broken("loaded pages are only read");
  }
}

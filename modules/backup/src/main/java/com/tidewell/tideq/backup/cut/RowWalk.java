package com.tidewell.tideq.backup.cut;

import com.tidewell.tideq.backup.archive.Records;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.storage.PageReader;
import com.tidewell.tideq.stream.IndexRow;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/** Goes through a group's frozen pages a few at a time: all, some ranges, or those that changed. */
final class RowWalk {
  private static final int ROWS_PER_STEP = 64;
  private static final int BYTES_PER_STEP = 128 << 10;

  private final @Nullable Iterator<Bytes> changed;
  private final ArrayDeque<IndexRow.Keys> ranges;
  private int rows;
  private int bytes;

  private RowWalk(@Nullable Iterator<Bytes> changed, List<IndexRow.Keys> ranges) {
    this.changed = changed;
    this.ranges = new ArrayDeque<>(ranges);
  }

  /** With no keys it takes all. */
  static RowWalk of(@Nullable SortedSet<Bytes> keys) {
    return keys == null
        ? over(List.of(new IndexRow.Keys(Bytes.EMPTY, null)))
        : new RowWalk(keys.iterator(), List.of());
  }

  static RowWalk over(List<IndexRow.Keys> ranges) {
    return new RowWalk(null, ranges);
  }

  boolean isFinished() {
    return changed != null ? !changed.hasNext() : ranges.isEmpty();
  }

  void step(PageReader pages, Records.RowVisitor visitor) {
    rows = 0;
    bytes = 0;
    if (changed != null) {
      while (changed.hasNext() && hasRoom()) {
        var key = changed.next();
        visit(key, pages.get(key), visitor);
      }
      return;
    }
    var range = ranges.remove();
    PageReader.Visitor each =
        (key, value) -> {
          boolean hasRoom = hasRoom();
          if (hasRoom) visit(key, value, visitor);
          else ranges.addFirst(new IndexRow.Keys(Bytes.wrap(key.toArray()), range.to()));
          return hasRoom;
        };
    if (range.to() == null) pages.scanFrom(range.from(), each);
    else pages.scan(range.from(), range.to(), each);
  }

  private boolean hasRoom() {
    return rows < ROWS_PER_STEP && bytes < BYTES_PER_STEP;
  }

  private void visit(Bytes key, @Nullable Bytes value, Records.RowVisitor visitor) {
    rows++;
    bytes += value == null ? 0 : value.length();
    visitor.visit(key, value);
  }
}

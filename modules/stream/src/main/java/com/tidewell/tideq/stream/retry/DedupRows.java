package com.tidewell.tideq.stream.retry;

import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.storage.Pages;
import com.tidewell.tideq.stream.RowKind;
import com.tidewell.tideq.stream.RowWriter;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The dedup window's entries, numbered in the order of their arrival and so of their expiry. They
 * are kept in the table, and only the row that is being filled is in memory. A row goes when its
 * newest entry expires, so the rows do not depend on when they were saved.
 */
public final class DedupRows {
  /** A key with its number, the answer that it got, and when. */
  public record Entry(long number, DedupTable.Scoped key, long sequence, long timeMillis) {}

  /** About what an entry takes in a row. */
  public static final int ENTRY_BYTES = 28;

  private static final int ROW_ENTRIES = 128;

  private final DedupWindow window;
  private final Pages table;
  private final RowWriter rows;
  private final Encoder openRow = new Encoder(32);

  /** The time of each full row's newest entry, oldest row first. */
  private final IntArrayFIFOQueue rowTimes = new IntArrayFIFOQueue();

  private long first;
  private long end;
  private long newestMillis;
  private boolean changed;

  /** Reads the bounds. {@link #load} must follow. */
  DedupRows(Pages table, DedupWindow window) {
    this.window = window;
    this.table = table;
    rows = new RowWriter(table);
    var bounds = table.get(boundsKey());
    if (bounds == null) return;
    var in = new Decoder(bounds);
    first = in.number() / ROW_ENTRIES * ROW_ENTRIES;
    end = in.number();
    newestMillis = in.number();
  }

  /**
   * Reads up to so many more rows, and shows the visitor each entry in order. Returns whether those
   * were the last.
   */
  boolean load(int mostRows, Consumer<Entry> visitor) {
    if (size() == 0) return true;
    long upTo = Math.min(end, fullRowsEnd() + (long) mostRows * ROW_ENTRIES);
    table.scan(
        rowKey(fullRowsEnd()),
        rowKey(upTo + ROW_ENTRIES - 1),
        (key, row) -> loadRow(key, row, visitor));
    long loaded = fullRowsEnd() + (openRow.size() == 0 ? 0 : end % ROW_ENTRIES);
    Invariant.check(loaded == upTo, "dedup keys end at %d, not at %d", loaded, upTo);
    return upTo == end;
  }

  /** The number of the first entry of the oldest row. */
  long first() {
    return first;
  }

  /** The number that the next entry will get. */
  long end() {
    return end;
  }

  long size() {
    return end - first;
  }

  void add(long high, long low, long attempt, long sequence, long timeMillis) {
    AttemptTag.encode(openRow.fixed64(high).fixed64(low).number(sequence), attempt);
    openRow.fixed32((int) timeMillis);
    newestMillis = timeMillis;
    changed = true;
    if (++end % ROW_ENTRIES == 0) {
      saveOpenRow();
      openRow.clear();
      rowTimes.enqueue((int) timeMillis);
    }
  }

  static long rowOf(long number) {
    return number / ROW_ENTRIES;
  }

  /** A row's entries, or none if it has expired. May read the disk. */
  List<Entry> read(long row) {
    long number = row * ROW_ENTRIES;
    var entries = new ArrayList<Entry>();
    if (number < first) return entries;
    var stored = number >= fullRowsEnd() ? openRow.toBytes() : table.get(rowKey(number));
    var in = new Decoder(Invariant.present(stored, "a row of dedup keys"));

    while (in.remaining() > 0) entries.add(decode(number++, in));
    return entries;
  }

  /** Gives whether a row went. */
  boolean expire(long nowMillis) {
    long oldFirst = first;
    while (!rowTimes.isEmpty() && isExpired(fullTime(rowTimes.firstInt()), nowMillis)) {
      rowTimes.dequeueInt();
      dropOldestRow();
    }
    if (size() > 0 && isExpired(newestMillis, nowMillis)) {
      openRow.clear();
      dropOldestRow();
      end = first;
    }
    return first > oldFirst;
  }

  void save() {
    if (!changed) return;
    if (openRow.size() > 0) saveOpenRow();
    var bounds = new Encoder(32).number(first).number(end).number(newestMillis);
    table.put(boundsKey(), bounds.toBytes());
    changed = false;
  }

  DedupWindow window() {
    return window;
  }

  boolean isExpired(long timeMillis, long nowMillis) {
    return nowMillis - timeMillis >= window.millis;
  }

  private void saveOpenRow() {
    rows.put(RowKind.DEDUP_ENTRIES, window.id, rowOf(end - 1), openRow);
  }

  private void dropOldestRow() {
    rows.delete(RowKind.DEDUP_ENTRIES, window.id, rowOf(first));
    first += ROW_ENTRIES;
    changed = true;
  }

  private boolean loadRow(Bytes key, Bytes row, Consumer<Entry> visitor) {
    long number = fullRowsEnd();
    Invariant.check(key.equals(rowKey(number)), "dedup keys from %d are missing", number);
    long rowEnd = Math.min(number + ROW_ENTRIES, end);
    long timeMillis = 0;
    var in = new Decoder(row);
    for (; number < rowEnd; number++) {
      var entry = decode(number, in);
      visitor.accept(entry);
      timeMillis = entry.timeMillis;
    }
    if (rowEnd % ROW_ENTRIES == 0) rowTimes.enqueue((int) timeMillis);
    else openRow.raw(row);
    return true;
  }

  private Entry decode(long number, Decoder in) {
    long high = in.fixed64();
    long low = in.fixed64();
    long sequence = in.number();
    return new Entry(
        number,
        new DedupTable.Scoped(high, low, AttemptTag.decode(in)),
        sequence,
        fullTime(in.fixed32()));
  }

  /** The low 32 bits of log time are enough, since no row spans more than 128 windows. */
  private long fullTime(int shortTime) {
    return newestMillis - ((int) newestMillis - shortTime);
  }

  private long fullRowsEnd() {
    return first + (long) rowTimes.size() * ROW_ENTRIES;
  }

  /** The key of the row that holds that entry. */
  private Bytes rowKey(long number) {
    return RowKind.DEDUP_ENTRIES.key(window.id, rowOf(number));
  }

  private Bytes boundsKey() {
    return RowKind.DEDUP_BOUNDS.key(window.id, 0);
  }
}

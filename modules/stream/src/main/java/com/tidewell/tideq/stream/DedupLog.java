package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.storage.Pages;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The dedup window's entries, numbered in the order of their arrival and so of their expiry. An
 * entry never changes, so a save writes only the new ones and deletes only the oldest rows.
 */
final class DedupLog {
  private static final int HIGH = 0;
  private static final int LOW = 8;
  private static final int SEQUENCE = 16;
  private static final int FIRST_ATTEMPT = 24;

  /** The low 32 bits of log time. They are enough, since no entry is two windows old. */
  private static final int TIME = 28;

  /** For the hash index. It differs between replicas and is not saved. */
  private static final int LINK = 32;

  private static final int ENTRY_BYTES = 36;
  private static final int ROW_ENTRIES = 128;
  private static final int BLOCK_ENTRIES = 1024;
  private static final int HEAP_BLOCKS = 4;

  private final Pages table;

  /** A ring, whose length is a power of two, indexed by block number. */
  private @Nullable Memory[] blocks = new Memory[1];

  private long first;
  private long end;
  private long newestMillis;
  private long savedFirst;
  private long savedEnd;

  DedupLog(Pages table) {
    this.table = table;
    var bounds = table.get(RowKind.DEDUP_BOUNDS.key());
    if (bounds == null) return;
    var in = new Decoder(bounds);
    savedFirst = in.number();
    savedEnd = in.number();
    newestMillis = in.number();
    first = savedFirst;
    end = first - first % ROW_ENTRIES;
    if (end < savedEnd) {
      table.scan(rowKey(first / ROW_ENTRIES), RowKind.DEDUP_ENTRIES.end(), this::loadRow);
    }
    Invariant.check(end == savedEnd, "dedup keys end at %d, not at %d", end, savedEnd);
  }

  /** The number of the oldest entry that has not expired. */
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

  void add(long high, long low, long sequence, int firstAttempt, long timeMillis) {
    put(high, low, sequence, firstAttempt, (int) timeMillis);
    newestMillis = timeMillis;
  }

  long high(long entry) {
    return block(entry).getLong(offset(entry) + HIGH);
  }

  long low(long entry) {
    return block(entry).getLong(offset(entry) + LOW);
  }

  long sequence(long entry) {
    return block(entry).getLong(offset(entry) + SEQUENCE);
  }

  int firstAttempt(long entry) {
    return block(entry).getInt(offset(entry) + FIRST_ATTEMPT);
  }

  int link(long entry) {
    return block(entry).getInt(offset(entry) + LINK);
  }

  void setLink(long entry, int link) {
    block(entry).putInt(offset(entry) + LINK, link);
  }

  boolean isExpired(long entry, long nowMillis) {
    long timeMillis = newestMillis - ((int) newestMillis - shortTime(entry));
    return nowMillis - timeMillis >= Stream.DEDUP_WINDOW_MILLIS;
  }

  void expire(long nowMillis) {
    long oldFirst = first;
    if (size() > 0 && isExpired(end - 1, nowMillis)) {
      // Skipping the rest of the last block lets it go too.
      end = Math.ceilDiv(end, BLOCK_ENTRIES) * BLOCK_ENTRIES;
      first = end;
    }
    while (first < end && isExpired(first, nowMillis)) first++;
    for (long block = oldFirst / BLOCK_ENTRIES; block < first / BLOCK_ENTRIES; block++) {
      free(place(block));
    }
  }

  void save() {
    if (first == savedFirst && end == savedEnd) return;
    long firstRow = first / ROW_ENTRIES;
    long deadRowsEnd = Math.min(firstRow, Math.ceilDiv(savedEnd, ROW_ENTRIES));
    for (long row = savedFirst / ROW_ENTRIES; row < deadRowsEnd; row++) table.delete(rowKey(row));
    if (end > savedEnd) {
      for (long row = Math.max(firstRow, savedEnd / ROW_ENTRIES); row * ROW_ENTRIES < end; row++) {
        table.put(rowKey(row), encodeRow(row));
      }
    }
    var bounds = new Encoder(32).number(first).number(end).number(newestMillis);
    table.put(RowKind.DEDUP_BOUNDS.key(), bounds.toBytes());
    savedFirst = first;
    savedEnd = end;
  }

  long memoryBytes() {
    return Arrays.stream(blocks).mapToLong(b -> b == null ? 0 : b.segment().byteSize()).sum();
  }

  void close() {
    for (int place = 0; place < blocks.length; place++) free(place);
  }

  /** A row keeps its expired entries until all are, so it does not depend on when it was saved. */
  private Bytes encodeRow(long row) {
    var out = new Encoder(ROW_ENTRIES * 32);
    for (long entry = row * ROW_ENTRIES; entry < Math.min(end, (row + 1) * ROW_ENTRIES); entry++) {
      out.fixed64(high(entry)).fixed64(low(entry)).number(sequence(entry));
      out.fixed32(firstAttempt(entry)).fixed32(shortTime(entry));
    }
    return out.toBytes();
  }

  private boolean loadRow(Bytes key, Bytes row) {
    Invariant.check(key.equals(rowKey(end / ROW_ENTRIES)), "dedup keys from %d are missing", end);
    for (var in = new Decoder(row); in.remaining() > 0; ) {
      put(in.fixed64(), in.fixed64(), in.number(), in.fixed32(), in.fixed32());
    }
    return end < savedEnd;
  }

  private void put(long high, long low, long sequence, int firstAttempt, int shortTime) {
    if (end % BLOCK_ENTRIES == 0 || end <= first) openBlock(end / BLOCK_ENTRIES);
    var block = block(end);
    long offset = offset(end++);
    block.putLong(offset + HIGH, high);
    block.putLong(offset + LOW, low);
    block.putLong(offset + SEQUENCE, sequence);
    block.putInt(offset + FIRST_ATTEMPT, firstAttempt);
    block.putInt(offset + TIME, shortTime);
  }

  private void openBlock(long number) {
    long oldest = first / BLOCK_ENTRIES;
    if (number - oldest == blocks.length) {
      @Nullable Memory[] wider = new Memory[2 * blocks.length];
      for (long block = oldest; block < number; block++) {
        wider[(int) (block % wider.length)] = blocks[place(block)];
      }
      blocks = wider;
    }
    if (blocks[place(number)] == null) {
      blocks[place(number)] =
          Memory.allocate(BLOCK_ENTRIES * ENTRY_BYTES, number - oldest < HEAP_BLOCKS);
    }
  }

  private void free(int place) {
    var block = blocks[place];
    if (block != null) block.free();
    blocks[place] = null;
  }

  private int shortTime(long entry) {
    return block(entry).getInt(offset(entry) + TIME);
  }

  private Memory block(long entry) {
    return Invariant.present(blocks[place(entry / BLOCK_ENTRIES)], "a block of dedup keys");
  }

  private int place(long block) {
    return (int) block & (blocks.length - 1);
  }

  private static long offset(long entry) {
    return entry % BLOCK_ENTRIES * ENTRY_BYTES;
  }

  private static Bytes rowKey(long row) {
    return RowKind.DEDUP_ENTRIES.key(0, row);
  }
}

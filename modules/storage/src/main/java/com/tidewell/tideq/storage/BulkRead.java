package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.base.Bytes;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Packs the records of one read into a pooled array. It belongs to one thread at a time. */
final class BulkRead {
  private final ArrayPool pool;
  private final byte[] array;
  private final @Nullable LogRecord[] records;
  private int filled;

  /** All threads share the pool, under its own lock. */
  BulkRead(List<Location> locations, ArrayPool pool) {
    this.pool = pool;
    int bytes = 0;
    for (var location : locations) bytes += location.length();
    synchronized (pool) {
      array = pool.take(bytes);
    }
    records = new LogRecord[locations.size()];
  }

  /** Copies the record, which may be a borrowed one. */
  void put(int place, @Nullable LogRecord record) {
    if (record != null) records[place] = new LogRecord(copy(record.head()), copy(record.body()));
  }

  LentRecords lend() {
    return new LentRecords(Arrays.<@Nullable LogRecord>asList(records), this::giveBack);
  }

  private Bytes copy(Bytes bytes) {
    System.arraycopy(bytes.array(), bytes.offset(), array, filled, bytes.length());
    filled += bytes.length();
    return Bytes.wrap(array, filled - bytes.length(), bytes.length());
  }

  private void giveBack() {
    synchronized (pool) {
      pool.giveBack(array);
    }
  }
}

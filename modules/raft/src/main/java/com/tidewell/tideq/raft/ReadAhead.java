package com.tidewell.tideq.raft;

import com.tidewell.tideq.storage.LogRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A run of entries' records that have come from the disk, and wait to be sent to a follower. */
final class ReadAhead {
  private List<LogRecord> records = List.of();
  private long firstIndex;

  void set(long firstIndex, List<LogRecord> records) {
    this.firstIndex = firstIndex;
    this.records = records;
  }

  @Nullable LogRecord find(long index) {
    long place = index - firstIndex;
    return place >= 0 && place < records.size() ? records.get((int) place) : null;
  }

  /** Frees them all once the last has been sent. */
  void sentBefore(long index) {
    if (!records.isEmpty() && find(index) == null) clear();
  }

  void clear() {
    records = List.of();
  }
}

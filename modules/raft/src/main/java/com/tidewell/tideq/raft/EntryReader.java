package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.storage.Location;
import com.tidewell.tideq.storage.LogRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gathers batches of entries for a follower: from the heap, storage's cache, or the disk. */
final class EntryReader {
  /** Bounds the reads that one lagging follower has under way. */
  private static final int MAX_READS = 2048;

  private final Group group;
  private final RaftLog log;
  private final Entry view = new Entry();

  EntryReader(Group group, RaftLog log) {
    this.group = group;
    this.log = log;
  }

  /** Adds the entries from that index on that are in memory; none if the first is not. */
  void fromMemory(long first, ReadAhead readAhead, List<byte[]> batch) {
    long room = group.settings.batchBytes();
    for (long index = first; index <= log.lastIndex(); index++) {
      byte[] entry = inMemory(index, readAhead);
      if (entry == null) break;
      room -= Entry.weightBytes(entry);
      if (room < 0 && !batch.isEmpty()) break;
      batch.add(entry);
    }
    readAhead.sentBefore(first + batch.size());
  }

  /**
   * Gives the records of applied entries from that index on, up to the first that is damaged or
   * freed. A trip to the disk takes milliseconds on a busy node, so each brings half of what may be
   * in flight.
   */
  void fromDisk(long first, Consumer<List<LogRecord>> done) {
    var locations = new ArrayList<Location>();
    long room = group.settings.inFlightBytes() / 2;
    for (long index = first; index <= log.appliedIndex() && locations.size() < MAX_READS; index++) {
      var location = log.window().location(index);
      room -= location.length();
      if (room < 0 && !locations.isEmpty()) break;
      locations.add(location);
    }
    Gather.<Location, @Nullable LogRecord>all(
        locations, group.storage::read, records -> done.accept(readablePrefix(records)));
  }

  private byte @Nullable [] inMemory(long index, ReadAhead readAhead) {
    if (index > log.appliedIndex()) return log.unapplied(index);
    var record = readAhead.find(index);
    return parse(
        index, record != null ? record : group.storage.readCached(log.window().location(index)));
  }

  private static List<LogRecord> readablePrefix(List<@Nullable LogRecord> results) {
    var records = new ArrayList<LogRecord>();
    for (var record : results) {
      if (record == null) break;
      records.add(record);
    }
    return records;
  }

  /** Its array is not a pool's, since nothing tells when the last follower has been sent it. */
  private byte @Nullable [] parse(long index, @Nullable LogRecord record) {
    if (record == null) return null;
    byte[] entry = Invariant.present(Entry.from(record, byte[]::new), "the entry in a record");
    Invariant.check(
        indexOf(entry) == index, "entry %d lies where %d should", indexOf(entry), index);
    return entry;
  }

  private long indexOf(byte[] entry) {
    long index = view.read(entry).index;
    view.forget();
    return index;
  }
}

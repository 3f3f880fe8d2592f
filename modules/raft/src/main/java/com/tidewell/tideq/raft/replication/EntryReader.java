package com.tidewell.tideq.raft.replication;

import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.raft.log.LogEntry;
import com.tidewell.tideq.raft.log.RaftLog;
import com.tidewell.tideq.raft.replica.Group;
import com.tidewell.tideq.storage.LogRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gathers batches of entries for a follower: from the heap, storage's cache, or its read-ahead. */
public final class EntryReader {
  private final Group group;
  private final RaftLog log;
  private final LogEntry view = new LogEntry();

  public EntryReader(Group group, RaftLog log) {
    this.group = group;
    this.log = log;
  }

  /** Adds the entries from that index on that are in memory; none if the first is not. */
  public void gather(long first, ReadAhead readAhead, List<byte[]> batch) {
    long room = group.settings.batchBytes();
    for (long index = first; index <= log.lastIndex(); index++) {
      byte[] entry = inMemory(index, readAhead);
      if (entry == null) break;
      room -= LogEntry.weightBytes(entry);
      if (room < 0 && !batch.isEmpty()) {
        giveBack(index, entry);
        break;
      }
      batch.add(entry);
    }
  }

  /** Empties a batch that has been sent, in the step in which it was gathered. */
  public void release(long first, List<byte[]> batch) {
    for (int i = 0; i < batch.size(); i++) giveBack(first + i, batch.get(i));
    batch.clear();
  }

  /** The array of an unapplied entry is the log's own. */
  private void giveBack(long index, byte[] entry) {
    if (index <= log.appliedIndex()) group.scratch.entryArrays.giveBack(entry);
  }

  private byte @Nullable [] inMemory(long index, ReadAhead readAhead) {
    if (index > log.appliedIndex()) return log.unapplied(index);
    var record = readAhead.find(index);
    return parse(
        index, record != null ? record : group.storage.readCached(log.window().location(index)));
  }

  private byte @Nullable [] parse(long index, @Nullable LogRecord record) {
    if (record == null) return null;
    byte[] entry =
        Invariant.present(
            LogEntry.from(record, group.scratch.newEntryArray), "the entry in a record");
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

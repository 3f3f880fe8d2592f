package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.storage.Location;
import com.tidewell.tideq.storage.LogRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gathers batches of entries for a follower: from the heap, storage's cache, or the disk. */
final class EntryReader {
  /** Bounds the reads that one lagging follower has under way. */
  private static final int MAX_READS = 2048;

  private final Group group;
  private final RaftLog log;

  EntryReader(Group group, RaftLog log) {
    this.group = group;
    this.log = log;
  }

  /** The entries from that index on that are in memory; none if the first is not. */
  List<Entry> fromMemory(long first, Queue<Entry> readAhead) {
    if (!readAhead.isEmpty() && readAhead.element().index() != first) readAhead.clear();
    var batch = new ArrayList<Entry>();
    long room = group.settings.batchBytes();
    for (long index = first; index <= log.lastIndex(); index++) {
      var entry = readAhead.isEmpty() ? heldOrCached(index) : readAhead.element();
      if (entry == null) break;
      room -= entry.weightBytes();
      if (room < 0 && !batch.isEmpty()) break;
      batch.add(entry);
      readAhead.poll();
    }
    return batch;
  }

  /**
   * Gives applied entries from that index on, up to the first that is damaged or freed. A trip to
   * the disk takes milliseconds on a busy node, so each brings half of what may be in flight.
   */
  void fromDisk(long first, Consumer<List<Entry>> done) {
    var locations = new ArrayList<Location>();
    long room = group.settings.inFlightBytes() / 2;
    for (long index = first; index <= log.appliedIndex() && locations.size() < MAX_READS; index++) {
      var location = log.window().location(index);
      room -= location.length();
      if (room < 0 && !locations.isEmpty()) break;
      locations.add(location);
    }
    var results = new TreeMap<Long, @Nullable Entry>();
    for (int i = 0; i < locations.size(); i++) {
      long index = first + i;
      group.storage.read(
          locations.get(i),
          record -> {
            results.put(index, parse(index, record));
            if (results.size() == locations.size()) done.accept(readablePrefix(results.values()));
          });
    }
  }

  private @Nullable Entry heldOrCached(long index) {
    var held = log.window().held(index);
    return held != null
        ? held
        : parse(index, group.storage.readCached(log.window().location(index)));
  }

  private static List<Entry> readablePrefix(Collection<@Nullable Entry> results) {
    var entries = new ArrayList<Entry>();
    for (var entry : results) {
      if (entry == null) break;
      entries.add(entry);
    }
    return entries;
  }

  private static @Nullable Entry parse(long index, @Nullable LogRecord record) {
    if (record == null) return null;
    var entry = Invariant.present(StoredEntry.from(record), "the entry in a record").entry();
    Invariant.check(entry.index() == index, "entry %d lies where %d should", entry.index(), index);
    return entry;
  }
}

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
  private final Entry view = new Entry();

  EntryReader(Group group, RaftLog log) {
    this.group = group;
    this.log = log;
  }

  /** Adds the entries from that index on that are in memory; none if the first is not. */
  void fromMemory(long first, Queue<byte[]> readAhead, List<byte[]> batch) {
    if (!readAhead.isEmpty() && indexOf(readAhead.element()) != first) readAhead.clear();
    long room = group.settings.batchBytes();
    for (long index = first; index <= log.lastIndex(); index++) {
      byte[] entry = readAhead.isEmpty() ? heldOrCached(index) : readAhead.element();
      if (entry == null) break;
      room -= Entry.weightBytes(entry);
      if (room < 0 && !batch.isEmpty()) break;
      batch.add(entry);
      readAhead.poll();
    }
  }

  /**
   * Gives applied entries from that index on, up to the first that is damaged or freed. A trip to
   * the disk takes milliseconds on a busy node, so each brings half of what may be in flight.
   */
  void fromDisk(long first, Consumer<List<byte[]>> done) {
    var locations = new ArrayList<Location>();
    long room = group.settings.inFlightBytes() / 2;
    for (long index = first; index <= log.appliedIndex() && locations.size() < MAX_READS; index++) {
      var location = log.window().location(index);
      room -= location.length();
      if (room < 0 && !locations.isEmpty()) break;
      locations.add(location);
    }
    var results = new TreeMap<Long, byte @Nullable []>();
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

  private byte @Nullable [] heldOrCached(long index) {
    return index > log.appliedIndex()
        ? log.unapplied(index)
        : parse(index, group.storage.readCached(log.window().location(index)));
  }

  private static List<byte[]> readablePrefix(Collection<byte @Nullable []> results) {
    var entries = new ArrayList<byte[]>();
    for (var entry : results) {
      if (entry == null) break;
      entries.add(entry);
    }
    return entries;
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

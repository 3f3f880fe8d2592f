package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.disk.Disk;
import com.tidewell.tideq.base.disk.PageChange;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads the log after a checkpoint, finds its end, and tells a torn tail from damage. It changes
 * nothing.
 *
 * <p>Batches form a chain. The next lies where the last ended, unless a segment's first header
 * names that address as its predecessor's end. The newest such segment wins, which is how a later
 * run leaves a torn or damaged stretch behind without touching it.
 */
final class LogTail {
  private final Disk disk;
  private final long logId;
  private final CheckpointHead head;
  private final List<Long> segments;
  private final Map<Long, Long> segmentAfter = new HashMap<>();
  private final List<PageChange> repeatedDrops = new ArrayList<>();
  private final Map<Integer, SavedGroup> groups;
  private long end;
  private long lastCheckpoint;
  private @Nullable UncheckedIOException failure;

  private LogTail(Disk disk, long logId, CheckpointHead head, Map<Integer, SavedGroup> groups) {
    this.disk = disk;
    this.logId = logId;
    this.head = head;
    this.groups = groups;
    this.end = head.logStart();
    this.lastCheckpoint = head.number();
    this.segments =
        Segments.numbers(disk).stream().filter(n -> n >= Addresses.segment(end)).toList();
  }

  /** Adds what it finds to the groups. Nothing past a bad batch is taken, so they see no gap. */
  static LogTail read(Disk disk, long logId, CheckpointHead head, Map<Integer, SavedGroup> groups) {
    var tail = new LogTail(disk, logId, head, groups);
    tail.findLinks();
    long from = tail.next();
    while (from > 0) from = tail.readSegment(from);
    return tail;
  }

  long end() {
    return end;
  }

  /** The highest checkpoint that the pages or the log know of. */
  long lastCheckpoint() {
    return lastCheckpoint;
  }

  List<PageChange> repeatedDrops() {
    return repeatedDrops;
  }

  /** The segments that hold the end, or lie past it. */
  List<Long> lastSegments() {
    return segments.stream().filter(number -> number >= Addresses.segment(end)).toList();
  }

  /** What shows that synced data is missing, or null if nothing does. */
  @Nullable String damage() {
    if (lastCheckpoint > head.number()) {
      return "the pages hold checkpoint %d, but %d was durable"
          .formatted(head.number(), lastCheckpoint);
    }
    if (head.syncedAddress() > end) {
      return "the log ends at %d, but was synced up to %d".formatted(end, head.syncedAddress());
    }
    if (end > 0 && !segments.contains(Addresses.segment(end))) {
      return Segments.name(Addresses.segment(end)) + " is missing";
    }
    for (long number : lastSegments()) {
      try (var reader = new SegmentReader(disk, logId, number)) {
        boolean isTruncated = isTruncated(reader);
        boolean goesOn = !isTruncated && hasLaterBatch(reader);
        noteFailure(reader);
        if (failure != null)
          return "the device cannot read all that may follow %d in the log".formatted(end);
        if (isTruncated) return Segments.name(number) + " is truncated";
        if (goesOn) return "the log is bad at %d, and goes on after it".formatted(end);
      }
    }
    return null;
  }

  /** Throws if a failed read may be behind the {@link #end} or the {@link #damage} that it gave. */
  void checkReadable() {
    if (failure != null) throw failure;
  }

  private void noteFailure(SegmentReader reader) {
    if (failure == null) failure = reader.failure();
  }

  private void findLinks() {
    for (long number : segments) {
      try (var reader = new SegmentReader(disk, logId, number)) {
        var first = reader.header(Addresses.start(number));
        if (first != null) segmentAfter.put(first.previousEnd(), number);
        else noteFailure(reader);
      }
    }
  }

  private long next() {
    Long segment = segmentAfter.get(end);
    return segment == null ? end : Addresses.start(segment);
  }

  /** Follows the chain within a segment. Gives where it goes on in another, or 0 if it ends. */
  private long readSegment(long from) {
    try (var reader = new SegmentReader(disk, logId, Addresses.segment(from))) {
      for (long address = from; ; address = next()) {
        if (Addresses.segment(address) != reader.number()) return address;
        var header = reader.header(address);
        if (header == null || !takeBatch(reader, header)) {
          noteFailure(reader);
          return 0;
        }
        end = header.end();
      }
    }
  }

  private boolean takeBatch(SegmentReader reader, BatchHeader header) {
    var steps = new ArrayList<Runnable>();
    if (!reader.visitRecords(header, found -> steps.add(step(found)))) return false;
    steps.forEach(Runnable::run);
    return true;
  }

  /** What to do about a record if its whole batch is sound. It does not hold on to the body. */
  private Runnable step(SegmentReader.Found found) {
    var location = found.location();
    int owner = found.frame().group();
    if (owner != Note.GROUP) return () -> SavedGroup.of(groups, owner).found(location);
    return switch (Note.decode(new Decoder(found.frame().record().head()))) {
      case Note.Dropped(int group) ->
          () -> repeatedDrops.addAll(SavedGroup.of(groups, group).foundDrop(group, location));
      case Note.Checkpointed(long number) ->
          () -> lastCheckpoint = Math.max(lastCheckpoint, number);
    };
  }

  private boolean isTruncated(SegmentReader reader) {
    long start = Addresses.start(reader.number());
    var first = reader.header(start);
    return reader.size()
        < (first == null ? Math.max(BatchHeader.ALIGNMENT, end - start) : first.fileBytes());
  }

  private boolean hasLaterBatch(SegmentReader reader) {
    var header = reader.nextHeader(Math.max(end, Addresses.start(reader.number())));
    while (header != null && header.previousEnd() <= end) header = reader.nextHeader(header.end());
    return header != null;
  }
}

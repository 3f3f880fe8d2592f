package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.disk.Disk;
import com.tidewell.tideq.base.disk.DiskFile;
import com.tidewell.tideq.base.disk.NoSpaceException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The files of the log. A dead segment becomes a spare and then a later segment, since to overwrite
 * blocks is faster than to allocate them. Safe for any thread; no lock is held during I/O.
 */
final class Segments {
  static final String DIRECTORY = "log";

  /** {@code sinceMillis} is when it was begun, or when this run started. */
  record Segment(long number, long bytes, long sinceMillis) {}

  private record Spare(String name, long bytes) {}

  private static final Pattern NAME = Pattern.compile(DIRECTORY + "/(\\d{10})\\.(log|spare)");

  /**
   * Freeing a whole segment at once can hold up the log's syncs for tens of milliseconds, while the
   * disk discards its blocks. These steps still free up to 2 GB a second.
   */
  private static final long SHRINK_STEP_BYTES = 4 << 20;

  private static final long SHRINK_PAUSE_MILLIS = 2;

  private final Disk disk;
  private final StorageSettings settings;
  private final Loop worker;
  private final NavigableMap<Long, Segment> inUse = new ConcurrentSkipListMap<>();
  private final ArrayDeque<Spare> spares = new ArrayDeque<>();
  private long keptSpareBytes;
  private boolean shrinking;

  Segments(Disk disk, StorageSettings settings, Loop worker) {
    this.disk = disk;
    this.settings = settings;
    this.worker = worker;
    for (long number : numbers(disk, "log")) {
      inUse.put(number, new Segment(number, size(disk, name(number)), worker.nowMillis()));
    }
    for (long number : numbers(disk, "spare")) {
      spares.add(new Spare(spareName(number), size(disk, spareName(number))));
    }
  }

  static String name(long number) {
    return String.format(Locale.ROOT, "%s/%010d.log", DIRECTORY, number);
  }

  /** The segments on a disk, in order. */
  static List<Long> numbers(Disk disk) {
    return numbers(disk, "log");
  }

  /** The highest number that any file has had, or 0. */
  static long highestNumber(Disk disk) {
    long highest = 0;
    for (long number : numbers(disk, "log")) highest = Math.max(highest, number);
    for (long number : numbers(disk, "spare")) highest = Math.max(highest, number);
    return highest;
  }

  /** Makes the file of a new segment, whose name and size are durable. */
  DiskFile begin(long number, int bytes) {
    var spare = takeSpare();
    String source = spare == null ? spareName(number) : spare.name;
    var file = disk.openToWrite(source, true);
    try {
      if (file.size() != bytes) file.resize(bytes);
      file.sync();
      disk.rename(source, name(number));
    } catch (NoSpaceException e) {
      file.close();
      disk.delete(source);
      throw e;
    }
    disk.syncDirectory(DIRECTORY);
    inUse.put(number, new Segment(number, bytes, worker.nowMillis()));
    return file;
  }

  /** Needs no sync: should a crash bring the name back, the segment is found dead again. */
  void free(Segment segment) {
    inUse.remove(segment.number);
    var spare = new Spare(spareName(segment.number), size(disk, name(segment.number)));
    if (spare.bytes != settings.segmentBytes() || !tryToRename(name(segment.number), spare.name)) {
      disk.delete(name(segment.number));
      return;
    }
    synchronized (this) {
      spares.add(spare);
    }
  }

  /** Only on the housekeeping worker, which goes on with it in the background. */
  void trimSpares(long keepBytes) {
    keptSpareBytes = keepBytes;
    while (!shrinking && spareBytes() > keptSpareBytes) {
      var spare = takeSpare();
      if (spare != null) shrink(spare.name, spare.bytes);
    }
  }

  /** Whether the file is there, and as long as it was made. It reads only files of an odd size. */
  boolean isWhole(long number, long logId) {
    var segment = inUse.get(number);
    if (segment == null) return false;
    if (segment.bytes == settings.segmentBytes()) return true;
    try (var reader = new SegmentReader(disk, logId, number)) {
      var first = reader.header(Addresses.start(number));
      if (first == null) reader.checkReadable();
      return first != null && segment.bytes >= first.fileBytes();
    } catch (UncheckedIOException _) {
      // As with a file of the usual size, it is left to those who read its records.
      return true;
    }
  }

  Collection<Segment> newestFirst() {
    return inUse.descendingMap().values();
  }

  /** The bytes of all segments, but for the part of the newest that is still to be written. */
  long usedBytes(long syncedAddress) {
    long bytes = 0;
    for (var segment : inUse.values()) {
      long written = syncedAddress - Addresses.start(segment.number);
      bytes += Math.clamp(written, 0, segment.bytes);
    }
    return bytes;
  }

  int count() {
    return inUse.size();
  }

  synchronized long spareBytes() {
    return spares.stream().mapToLong(Spare::bytes).sum();
  }

  /** A new name can take a block of the directory. */
  private boolean tryToRename(String from, String to) {
    try {
      disk.rename(from, to);
      return true;
    } catch (NoSpaceException _) {
      return false;
    }
  }

  /** A spare that a crash leaves half shrunk gets its size back when it is used. */
  private void shrink(String name, long bytes) {
    shrinking = bytes > SHRINK_STEP_BYTES;
    if (!shrinking) {
      disk.delete(name);
      return;
    }
    try (var file = disk.openToWrite(name, false)) {
      file.resize(bytes - SHRINK_STEP_BYTES);
    }
    worker.schedule(
        SHRINK_PAUSE_MILLIS,
        () -> {
          shrink(name, bytes - SHRINK_STEP_BYTES);
          trimSpares(keptSpareBytes);
        });
  }

  private synchronized @Nullable Spare takeSpare() {
    return spares.poll();
  }

  private static String spareName(long number) {
    return String.format(Locale.ROOT, "%s/%010d.spare", DIRECTORY, number);
  }

  private static List<Long> numbers(Disk disk, String kind) {
    return disk.list(DIRECTORY).stream()
        .map(NAME::matcher)
        .filter(name -> name.matches() && name.group(2).equals(kind))
        .map(name -> Long.parseLong(name.group(1)))
        .toList();
  }

  static long size(Disk disk, String name) {
    try (var file = disk.openToRead(name)) {
      return file == null ? 0 : file.size();
    }
  }
}

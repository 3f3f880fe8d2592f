package com.tidewell.tideq.storage;

import com.google.common.primitives.Longs;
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
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The files of the log. A dead segment becomes a spare and then a later segment, since to overwrite
 * blocks is faster than to allocate them. There are always {@link Reserve#SEGMENTS} spares while
 * the device has room, so that the log can go on when it has none. Safe for any thread; no lock is
 * held during I/O.
 */
final class Segments {
  static final String DIRECTORY = "log";

  /** {@code sinceMillis} is when it was begun, or when this run started. */
  record Segment(long number, long bytes, long sinceMillis) {}

  /** One that is new has its room, but has never been written. */
  private record Spare(String name, long bytes, boolean isNew) {}

  private static final String NEW_SPARE = Reserve.DIRECTORY + "/log-";

  private static final Pattern NAME = Pattern.compile(DIRECTORY + "/(\\d{10})\\.(log|spare)");

  private final Disk disk;
  private final StorageSettings settings;
  private final Loop worker;
  private final NavigableMap<Long, Segment> inUse = new ConcurrentSkipListMap<>();
  private final ArrayDeque<Spare> spares = new ArrayDeque<>();
  private long keptSpareBytes;
  private boolean shrinking;
  private volatile long lastSuspect;
  private final AtomicLong lastNewSpare = new AtomicLong();

  /** The open segment if it was a spare, and so has all its room. */
  private @Nullable Segment owned;

  Segments(Disk disk, StorageSettings settings, Loop worker) {
    this.disk = disk;
    this.settings = settings;
    this.worker = worker;
    for (long number : numbers(disk, "log")) {
      inUse.put(number, new Segment(number, size(disk, name(number)), worker.nowMillis()));
    }
    for (long number : numbers(disk, "spare")) {
      keepSpare(spareName(number), /* isNew= */ false);
    }
    for (var name : disk.list(Reserve.DIRECTORY)) {
      Long number =
          name.startsWith(NEW_SPARE) ? Longs.tryParse(name.substring(NEW_SPARE.length())) : null;
      if (number == null) continue;
      lastNewSpare.accumulateAndGet(number, Math::max);
      keepSpare(name, /* isNew= */ true);
    }
  }

  static String name(long number) {
    if (Addresses.isCold(number)) return ColdFiles.name(number);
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

  /** A file with a bad sector would stop a later start again, so none that is in use is reused. */
  void noteDamage() {
    if (!inUse.isEmpty()) lastSuspect = inUse.lastKey();
  }

  /** Makes new spares until there are enough, if the device has ample room. */
  void stock() {
    while (spareCount() < Reserve.SEGMENTS) {
      String name = NEW_SPARE + lastNewSpare.incrementAndGet();
      if (!Reserve.create(disk, name, settings.segmentBytes())) {
        if (size(disk, name) > 0) disk.delete(name);
        return;
      }
      synchronized (this) {
        spares.add(new Spare(name, settings.segmentBytes(), /* isNew= */ true));
      }
    }
  }

  /** For the log's writer, whose commits should not wait for those syncs. */
  void stockSoon() {
    worker.execute(this::stock);
  }

  /** Whether the next segment will overwrite an earlier one. */
  synchronized boolean nextWasWritten() {
    return !spares.isEmpty() && !spares.element().isNew;
  }

  /** Makes the file of a new segment, whose name and size are durable. */
  DiskFile begin(long number, int bytes) {
    var segment = new Segment(number, bytes, worker.nowMillis());
    var spare = takeSpareFor(segment);
    String source = spare == null ? spareName(number) : spare.name;
    var file = disk.openToWrite(source, true);
    try {
      if (file.size() != bytes) file.resize(bytes);
      file.sync();
      disk.rename(source, name(number));
    } catch (NoSpaceException e) {
      file.close();
      if (spare == null) disk.delete(source);
      else putBack(spare);
      throw e;
    }
    disk.syncDirectory(DIRECTORY);
    // Its old name must not outlast a power cut, or the segment would be taken for a spare.
    if (spare != null && spare.isNew) disk.syncDirectory(Reserve.DIRECTORY);
    inUse.put(number, segment);
    return file;
  }

  /**
   * Should a crash bring the name back, the segment is found dead again. So only a full device
   * needs a sync, where the next start has nothing else to write to.
   */
  void free(Segment segment) {
    inUse.remove(segment.number);
    String name = name(segment.number);
    if (segment.number <= lastSuspect
        || size(disk, name) != settings.segmentBytes()
        || !tryToRename(name, spareName(segment.number))) {
      Shredder.delete(disk, name);
      return;
    }
    if (disk.freeBytes() < settings.segmentBytes()) disk.syncDirectory(DIRECTORY);
    keepSpare(spareName(segment.number), /* isNew= */ false);
  }

  /** Only on the housekeeping worker, which goes on with it in the background. */
  void trimSpares(long keepBytes) {
    keptSpareBytes = keepBytes;
    while (!shrinking && spareBytes() > keptSpareBytes) {
      var spare = takeSpare();
      // One that a crash leaves half shrunk gets its size back when it is used.
      if (spare != null)
        shrinking = !Shredder.shred(disk, worker, spare.name, spare.bytes, this::shrunk);
    }
  }

  /** Whether the file is there, and as long as it was made. It reads only files of an odd size. */
  boolean isWhole(long number, long logId) {
    var segment = inUse.get(number);
    if (segment == null || segment.bytes == 0) return false;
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

  boolean isInUse(long number) {
    return inUse.containsKey(number);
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

  /** What the log can still write without asking the device for any room. */
  synchronized long ownedBytes(long syncedAddress) {
    if (owned == null) return spareBytes();
    long written = Math.clamp(syncedAddress - Addresses.start(owned.number), 0, owned.bytes);
    return spareBytes() + owned.bytes - written;
  }

  synchronized boolean isOpenOneOwned() {
    return owned != null;
  }

  /** It may have holes, or have been half shrunk. */
  private void keepSpare(String name, boolean isNew) {
    if (!Shredder.opensToWrite(disk, name)) {
      Shredder.delete(disk, name);
      return;
    }
    Reserve.allocate(disk, name, settings.segmentBytes());
    var spare = new Spare(name, size(disk, name), isNew);
    synchronized (this) {
      spares.add(spare);
    }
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

  private void shrunk() {
    shrinking = false;
    trimSpares(keptSpareBytes);
  }

  private synchronized int spareCount() {
    return spares.size();
  }

  private synchronized @Nullable Spare takeSpareFor(Segment segment) {
    owned = spares.isEmpty() ? null : segment;
    return spares.poll();
  }

  private synchronized void putBack(Spare spare) {
    owned = null;
    spares.addFirst(spare);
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

  /** A file that cannot be opened counts as empty, as a missing one does. */
  static long size(Disk disk, String name) {
    try (var file = disk.openToRead(name)) {
      return file == null ? 0 : file.size();
    } catch (UncheckedIOException _) {
      return 0;
    }
  }
}

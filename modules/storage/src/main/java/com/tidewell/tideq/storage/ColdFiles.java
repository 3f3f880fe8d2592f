package com.tidewell.tideq.storage;

import com.google.common.primitives.Longs;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.disk.Disk;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/**
 * The files to which records that live on are copied. Each belongs to one group, only grows, and
 * takes nothing more once it is full or the node has restarted. Their numbers lie above the log's,
 * so a record in one has an address and a live count like any other. From version 9.
 *
 * <p>A write is <i>unsettled</i> until a durable checkpoint shows what its group made of it.
 * Invariant: a file is freed only while it has no such write, and that checkpoint retains nothing
 * in it. Safe for any thread; no lock is held during I/O.
 */
final class ColdFiles {
  private static final String SUFFIX = ".cold";

  private static final class File {
    long bytes;

    /** The length that it is known to have had durably. */
    long syncedBytes;

    int unsettledWrites;
    boolean isOpen;
  }

  private final Disk disk;
  private final StorageSettings settings;
  private final Loop worker;
  private final Map<Long, File> files = new TreeMap<>();
  private final Map<Integer, Long> newestByGroup = new HashMap<>();
  private final ArrayDeque<Long> freed = new ArrayDeque<>();
  private long lastNumber = Addresses.LAST_LOG_SEGMENT;
  private long usedBytes;
  private volatile long takenBytes;

  /** A file that a group names and that is gone is taken as an empty one. */
  ColdFiles(Disk disk, StorageSettings settings, Loop worker, Iterable<SavedGroup> groups) {
    this.disk = disk;
    this.settings = settings;
    this.worker = worker;
    for (long number : numbers(disk)) {
      found(number).bytes = Segments.size(disk, name(number));
      usedBytes += found(number).bytes;
    }
    for (var group : groups)
      group.coldFileBytes.forEach((number, bytes) -> found(number).syncedBytes = bytes);
  }

  static String name(long number) {
    return String.format(
        Locale.ROOT, "%s/%010d%s", Segments.DIRECTORY, number - Addresses.LAST_LOG_SEGMENT, SUFFIX);
  }

  /** The cold files on a disk, in order. */
  static List<Long> numbers(Disk disk) {
    return disk.list(Segments.DIRECTORY).stream()
        .filter(name -> name.endsWith(SUFFIX))
        .map(name -> name.substring(name.indexOf('/') + 1, name.length() - SUFFIX.length()))
        .filter(digits -> digits.length() == 10 && Longs.tryParse(digits) != null)
        .map(digits -> Long.parseLong(digits) + Addresses.LAST_LOG_SEGMENT)
        .filter(Addresses::isCold)
        .toList();
  }

  synchronized List<Long> numbers() {
    return List.copyOf(files.keySet());
  }

  /** Gives the address for a write of that size, which is unsettled from now on. */
  synchronized long take(int group, int bytes) {
    long number = newestByGroup.getOrDefault(group, 0L);
    var file = files.get(number);
    if (file == null || !file.isOpen || nextOffset(file) + bytes > settings.segmentBytes()) {
      number = lastNumber + 1;
      file = found(number);
      file.isOpen = true;
      newestByGroup.put(group, number);
    }
    long offset = nextOffset(file);
    long growth = offset + bytes - file.bytes;
    file.bytes += growth;
    file.unsettledWrites++;
    usedBytes += growth;
    takenBytes = takenBytes() + growth;
    return Addresses.start(number) + offset;
  }

  /** The file takes no more writes. */
  synchronized void close(long number) {
    var file = files.get(number);
    if (file != null) file.isOpen = false;
  }

  synchronized void noteSynced(long number, long bytes) {
    file(number).syncedBytes = bytes;
  }

  synchronized void settleOneWrite(long number) {
    file(number).unsettledWrites--;
  }

  synchronized boolean isSettled(long number) {
    var file = files.get(number);
    return file == null || file.unsettledWrites == 0;
  }

  synchronized long bytes(long number) {
    var file = files.get(number);
    return file == null ? 0 : Math.max(file.bytes, file.syncedBytes);
  }

  synchronized long syncedBytes(long number) {
    var file = files.get(number);
    return file == null ? 0 : file.syncedBytes;
  }

  synchronized boolean isWhole(long number) {
    return file(number).bytes >= file(number).syncedBytes;
  }

  synchronized boolean isInUse(long number) {
    return files.containsKey(number);
  }

  synchronized int count() {
    return files.size();
  }

  synchronized long usedBytes() {
    return usedBytes;
  }

  /** Counts from the start of this run. */
  long takenBytes() {
    return takenBytes;
  }

  /**
   * Deletes a file in which the last durable checkpoint retains nothing, unless it is unsettled.
   * Should a crash bring it back, it is found dead again. Only on the housekeeping worker.
   */
  boolean free(long number) {
    synchronized (this) {
      if (!isSettled(number)) return false;
      var file = files.remove(number);
      if (file != null) usedBytes -= file.bytes;
    }
    freed.add(number);
    if (freed.size() == 1) shredFreed();
    return true;
  }

  private void shredFreed() {
    for (; !freed.isEmpty(); freed.remove()) {
      String name = name(freed.element());
      if (!Shredder.shred(disk, worker, name, Segments.size(disk, name), this::shredded)) return;
    }
  }

  private void shredded() {
    freed.remove();
    shredFreed();
  }

  /** No synced block is written again, since a power cut could tear it. */
  private long nextOffset(File file) {
    if (file.bytes > file.syncedBytes) return file.bytes;
    return Math.ceilDiv(file.bytes, settings.blockBytes()) * settings.blockBytes();
  }

  private File found(long number) {
    lastNumber = Math.max(lastNumber, number);
    return files.computeIfAbsent(number, _ -> new File());
  }

  private File file(long number) {
    return Invariant.present(files.get(number), "a cold file");
  }
}

package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.disk.Disk;
import com.tidewell.tideq.base.disk.PageDatabase;

/** How much more the node may store. Measured on the housekeeping worker, read on any thread. */
final class Room {
  private final Disk disk;
  private final StorageSettings settings;
  private final LogBuffer buffer;
  private final Segments segments;
  private final PageDatabase database;

  /** The count of appended bytes at which no room is left, so that a burst is seen at once. */
  private volatile long limitBytes;

  private volatile long pagesBytes;

  Room(
      Disk disk,
      StorageSettings settings,
      LogBuffer buffer,
      Segments segments,
      PageDatabase database) {
    this.disk = disk;
    this.settings = settings;
    this.buffer = buffer;
    this.segments = segments;
    this.database = database;
    measure();
  }

  void measure() {
    long writtenBytes = buffer.syncedBytes();
    pagesBytes = database.sizeBytes();
    long allowed =
        settings.maxDiskBytes() - segments.usedBytes(buffer.syncedAddress()) - pagesBytes;
    limitBytes = writtenBytes + Math.min(allowed, disk.freeBytes() + segments.spareBytes());
  }

  /** What is left, the reserve included. */
  long bytes() {
    return limitBytes - buffer.appendedBytes();
  }

  boolean isFull() {
    return bytes() < settings.reserveBytes();
  }

  /** Whether to give up comforts, so as not to get full. */
  boolean isShort() {
    return bytes() < settings.reserveBytes() * 3 / 2;
  }

  long pagesBytes() {
    return pagesBytes;
  }
}

package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.disk.Disk;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files that recovery has moved to {@code damaged/}. It belongs to the housekeeping worker. */
final class SetAside {
  private static final Logger LOG = LoggerFactory.getLogger(SetAside.class);

  private final Disk disk;
  private volatile long bytes;

  SetAside(Disk disk) {
    this.disk = disk;
    measure();
  }

  /** Safe for any thread. */
  long bytes() {
    return bytes;
  }

  /** An operator may have removed some. */
  void measure() {
    bytes = disk.setAsideFiles().stream().mapToLong(name -> Segments.size(disk, name)).sum();
  }

  /** Deletes files, the oldest segments first, for as long as their room is needed. */
  void discardWhile(BooleanSupplier needed) {
    long before = bytes;
    for (var name : disk.setAsideFiles()) {
      if (!needed.getAsBoolean()) break;
      long size = Segments.size(disk, name);
      disk.delete(name);
      long left = Math.max(0, bytes - size);
      bytes = left;
    }
    if (bytes < before)
      LOG.warn(
          "Deleted {} bytes from damaged/ for lack of room; {} are left", before - bytes, bytes);
  }
}

package com.tidewell.tideq.storage;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.base.disk.Disk;
import com.tidewell.tideq.base.disk.NoSpaceException;

/**
 * Files whose room the node takes beforehand, and then overwrites in place. Room that it gives back
 * need never return: another program may take it, or the file system may keep it for root.
 */
final class Reserve {
  static final String DIRECTORY = "reserve";

  /**
   * The open segment may hold live bodies. Then one of these is filled while the other is freed.
   */
  static final int SEGMENTS = 2;

  /** What must stay free beside a file, in files of its size. */
  private static final int AMPLE_TIMES = 4;

  private Reserve() {}

  /** Like {@link #allocate}, for a new file whose room must outlast a power cut. */
  static boolean create(Disk disk, String name, long bytes) {
    if (!allocate(disk, name, bytes)) return false;
    try (var file = disk.openToWrite(name, false)) {
      file.sync();
    }
    disk.syncDirectory(DIRECTORY);
    return true;
  }

  /** Returns whether the file has that much room now. It takes none from a device that is tight. */
  @CanIgnoreReturnValue
  static boolean allocate(Disk disk, String name, long bytes) {
    if (disk.freeBytes() < AMPLE_TIMES * bytes) return false;
    try (var file = disk.openToWrite(name, false)) {
      file.allocate(bytes);
      return true;
    } catch (NoSpaceException _) {
      return false;
    }
  }
}

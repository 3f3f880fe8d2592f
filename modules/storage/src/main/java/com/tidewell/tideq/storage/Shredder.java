package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.disk.Disk;
import com.tidewell.tideq.base.disk.NoSpaceException;
import java.io.UncheckedIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes a large file in steps. To free one at once can hold up the log's syncs for tens of
 * milliseconds, while the disk discards its blocks. These steps still free up to 2 GB a second.
 */
final class Shredder {
  private static final Logger LOG = LoggerFactory.getLogger(Shredder.class);
  private static final long STEP_BYTES = 4 << 20;
  private static final long PAUSE_MILLIS = 2;

  private Shredder() {}

  /** Returns whether the file is gone already. If not, the task runs on the worker once it is. */
  static boolean shred(Disk disk, Loop worker, String name, long bytes, Runnable later) {
    if (bytes <= STEP_BYTES
        || !opensToWrite(disk, name)
        || !tryToShrink(disk, name, bytes - STEP_BYTES)) {
      delete(disk, name);
      return true;
    }
    worker.schedule(
        PAUSE_MILLIS,
        () -> {
          if (shred(disk, worker, name, bytes - STEP_BYTES, later)) later.run();
        });
    return false;
  }

  /** A dead file with a bad inode may not even be deleted. It is left, since nothing needs it. */
  static void delete(Disk disk, String name) {
    try {
      disk.delete(name);
    } catch (UncheckedIOException e) {
      if (opensToWrite(disk, name)) throw e;
      LOG.warn("Cannot delete {}, which is not needed: {}", name, e.getMessage());
    }
  }

  /** Only for a file that is there. */
  static boolean opensToWrite(Disk disk, String name) {
    try {
      disk.openToWrite(name, false).close();
      return true;
    } catch (UncheckedIOException _) {
      return false;
    }
  }

  /** A file system that copies on write can need room for that. */
  private static boolean tryToShrink(Disk disk, String name, long bytes) {
    try (var file = disk.openToWrite(name, false)) {
      file.resize(bytes);
      return true;
    } catch (NoSpaceException _) {
      return false;
    }
  }
}

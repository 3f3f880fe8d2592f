package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.disk.Disk;
import com.tidewell.tideq.base.disk.NoSpaceException;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that only holds room, for what cannot be done in the {@link Reserve}: a start, and the
 * database's new files. It shrinks when other programs have taken the rest of the device, though
 * the node may not get what it gives up. Safe for any thread.
 */
final class Ballast {
  static final String NAME = "ballast";

  private static final Logger LOG = LoggerFactory.getLogger(Ballast.class);
  private static final int WRITE_BYTES = 256 << 10;

  private final Disk disk;
  private final StorageSettings settings;
  private long bytes;

  Ballast(Disk disk, StorageSettings settings) {
    this.disk = disk;
    this.settings = settings;
    bytes = Segments.size(disk, NAME);
  }

  synchronized long bytes() {
    return bytes;
  }

  /**
   * Gives up half of the file if the device is all but full, and returns what is free then. The
   * other half is for when the program that fills the device takes the first too before it fails.
   */
  synchronized long releaseIfNeeded() {
    long freeBytes = disk.freeBytes();
    if (bytes == 0 || freeBytes >= settings.workingBytes()) return freeBytes;
    shrinkTo(Math.max(0, bytes - settings.ballastBytes() / 2));
    LOG.warn("The device is full, so the node's ballast is cut to {} bytes", bytes);
    return disk.freeBytes();
  }

  /** Writes the file again once there is ample room, so that it does not come and go. */
  synchronized void restore() {
    long wanted = settings.ballastBytes();
    if (bytes >= wanted || disk.freeBytes() < Math.max(4 * wanted, settings.reserveBytes() / 2))
      return;
    // Zeros would take no room on a file system that compresses.
    var noise = new byte[(int) Math.min(WRITE_BYTES, wanted / 2)];
    new SplittableRandom(0).nextBytes(noise);
    try (var file = disk.openToWrite(NAME, false)) {
      for (; bytes < wanted; bytes += noise.length) file.write(bytes, ByteBuffer.wrap(noise));
    } catch (NoSpaceException _) {
      shrinkTo(0);
    }
  }

  private void shrinkTo(long left) {
    bytes = left;
    if (left == 0) {
      disk.delete(NAME);
      return;
    }
    try (var file = disk.openToWrite(NAME, false)) {
      file.resize(left);
    } catch (NoSpaceException _) {
      // A file system that copies on write can need room for that.
      shrinkTo(0);
    }
  }
}

package com.tidewell.tideq.base.disk;

import com.tidewell.tideq.base.Bytes;
import java.nio.ByteBuffer;

/** An open file of a {@link Disk}. Until it is synced, a power cut may lose or tear any write. */
public interface DiskFile extends AutoCloseable {
  long size();

  /** The time of day of its last write. A copy may have the time of the copying. */
  long writtenWallMillis();

  /** What is added reads as zeros, and takes no room until it is written. */
  void resize(long bytes);

  /**
   * Makes it at least that long, and takes the room for that much, so that no later write there
   * needs any. A file system that copies on write does not keep that promise.
   */
  void allocate(long bytes);

  /** Gives fewer bytes only where the file ends. */
  Bytes read(long position, int bytes);

  /** As the other, but the result may lie in that array, and then lasts only until its next use. */
  default Bytes read(long position, int bytes, byte[] scratch) {
    return read(position, bytes);
  }

  void write(long position, ByteBuffer data);

  void sync();

  @Override
  void close();
}

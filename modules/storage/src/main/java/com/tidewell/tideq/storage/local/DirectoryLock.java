package com.tidewell.tideq.storage.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps a second process out of a data directory. The system lets go when the holder dies. */
final class DirectoryLock implements AutoCloseable {
  /**
   * To close any channel to the file would release this process's lock, so none is opened twice.
   */
  private static final Set<Path> HELD = ConcurrentHashMap.newKeySet();

  private final Path file;
  private final FileChannel channel;

  private DirectoryLock(Path file, FileChannel channel) {
    this.file = file;
    this.channel = channel;
  }

  static DirectoryLock take(Path directory) throws IOException {
    var file = directory.toRealPath().resolve("lock");
    if (!HELD.add(file)) throw inUse(directory);
    DirectoryLock lock = null;
    try {
      var channel = FileChannel.open(file, CREATE, READ, WRITE);
      if (channel.tryLock() == null) {
        channel.close();
        throw inUse(directory);
      }
      lock = new DirectoryLock(file, channel);
      return lock;
    } finally {
      if (lock == null) HELD.remove(file);
    }
  }

  Path file() {
    return file;
  }

  @Override
  public void close() {
    Io.run(file, channel::close);
    HELD.remove(file);
  }

  private static IllegalStateException inUse(Path directory) {
    return new IllegalStateException(directory + " is in use by a running node: stop that first");
  }
}

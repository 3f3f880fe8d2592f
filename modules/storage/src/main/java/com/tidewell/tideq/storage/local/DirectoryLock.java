package com.tidewell.tideq.storage.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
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
  private final boolean knowsBirthTimes;

  private DirectoryLock(Path file, FileChannel channel, boolean knowsBirthTimes) {
    this.file = file;
    this.channel = channel;
    this.knowsBirthTimes = knowsBirthTimes;
  }

  static DirectoryLock take(Path directory) throws IOException {
    var file = directory.toRealPath().resolve("lock");
    if (!HELD.add(file)) throw inUse(directory);
    DirectoryLock lock = null;
    try {
      boolean knowsBirthTimes = probeBirthTimes(file);
      var channel = FileChannel.open(file, WRITE);
      if (channel.tryLock() == null) {
        channel.close();
        throw inUse(directory);
      }
      lock = new DirectoryLock(file, channel, knowsBirthTimes);
      return lock;
    } finally {
      if (lock == null) HELD.remove(file);
    }
  }

  /** Whether the file system keeps them. If not, the JDK gives the time of the last change. */
  boolean knowsBirthTimes() {
    return knowsBirthTimes;
  }

  static FileTime birthTime(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).creationTime();
  }

  @Override
  public void close() {
    Io.run(file, channel::close);
    HELD.remove(file);
  }

  /** This opens and closes the file, so it must come before the lock is taken. */
  private static boolean probeBirthTimes(Path file) throws IOException {
    FileChannel.open(file, CREATE, WRITE).close();
    try {
      Files.setLastModifiedTime(file, FileTime.fromMillis(1000));
    } catch (FileSystemException _) {
      // Only its owner may choose the time. Any writer may set it to now, and it was born earlier.
      FileChannel.open(file, WRITE, TRUNCATE_EXISTING).close();
    }
    var times = Files.readAttributes(file, BasicFileAttributes.class);
    return !times.creationTime().equals(times.lastModifiedTime());
  }

  private static IllegalStateException inUse(Path directory) {
    return new IllegalStateException(directory + " is in use by a running node: stop that first");
  }
}

package com.tidewell.tideq.server;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * A temporary directory that is deleted when the process ends, or by the next such process if this
 * one is killed. A lock tells which are still in use.
 */
final class ThrowawayDirectory {
  private static final String PREFIX = "tideq-ephemeral-";
  private static final String LOCK = "in-use";
  private static final int DELETE_ATTEMPTS = 3;

  private final Path path;

  /** The lock lasts while this is reachable, which the shutdown hook sees to. */
  private final FileChannel lock;

  private volatile boolean gone;

  private ThrowawayDirectory(Path path) throws IOException {
    this.path = path;
    // It gets its name only once it is locked, so that nobody takes it for a leftover.
    var draft = path.resolve(LOCK + ".new");
    lock = FileChannel.open(draft, CREATE_NEW, WRITE);
    var _ = lock.lock();
    Files.move(draft, path.resolve(LOCK));
  }

  static ThrowawayDirectory create() {
    try {
      var dir = new ThrowawayDirectory(Files.createTempDirectory(PREFIX));
      Runtime.getRuntime().addShutdownHook(new Thread(dir::delete, "delete"));
      dir.deleteLeftovers();
      return dir;
    } catch (IOException e) {
      throw new UserException(
          "cannot keep data in %s. Make it writable, or name another directory in TMPDIR."
              .formatted(System.getProperty("java.io.tmpdir")),
          e);
    }
  }

  Path path() {
    return path;
  }

  /** Threads that still write may fail once it has been deleted, which is no news. */
  Consumer<Throwable> unlessGone(Consumer<Throwable> onFailure) {
    return failure -> {
      if (!gone) onFailure.accept(failure);
    };
  }

  private void delete() {
    gone = true;
    for (int i = 0; i < DELETE_ATTEMPTS && Files.exists(path); i++) {
      try {
        MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
        lock.close();
      } catch (IOException _) {
        // A file was added meanwhile.
      }
    }
  }

  private void deleteLeftovers() throws IOException {
    try (var others = Files.newDirectoryStream(path.resolveSibling(""), PREFIX + "*")) {
      for (var other : others) {
        if (!other.equals(path)) deleteIfUnused(other);
      }
    }
  }

  private void deleteIfUnused(Path other) {
    try {
      if (!Files.getOwner(other, NOFOLLOW_LINKS).equals(Files.getOwner(path))) return;
      try (var othersLock = FileChannel.open(other.resolve(LOCK), WRITE)) {
        if (othersLock.tryLock() != null)
          MoreFiles.deleteRecursively(other, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException _) {
      // It is being made, or deleted by another.
    }
  }
}

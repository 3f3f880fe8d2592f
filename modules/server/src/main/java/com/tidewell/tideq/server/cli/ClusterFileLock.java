package com.tidewell.tideq.server.cli;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.tidewell.tideq.client.ClusterFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.UnaryOperator;

/** The right to change a cluster file, which may hold the only copy of the admin's key. */
final class ClusterFileLock implements Closeable {
  private final Path file;
  private final FileChannel lock;

  /** Waits for any other command that holds it. */
  ClusterFileLock(Path file) throws IOException {
    this.file = file;
    lock = FileChannel.open(file.resolveSibling(file.getFileName() + ".lock"), CREATE, WRITE);
    var _ = lock.lock();
  }

  static void update(Path file, UnaryOperator<ClusterFile> change) throws IOException {
    try (var held = new ClusterFileLock(file)) {
      held.update(change);
    }
  }

  void update(UnaryOperator<ClusterFile> change) throws IOException {
    change.apply(ClusterFile.read(file)).write(file);
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}

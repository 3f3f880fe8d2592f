package com.tidewell.tideq.server.transfer;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;

/** A file that many threads add to. One sync serves all those that have waited for the last. */
final class AppendedFile implements Closeable {
  private final FileChannel channel;
  private final Object syncing = new Object();
  private volatile long writtenBytes;
  private long syncedBytes;

  /** After a failed write or sync, no later success would prove anything. */
  private volatile boolean isBroken;

  AppendedFile(FileChannel channel) throws IOException {
    this.channel = channel;
    writtenBytes = channel.size();
    channel.position(writtenBytes);
  }

  synchronized void append(byte[] bytes) throws IOException {
    requireSound();
    try {
      Channels.newOutputStream(channel).write(bytes);
      writtenBytes += bytes.length;
    } catch (IOException e) {
      isBroken = true;
      throw e;
    }
  }

  /** False if another program has cut it or added to it. */
  synchronized boolean isAsWritten() throws IOException {
    requireSound();
    return channel.size() == writtenBytes;
  }

  /** Returns once all that the file held at the call is durable. */
  void sync() throws IOException {
    long needed = writtenBytes;
    synchronized (syncing) {
      requireSound();
      if (syncedBytes >= needed) return;
      try {
        long written = writtenBytes;
        channel.force(true);
        syncedBytes = written;
      } catch (IOException e) {
        isBroken = true;
        throw e;
      }
    }
  }

  private void requireSound() throws IOException {
    if (isBroken) throw new IOException("the file could not be written");
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}

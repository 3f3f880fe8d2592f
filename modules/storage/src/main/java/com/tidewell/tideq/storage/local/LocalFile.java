package com.tidewell.tideq.storage.local;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.disk.DiskFile;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A real file. */
final class LocalFile implements DiskFile {
  /** The JDK keeps a native buffer a thread as large as its largest read into the heap. */
  private static final int MAX_READ_BYTES = 256 << 10;

  private final Path path;
  private final FileChannel channel;

  LocalFile(Path path, FileChannel channel) {
    this.path = path;
    this.channel = channel;
  }

  @Override
  public long size() {
    return Io.get(path, channel::size);
  }

  @Override
  public void resize(long bytes) {
    Io.run(
        path,
        () -> {
          // A channel can only shrink its file.
          try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            file.setLength(bytes);
          }
        });
  }

  @Override
  public Bytes read(long position, int bytes) {
    var array = new byte[bytes];
    int done = 0;
    while (done < bytes) {
      var piece = ByteBuffer.wrap(array, done, Math.min(bytes - done, MAX_READ_BYTES));
      int count = Io.get(path, () -> channel.read(piece, position + piece.position()));
      if (count < 0) break;
      done += count;
    }
    return Bytes.wrap(array, 0, done);
  }

  @Override
  public void write(long position, ByteBuffer data) {
    long end = position + data.remaining();
    while (data.hasRemaining()) Io.run(path, () -> channel.write(data, end - data.remaining()));
  }

  /** This is fdatasync, which covers the file's size too. */
  @Override
  public void sync() {
    Io.run(path, () -> channel.force(false));
  }

  @Override
  public void close() {
    Io.run(path, channel::close);
  }
}

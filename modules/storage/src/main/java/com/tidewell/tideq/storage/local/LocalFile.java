package com.tidewell.tideq.storage.local;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.disk.DiskFile;
import java.io.IOException;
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
  private final int readUnitBytes;

  /** Reads of the channel start and end at multiples of the unit, as {@code O_DIRECT} demands. */
  LocalFile(Path path, FileChannel channel, int readUnitBytes) {
    this.readUnitBytes = readUnitBytes;
    this.path = path;
    this.channel = channel;
  }

  @Override
  public long size() {
    return Io.get(path, channel::size);
  }

  @Override
  public void resize(long bytes) {
    Io.take(
        path,
        () -> {
          // A channel can only shrink its file.
          try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            file.setLength(bytes);
          }
          return bytes;
        });
  }

  @Override
  public Bytes read(long position, int bytes) {
    int skipped = (int) (position % readUnitBytes);
    long start = position - skipped;
    var array = new byte[Math.ceilDiv(skipped + bytes, readUnitBytes) * readUnitBytes];
    int done = 0;
    // Part of a unit means that the file has ended.
    while (done < array.length && done % readUnitBytes == 0) {
      var piece = ByteBuffer.wrap(array, done, Math.min(array.length - done, MAX_READ_BYTES));
      int count = Io.get(path, () -> channel.read(piece, start + piece.position()));
      if (count < 0) break;
      done += count;
    }
    return Bytes.wrap(array, skipped, Math.clamp(done - skipped, 0, bytes));
  }

  @Override
  public void write(long position, ByteBuffer data) {
    long end = position + data.remaining();
    try {
      while (data.hasRemaining()) channel.write(data, end - data.remaining());
    } catch (IOException e) {
      throw Io.failureToTake(path, e);
    }
  }

  /** This is fdatasync, which covers the file's size too. */
  @Override
  public void sync() {
    try {
      channel.force(false);
    } catch (IOException e) {
      throw Io.failure(path, e);
    }
  }

  @Override
  public void close() {
    Io.run(path, channel::close);
  }
}

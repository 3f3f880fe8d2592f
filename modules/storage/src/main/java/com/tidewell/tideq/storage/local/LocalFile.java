package com.tidewell.tideq.storage.local;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.disk.DiskFile;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** A real file. */
final class LocalFile implements DiskFile {
  /** The JDK keeps a native buffer a thread as large as its largest read into the heap. */
  private static final int MAX_READ_BYTES = 256 << 10;

  private final Path path;
  private final FileChannel channel;
  private final int unitBytes;

  /**
   * Transfers start, end and lie in memory at multiples of the unit, as {@code O_DIRECT} demands.
   */
  LocalFile(Path path, FileChannel channel, int unitBytes) {
    this.unitBytes = unitBytes;
    this.path = path;
    this.channel = channel;
  }

  @Override
  public long size() {
    return Io.get(path, channel::size);
  }

  @Override
  public long writtenWallMillis() {
    return Io.get(path, () -> Files.getLastModifiedTime(path)).toMillis();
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
  public void allocate(long bytes) {
    if (bytes > 0) Fallocate.allocate(path, bytes);
  }

  @Override
  public Bytes read(long position, int bytes) {
    return read(position, bytes, Bytes.EMPTY.array());
  }

  @Override
  public Bytes read(long position, int bytes, byte[] scratch) {
    int skipped = (int) (position % unitBytes);
    long start = position - skipped;
    int wanted = Math.ceilDiv(skipped + bytes, unitBytes) * unitBytes;
    byte[] array = wanted <= scratch.length ? scratch : new byte[wanted];
    int done = 0;
    // Part of a unit means that the file has ended.
    while (done < wanted && done % unitBytes == 0) {
      var piece = ByteBuffer.wrap(array, done, Math.min(wanted - done, MAX_READ_BYTES));
      int count = Io.read(path, () -> readAt(start + piece.position(), piece));
      if (count < 0) break;
      done += count;
    }
    return Bytes.wrap(array, skipped, Math.clamp(done - skipped, 0, bytes));
  }

  @Override
  public void write(long position, ByteBuffer data) {
    if (unitBytes > 1 && !data.isDirect()) {
      try (var arena = Arena.ofConfined()) {
        write(position, aligned(arena, data.remaining()).put(data).flip());
      }
      return;
    }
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

  private int readAt(long position, ByteBuffer onHeap) throws IOException {
    if (unitBytes == 1) return channel.read(onHeap, position);
    try (var arena = Arena.ofConfined()) {
      var buffer = aligned(arena, onHeap.remaining());
      int count = channel.read(buffer, position);
      onHeap.put(buffer.flip());
      return count;
    }
  }

  /** JDK 25 would make one by itself, but never frees a cached buffer that it finds unaligned. */
  private ByteBuffer aligned(Arena arena, int bytes) {
    return arena.allocate(bytes, unitBytes).asByteBuffer();
  }
}

package com.tidewell.tideq.harness.history;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Reads the file of a {@link HistoryWriter}, a part at a time, from any number of threads. */
public final class HistoryReader implements AutoCloseable {
  /** Closes a file. Without it events are missing, and their absence would look like violations. */
  static final long END = -1;

  private record Block(long offset, int length) {}

  private final Map<Integer, List<Block>> blocksByPart = new TreeMap<>();
  private final FileChannel channel;

  public HistoryReader(Path file) throws IOException {
    channel = FileChannel.open(file);
    try {
      index();
    } catch (IOException e) {
      channel.close();
      throw new IOException(file + " is not a complete history: " + e.getMessage(), e);
    }
  }

  private void index() throws IOException {
    if (read(0, Long.BYTES).getLong() != HistoryWriter.MAGIC) {
      throw new IOException("it has another format");
    }
    long offset = Long.BYTES;
    for (long header; (header = read(offset, Long.BYTES).getLong()) != END; ) {
      var block = new Block(offset + Long.BYTES, (int) header);
      blocksByPart.computeIfAbsent((int) (header >>> 32), _ -> new ArrayList<>()).add(block);
      offset = block.offset() + block.length();
    }
  }

  public List<Integer> parts() {
    return List.copyOf(blocksByPart.keySet());
  }

  public List<Event> events(int part) {
    List<Event> events = new ArrayList<>();
    try {
      for (Block block : blocksByPart.getOrDefault(part, List.of())) {
        var decoder = new EventDecoder(read(block.offset(), block.length()));
        while (decoder.hasNext()) {
          events.add(decoder.next());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return events;
  }

  private ByteBuffer read(long offset, int length) throws IOException {
    var buffer = ByteBuffer.allocate(length);
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, offset + buffer.position()) < 0) {
        throw new EOFException("its recording was cut short");
      }
    }
    return buffer.flip();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}

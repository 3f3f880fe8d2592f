package com.tidewell.tideq.harness.history;

import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Writes a history file, from any number of threads.
 *
 * <p>The file is a magic number and then blocks: part number, length, events. All events of a queue
 * go to one part, so a reader can check a part at a time and never holds the whole history. Declare
 * a queue before its other events, and after the one that its messages move to, so that they share
 * a part. A subscriber is declared as such before all else.
 */
public final class HistoryWriter implements AutoCloseable {
  /** "TQHIST" and the format's version. */
  static final long MAGIC = 0x5451_4849_5354_0001L;

  private static final int PARTS = 251;
  private static final int BLOCK_BYTES = 64 * 1024;

  private final List<EventEncoder> parts = Stream.generate(EventEncoder::new).limit(PARTS).toList();
  private final Map<Integer, Integer> families = new ConcurrentHashMap<>();
  private final DataOutputStream out;

  public HistoryWriter(Path file) throws IOException {
    out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)));
    out.writeLong(MAGIC);
  }

  public void add(Event event) {
    if (event instanceof Event.Queue queue && queue.movesTo() != Event.Queue.NONE) {
      families.put(queue.queue(), familyOf(queue.movesTo()));
    }
    if (event instanceof Event.Subscriber subscriber) {
      families.put(subscriber.queue(), familyOf(subscriber.topic()));
    }
    int part = familyOf(event.queue()) % PARTS;
    EventEncoder encoder = parts.get(part);
    synchronized (encoder) {
      encoder.write(event);
      if (encoder.size() >= BLOCK_BYTES) {
        writeBlock(part, encoder.take());
      }
    }
  }

  /** The same number for all queues between which messages can move. */
  private int familyOf(int queue) {
    return families.getOrDefault(queue, queue);
  }

  private synchronized void writeBlock(int part, byte[] block) {
    try {
      out.writeInt(part);
      out.writeInt(block.length);
      out.write(block);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    for (int part = 0; part < PARTS; part++) {
      EventEncoder encoder = parts.get(part);
      synchronized (encoder) {
        if (encoder.size() > 0) {
          writeBlock(part, encoder.take());
        }
      }
    }
    out.writeLong(HistoryReader.END);
    out.close();
  }
}

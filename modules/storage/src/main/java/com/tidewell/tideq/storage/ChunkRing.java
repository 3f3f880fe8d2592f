package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.disk.Disk;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The newest part of the log in memory: both the buffer that is written from, and the cache.
 *
 * <p>The oldest chunk is reused once it is synced. While none is, chunks spill onto the heap. Only
 * {@link #append} needs the caller's lock; readers take none, and check afterwards that the chunk
 * was not reused under them.
 */
final class ChunkRing {
  private static final class Chunk {
    final long number;
    final ByteBuffer memory;
    final boolean spilled;
    volatile boolean evicted;

    Chunk(long number, ByteBuffer memory, boolean spilled) {
      this.number = number;
      this.memory = memory;
      this.spilled = spilled;
    }
  }

  private final Disk disk;
  private final int chunkBytes;
  private final Map<Long, Chunk> byNumber = new ConcurrentHashMap<>();
  private final ArrayDeque<Chunk> oldestFirst = new ArrayDeque<>();
  private long unallocatedBytes;

  ChunkRing(Disk disk, StorageSettings settings) {
    this.disk = disk;
    this.chunkBytes = settings.chunkBytes();
    this.unallocatedBytes = settings.logCacheBytes();
  }

  /**
   * Puts bytes past all earlier ones, and reuses no memory that holds any from {@code synced} on.
   */
  void append(long address, Bytes bytes, long synced) {
    for (int done = 0; done < bytes.length(); ) {
      long at = address + done;
      var chunk = oldestFirst.peekLast();
      if (chunk == null || chunk.number != at / chunkBytes) chunk = add(at / chunkBytes, synced);
      int count = Math.min(bytes.length() - done, chunkBytes - offset(at));
      chunk.memory.put(offset(at), bytes.array(), bytes.offset() + done, count);
      done += count;
    }
  }

  /** The memory of an unsynced stretch, from its start to its end or that of the first chunk. */
  ByteBuffer unsynced(long from, long to) {
    var chunk = Invariant.present(byNumber.get(from / chunkBytes), "an unsynced chunk");
    return chunk.memory.slice(offset(from), (int) Math.min(to - from, chunkBytes - offset(from)));
  }

  /** A copy, or null if any of it has left memory. */
  @Nullable Bytes read(long address, int length) {
    byte[] copy = null;
    for (int done = 0; done < length; ) {
      long at = address + done;
      var chunk = byNumber.get(at / chunkBytes);
      if (chunk == null) return null;
      if (copy == null) copy = new byte[length];
      int count = Math.min(length - done, chunkBytes - offset(at));
      chunk.memory.get(offset(at), copy, done, count);
      VarHandle.acquireFence();
      if (chunk.evicted) return null;
      done += count;
    }
    return copy == null ? null : Bytes.wrap(copy);
  }

  private Chunk add(long number, long synced) {
    var memory = takeMemory(synced);
    var chunk =
        new Chunk(
            number, memory == null ? ByteBuffer.allocate(chunkBytes) : memory, memory == null);
    oldestFirst.add(chunk);
    byNumber.put(number, chunk);
    return chunk;
  }

  private @Nullable ByteBuffer takeMemory(long synced) {
    if (unallocatedBytes > 0) {
      unallocatedBytes -= chunkBytes;
      return disk.allocate(chunkBytes);
    }
    while (!oldestFirst.isEmpty() && oldestFirst.element().number < synced / chunkBytes) {
      var oldest = oldestFirst.remove();
      byNumber.remove(oldest.number);
      oldest.evicted = true;
      VarHandle.storeStoreFence();
      if (!oldest.spilled) return oldest.memory;
    }
    return null;
  }

  private int offset(long address) {
    return (int) (address & (chunkBytes - 1));
  }
}

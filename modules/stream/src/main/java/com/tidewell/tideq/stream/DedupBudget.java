package com.tidewell.tideq.stream;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory for the dedup windows of all streams on a node, so that one busy stream may use what
 * the others leave. No allocation is refused, since a replica must apply what is committed: {@link
 * Crowding} stops new keys before they reach the log. Any loop may use it.
 */
public final class DedupBudget {
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicInteger holders = new AtomicInteger();

  public DedupBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public long limitBytes() {
    return limitBytes;
  }

  public long usedBytes() {
    return usedBytes.get();
  }

  Share newShare() {
    return new Share();
  }

  /** What one stream holds. It belongs to that stream's loop. */
  final class Share {
    private long bytes;

    long bytes() {
      return bytes;
    }

    Memory allocate(long size, boolean onHeap) {
      if (bytes == 0) holders.incrementAndGet();
      bytes += size;
      usedBytes.addAndGet(size);
      return Memory.allocate(size, onHeap);
    }

    void free(Memory memory) {
      long size = memory.segment().byteSize();
      memory.free();
      usedBytes.addAndGet(-size);
      bytes -= size;
      if (bytes == 0) holders.decrementAndGet();
    }

    /** Whether this much more would leave every stream taking sends. */
    boolean canSpare(long size) {
      return usedBytes() + size < limitBytes - marginBytes();
    }

    /** The streams that hold the most stop first, so that the quiet ones go on serving. */
    boolean hasRoomForSends() {
      long used = usedBytes();
      return canSpare(0) || (used < limitBytes && (bytes == 0 || bytes * holders.get() < used));
    }

    /** Purges outlast sends, since they are how an operator gets rid of a flood. */
    boolean hasRoomForMarks() {
      return usedBytes() < limitBytes + marginBytes();
    }

    private long marginBytes() {
      return limitBytes / 16;
    }
  }
}

package com.tidewell.tideq.stream.retry;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.jspecify.annotations.Nullable;

/** Zeroed memory for the dedup table, which is freed the moment that it is no longer needed. */
record Memory(MemorySegment segment, @Nullable Arena arena) {
  /**
   * A small table stays on the heap, where a stream that is dropped without being closed, as a
   * simulated crash does, leaks nothing.
   */
  @SuppressWarnings("MustBeClosedChecker") // free() closes it.
  static Memory allocate(long bytes, boolean onHeap) {
    if (onHeap) {
      return new Memory(MemorySegment.ofArray(new long[Math.toIntExact(bytes / Long.BYTES)]), null);
    }
    // Not confined, since a loop can change threads.
    var arena = Arena.ofShared();
    return new Memory(arena.allocate(bytes, Long.BYTES), arena);
  }

  int getInt(long offset) {
    return segment.get(ValueLayout.JAVA_INT_UNALIGNED, offset);
  }

  void putInt(long offset, int value) {
    segment.set(ValueLayout.JAVA_INT_UNALIGNED, offset, value);
  }

  void free() {
    if (arena != null) arena.close();
  }
}

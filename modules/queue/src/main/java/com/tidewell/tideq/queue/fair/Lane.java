package com.tidewell.tideq.queue.fair;

import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** A walk through a queue, oldest first, that takes only some groups' messages. */
final class Lane {
  static final long NONE = Long.MAX_VALUE;

  private static final int MOST_RETURNED = 256;

  /** {@link #NONE} for a lane of the quiet groups. */
  final long group;

  final LongPredicate takes;

  long cursor;

  /** Messages behind the cursor that are visible again. They spare it going back for each. */
  private @Nullable LongHeapPriorityQueue returned;

  Lane(long group, LongPredicate takes, long cursor) {
    this.group = group;
    this.takes = takes;
    this.cursor = cursor;
  }

  /** Returns whether it has kept the number, which takes memory. */
  boolean putBack(long sequence) {
    if (sequence >= cursor) return false;
    if (returned == null) returned = new LongHeapPriorityQueue();
    boolean hasRoom = returned.size() < MOST_RETURNED;
    if (hasRoom) returned.enqueue(sequence);
    else cursor = sequence;
    return hasRoom;
  }

  long takeReturned() {
    if (returned == null) return NONE;
    long sequence = returned.dequeueLong();
    if (returned.isEmpty()) returned = null;
    return sequence;
  }
}

package com.tidewell.tideq.queue;

import it.unimi.dsi.fastutil.longs.LongList;

/** Decides which of a queue's visible messages are delivered next. */
sealed interface Order permits OldestFirst, GroupOrder {
  /** Up to {@code max} visible messages that are not reserved. The caller reserves them all. */
  LongList pick(int max);

  /** Whether the last pick stopped looking to keep its turn short, so that more may be found. */
  boolean hasMoreToSearch();

  /** Whether the message may be delivered now, with these others ahead of it in the same reply. */
  boolean mayFollow(long sequence, long tag, LongList ahead);

  /** The message can be picked again. */
  void offered(long sequence);

  /** The message has a record, and has gone into flight or has come out of it. */
  void changed(long sequence, long tag);

  void finished(long sequence, long tag);

  void closedThrough(long last);

  long heapBytes();
}

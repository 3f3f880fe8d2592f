package com.tidewell.tideq.queue;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/** The order of a standard queue: the oldest visible message first, and none waits for another. */
final class OldestFirst implements Order {
  private final QueueView view;

  /** Every visible message below this is reserved, so that a pick need not step over them. */
  private long pickFrom = 1;

  OldestFirst(QueueView view) {
    this.view = view;
  }

  @Override
  public LongList pick(int max) {
    var picked = new LongArrayList(max);
    long last = view.lastSequence();
    while (picked.size() < max) {
      long sequence = view.visible().next(pickFrom);
      if (sequence > last) break;
      if (!view.isReserved(sequence)) picked.add(sequence);
      pickFrom = sequence + 1;
    }
    return picked;
  }

  @Override
  public boolean hasMoreToSearch() {
    return false;
  }

  @Override
  public boolean mayFollow(long sequence, long tag, LongList ahead) {
    return true;
  }

  @Override
  public void offered(long sequence) {
    pickFrom = Math.min(pickFrom, sequence);
  }

  @Override
  public void changed(long sequence, long tag) {}

  @Override
  public void finished(long sequence, long tag) {}

  @Override
  public void closedThrough(long last) {}

  @Override
  public long heapBytes() {
    return 0;
  }
}

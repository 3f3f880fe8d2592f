package com.tidewell.tideq.queue.support;

import com.tidewell.tideq.base.Loop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Many timers behind one of the loop's, for those that are nearly always cancelled. Setting or
 * cancelling one allocates nothing. A cancelled one leaves a gap, since to move another there would
 * cost cache misses. The loop's timer is never put back, so it may find nothing due.
 */
public final class TimerHeap {
  public static final int NOT_SET = -1;

  private static final int MIN_CAPACITY = 64;
  private static final long NEVER = Long.MAX_VALUE;

  /** Keeps its own place in the heap, which starts as {@link #NOT_SET}. */
  public interface Entry {
    int timerIndex();

    void setTimerIndex(int index);

    /** Its timer is no longer set. */
    void due();
  }

  private final Loop loop;
  private final Runnable fire = this::fire;
  private long[] dueMillis = new long[MIN_CAPACITY];
  private @Nullable Entry[] entries = new Entry[MIN_CAPACITY];

  /** With the gaps, which keep their times. */
  private int size;

  private int setCount;
  private Loop.@Nullable Timer timer;
  private long timerMillis = NEVER;

  public TimerHeap(Loop loop) {
    this.loop = loop;
  }

  /** Sets its timer, unless that is set for an earlier time. Times are the loop's. */
  public void setNoLaterThan(Entry entry, long millis) {
    int index = entry.timerIndex();
    if (index == NOT_SET) {
      if (size == entries.length) compact();
      index = size++;
      setCount++;
    } else if (dueMillis[index] <= millis) {
      return;
    }
    place(entry, millis, rise(index, millis));
    if (millis < timerMillis) wakeAt(millis);
  }

  public void cancel(Entry entry) {
    int hole = entry.timerIndex();
    if (hole == NOT_SET) return;
    entry.setTimerIndex(NOT_SET);
    entries[hole] = null;
    if (--setCount == 0) size = 0;
    if (entries.length > MIN_CAPACITY && setCount < entries.length / 16) compact();
  }

  /** A copy, in no order. */
  public List<Entry> entries() {
    var set = new ArrayList<Entry>(setCount);
    for (int index = 0; index < size; index++) {
      var entry = entries[index];
      if (entry != null) set.add(entry);
    }
    return set;
  }

  private void fire() {
    timer = null;
    // Until the end, entries that are set meanwhile leave the loop's timer alone.
    timerMillis = Long.MIN_VALUE;
    long nowMillis = loop.nowMillis();
    while (size > 0 && (entries[0] == null || dueMillis[0] <= nowMillis)) {
      var entry = entries[0];
      if (entry == null) {
        removeFirstGap();
      } else {
        cancel(entry);
        entry.due();
      }
    }
    timerMillis = NEVER;
    if (size > 0) wakeAt(dueMillis[0]);
  }

  private void wakeAt(long millis) {
    if (timer != null) timer.cancel();
    timerMillis = millis;
    timer = loop.schedule(Math.max(0, millis - loop.nowMillis()), fire);
  }

  /** Moves the hole up to where that time belongs, and returns where it is. */
  private int rise(int hole, long millis) {
    while (hole > 0) {
      int parent = (hole - 1) / 2;
      if (dueMillis[parent] <= millis) break;
      place(entries[parent], dueMillis[parent], hole);
      hole = parent;
    }
    return hole;
  }

  private int sink(int hole, long millis) {
    for (int child = 2 * hole + 1; child < size; child = 2 * hole + 1) {
      if (child + 1 < size && dueMillis[child + 1] < dueMillis[child]) child++;
      if (dueMillis[child] >= millis) break;
      place(entries[child], dueMillis[child], hole);
      hole = child;
    }
    return hole;
  }

  private void place(@Nullable Entry entry, long millis, int index) {
    entries[index] = entry;
    dueMillis[index] = millis;
    if (entry != null) entry.setTimerIndex(index);
  }

  private void removeFirstGap() {
    var moved = entries[--size];
    entries[size] = null;
    if (size > 0) place(moved, dueMillis[size], sink(0, dueMillis[size]));
  }

  /** Closes the gaps, and leaves the arrays at most half full. */
  private void compact() {
    int oldSize = size;
    size = 0;
    for (int index = 0; index < oldSize; index++) {
      var entry = entries[index];
      if (entry == null) continue;
      long millis = dueMillis[index];
      entries[index] = null;
      place(entry, millis, rise(size++, millis));
    }
    if (size > entries.length / 2) resize(2 * entries.length);
    else if (size < entries.length / 8) resize(Math.max(MIN_CAPACITY, entries.length / 2));
  }

  private void resize(int capacity) {
    if (capacity == entries.length) return;
    entries = Arrays.copyOf(entries, capacity);
    dueMillis = Arrays.copyOf(dueMillis, capacity);
  }
}

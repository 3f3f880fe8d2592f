package com.tidewell.tideq.transport;

import com.tidewell.tideq.base.Loop;
import io.netty.util.internal.DefaultPriorityQueue;
import io.netty.util.internal.PriorityQueueNode;
import org.jspecify.annotations.Nullable;

/** One loop's timers. Those that are due together run in the order in which they were set. */
final class Timers {
  /** One timer. */
  final class Entry implements Loop.Timer, PriorityQueueNode {
    private final long dueNanos;
    private @Nullable Runnable task;
    private long number;
    private int index = INDEX_NOT_IN_QUEUE;

    private Entry(long dueNanos, Runnable task) {
      this.dueNanos = dueNanos;
      this.task = task;
    }

    void start() {
      if (!loop.isCurrent()) {
        loop.execute(this::start);
      } else if (task != null) {
        number = started++;
        heap.add(this);
      }
    }

    @Override
    public void cancel() {
      task = null;
      if (loop.isCurrent()) heap.removeTyped(this);
      else loop.execute(this::cancel);
    }

    @Override
    public int priorityQueueIndex(DefaultPriorityQueue<?> queue) {
      return index;
    }

    @Override
    public void priorityQueueIndex(DefaultPriorityQueue<?> queue, int i) {
      index = i;
    }
  }

  private final MovableLoop loop;
  private final DefaultPriorityQueue<Entry> heap = new DefaultPriorityQueue<>(Timers::compare, 16);
  private long started;

  Timers(MovableLoop loop) {
    this.loop = loop;
  }

  /** Times are those of {@link MovableLoop#uptimeNanos}. */
  Loop.Timer add(long dueNanos, Runnable task) {
    var entry = new Entry(dueNanos, task);
    entry.start();
    return entry;
  }

  long nextDueNanos() {
    var next = heap.peek();
    return next == null ? Long.MAX_VALUE : next.dueNanos;
  }

  void runDue(long nowNanos) {
    while (nextDueNanos() <= nowNanos) {
      var task = heap.remove().task;
      if (task != null) task.run();
    }
  }

  private static int compare(Entry a, Entry b) {
    return a.dueNanos == b.dueNanos
        ? Long.compare(a.number, b.number)
        : Long.compare(a.dueNanos, b.dueNanos);
  }
}

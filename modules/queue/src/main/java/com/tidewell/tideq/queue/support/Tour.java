package com.tidewell.tideq.queue.support;

import com.tidewell.tideq.base.Loop;
import java.util.function.IntConsumer;

/** Visits many queues, a few a turn so that calls do not wait behind it. */
public final class Tour {
  private static final int QUEUES_PER_TURN = 128;

  private Tour() {}

  /** Visits the numbers below {@code count}. It may be done inside this call. */
  public static void of(Loop loop, int count, IntConsumer visit, Runnable done) {
    from(0, loop, count, visit, done);
  }

  private static void from(int first, Loop loop, int count, IntConsumer visit, Runnable done) {
    int end = Math.min(first + QUEUES_PER_TURN, count);
    for (int i = first; i < end; i++) visit.accept(i);
    if (end < count) loop.schedule(1, () -> from(end, loop, count, visit, done));
    else done.run();
  }
}

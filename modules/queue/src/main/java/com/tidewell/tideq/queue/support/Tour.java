package com.tidewell.tideq.queue.support;

import com.tidewell.tideq.base.Loop;

/** Visits many queues in order, a few a turn so that calls do not wait behind it. */
public final class Tour {
  private static final int QUEUES_PER_TURN = 128;

  /** It runs {@code done} once, at once or in a later turn. */
  public interface Visit {
    void begin(int number, Runnable done);
  }

  private final Loop loop;
  private final int count;
  private final Visit visit;
  private final Runnable done;
  private final Runnable onVisited = this::visited;
  private int next;
  private boolean awaitsAVisit;

  private Tour(Loop loop, int count, Visit visit, Runnable done) {
    this.loop = loop;
    this.count = count;
    this.visit = visit;
    this.done = done;
  }

  /** Visits the numbers below {@code count}. It may be done inside this call. */
  public static void of(Loop loop, int count, Visit visit, Runnable done) {
    new Tour(loop, count, visit, done).goOn();
  }

  private void goOn() {
    for (int end = Math.min(next + QUEUES_PER_TURN, count); next < end; ) {
      int number = next;
      visit.begin(number, onVisited);
      awaitsAVisit = next == number;
      if (awaitsAVisit) return;
    }
    if (next < count) loop.schedule(1, this::goOn);
    else done.run();
  }

  private void visited() {
    next++;
    if (!awaitsAVisit) return;
    awaitsAVisit = false;
    goOn();
  }
}

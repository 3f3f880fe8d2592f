package com.tidewell.tideq.transport;

import java.util.List;
import java.util.Queue;
import java.util.function.Function;

/**
 * One kind of a thread's background tasks, and its share of the time. The tasks fill a short turn
 * up to a set length, so they get nearly all of an idle thread and delay no call by more. A thread
 * that is busy has longer turns or keeps calls waiting, and then they get a fixed part of it.
 */
final class Background {
  /** The tasks get at least the time of a turn's other work, divided by this. */
  private static final int DIVISOR = 4;

  private final List<MovableLoop> loops;
  private final Function<MovableLoop, Queue<Runnable>> tasksOf;
  private final long filledNanos;

  /** Takes the place of {@link #DIVISOR} while calls wait. */
  private final int saturatedDivisor;

  private int turn;

  /** Below zero after a task that ran over, which later turns make up for. */
  private long creditNanos;

  private Background(
      List<MovableLoop> loops,
      Function<MovableLoop, Queue<Runnable>> tasksOf,
      long filledNanos,
      int saturatedDivisor) {
    this.loops = loops;
    this.tasksOf = tasksOf;
    this.filledNanos = filledNanos;
    this.saturatedDivisor = saturatedDivisor;
  }

  /** Catch-up and cleanup last for minutes, and must keep pace with any load. */
  static Background chores(List<MovableLoop> loops) {
    return new Background(loops, loop -> loop.backgroundTasks, 1_000_000, DIVISOR);
  }

  /**
   * Clients wait for their handshakes. But each call that those hold up brings a further one, which
   * costs more than the call: journal/handshakes.md.
   */
  static Background spareTime(List<MovableLoop> loops) {
    return new Background(loops, loop -> loop.spareTimeTasks, 3_000_000, 16);
  }

  /**
   * Takes the time that a turn has spent on all else. What earlier turns left unused is gone.
   *
   * @param idleNanos how long the thread had waited before it. Calls may wait for something else
   *     than this thread, so that time was spare even then.
   */
  void earn(long spentNanos, long idleNanos, boolean areCallsWaiting) {
    int divisor = areCallsWaiting ? saturatedDivisor : DIVISOR;
    long spareNanos = areCallsWaiting ? Math.min(idleNanos, filledNanos) : filledNanos - spentNanos;
    creditNanos = Math.min(creditNanos, 0) + Math.max(spareNanos, spentNanos / divisor);
  }

  boolean hasCredit() {
    return creditNanos > 0;
  }

  void spend(long nanos) {
    creditNanos -= nanos;
  }

  boolean hasTasks() {
    for (int i = 0; i < loops.size(); i++) {
      if (!tasksOf.apply(loops.get(i)).isEmpty()) return true;
    }
    return false;
  }

  /** There must be one. The loops take turns. */
  Runnable nextTask() {
    while (true) {
      turn = (turn + 1) % loops.size();
      var task = tasksOf.apply(loops.get(turn)).poll();
      if (task != null) return task;
    }
  }
}

package com.tidewell.tideq.transport;

import io.netty.util.internal.PlatformDependent;
import java.util.Queue;

/** Tasks from any thread, for one thread at a time to run. Adding one allocates nothing. */
final class TaskQueue {
  private final Queue<Runnable> tasks = PlatformDependent.newMpscQueue();

  void add(Runnable task) {
    tasks.add(task);
  }

  boolean isEmpty() {
    return tasks.isEmpty();
  }

  /**
   * Runs what waits, and what that adds. Past the deadline it stops going back for more, or those
   * who feed it could keep a turn from ending. Input has no such limit, so tasks would pile up if
   * it ran fewer than were waiting.
   */
  void run(long deadlineNanos, StepClock clock) {
    runWaiting(clock);
    boolean late = false;
    while (!late && !tasks.isEmpty()) {
      late = System.nanoTime() - deadlineNanos >= 0;
      runWaiting(clock);
    }
  }

  private void runWaiting(StepClock clock) {
    for (int n = tasks.size(); n > 0; n--) {
      clock.nextStep();
      tasks.remove().run();
    }
  }
}

package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.Loop;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** One timer for all the groups of a loop, so that their heartbeats leave in one write a peer. */
final class Ticker {
  private final Loop loop;
  private final long periodMillis;
  private final List<Runnable> tasks = new CopyOnWriteArrayList<>();
  private boolean scheduled;

  Ticker(Loop loop, long periodMillis) {
    this.loop = loop;
    this.periodMillis = periodMillis;
  }

  /** Returns what ends the ticks. */
  Runnable add(Runnable task) {
    tasks.add(task);
    schedule();
    return () -> tasks.remove(task);
  }

  private void schedule() {
    if (scheduled || tasks.isEmpty()) return;
    scheduled = true;
    loop.onNextBeat(periodMillis, this::tick);
  }

  private void tick() {
    scheduled = false;
    tasks.forEach(Runnable::run);
    schedule();
  }
}

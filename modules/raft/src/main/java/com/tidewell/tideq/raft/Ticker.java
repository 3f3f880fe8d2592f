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

  /** The time to the next multiple of the period, on which all loops of a node agree. */
  static long untilNext(Loop loop, long periodMillis) {
    return periodMillis - Math.floorMod(loop.nowMillis(), periodMillis);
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
    loop.schedule(untilNext(loop, periodMillis), this::tick);
  }

  private void tick() {
    scheduled = false;
    tasks.forEach(Runnable::run);
    schedule();
  }
}

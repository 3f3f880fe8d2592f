package com.tidewell.tideq.gateway.tenancy;

import com.tidewell.tideq.base.Loop;
import java.util.ArrayDeque;

/**
 * One tenant's steps on one loop whose cost the tenant chooses, by its filters, policies and other
 * documents. After a step that took long, the next waits as long again. So the loop's other work
 * waits for one such step at a time, however many calls the tenant makes at once.
 */
public final class CostlyWork {
  /** The clock counts whole milliseconds, so the quickest step can seem to take one. */
  private static final long LONG_MILLIS = 2;

  private static final long MAX_REST_MILLIS = 100;

  /** Work that can pause. */
  @FunctionalInterface
  public interface Steps {
    /** Does a little of it, and returns whether there is more. */
    boolean next();
  }

  private final Loop loop;
  private final ArrayDeque<Steps> waiting = new ArrayDeque<>(0);
  private boolean isBusy;

  CostlyWork(Loop loop) {
    this.loop = loop;
  }

  /** Whether work that is added now would have to wait. */
  public boolean isBusy() {
    return isBusy;
  }

  /** Begins at once unless it is busy. The steps must not throw. */
  public void run(Steps steps) {
    waiting.add(steps);
    if (!isBusy) takeTurn();
  }

  private void takeTurn() {
    isBusy = true;
    long startMillis = loop.cpuMillis();
    long spentMillis = 0;
    try {
      while (spentMillis < LONG_MILLIS && !waiting.isEmpty()) {
        var steps = waiting.remove();
        if (steps.next()) waiting.add(steps);
        spentMillis = loop.cpuMillis() - startMillis;
      }
    } finally {
      isBusy = spentMillis >= LONG_MILLIS;
      if (isBusy) loop.schedule(Math.min(spentMillis, MAX_REST_MILLIS), this::takeTurn);
    }
  }
}

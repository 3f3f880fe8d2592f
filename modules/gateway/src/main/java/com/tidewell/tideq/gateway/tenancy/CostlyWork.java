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
  private final ArrayDeque<Runnable> waiting = new ArrayDeque<>(0);
  private final ArrayDeque<Steps> begun = new ArrayDeque<>(0);
  private boolean isBusy;

  CostlyWork(Loop loop) {
    this.loop = loop;
  }

  /** Whether work that is added now would have to wait. */
  public boolean isBusy() {
    return isBusy;
  }

  /** Runs the first step of a call, at once unless it is busy. It must not throw. */
  public void begin(Runnable call) {
    waiting.add(call);
    if (!isBusy) takeTurn();
  }

  /** The same for the rest of a call. It goes before new ones, so few hold half-made results. */
  public void finish(Steps steps) {
    begun.add(steps);
    if (!isBusy) takeTurn();
  }

  private void takeTurn() {
    isBusy = true;
    long startMillis = loop.cpuMillis();
    long spentMillis = 0;
    try {
      while (spentMillis < LONG_MILLIS && !(begun.isEmpty() && waiting.isEmpty())) {
        if (begun.isEmpty()) waiting.remove().run();
        else if (!begun.element().next()) begun.remove();
        spentMillis = loop.cpuMillis() - startMillis;
      }
    } finally {
      isBusy = spentMillis >= LONG_MILLIS;
      if (isBusy) loop.schedule(Math.min(spentMillis, MAX_REST_MILLIS), this::takeTurn);
    }
  }
}

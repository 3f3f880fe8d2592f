package com.tidewell.tideq.queue.view;

import com.tidewell.tideq.api.metrics.Figures;

/**
 * Works out a figure that mostly takes a few steps, but many where long delays alternate with other
 * messages. Until it is through, the figure is {@link Figures#UNKNOWN}.
 */
public abstract class LongWalk {
  /** How long a caller should wait. It is well within the patience of a scrape. */
  public static final long PATIENCE_MILLIS = 500;

  private static final int SLICE_STEPS = 256;

  final QueueView view;

  LongWalk(QueueView view) {
    this.view = view;
  }

  public abstract boolean isThrough();

  abstract void step();

  /**
   * Goes on until it is through, its view is discarded, or that time of the loop's has come. It is
   * mostly done inside this call.
   */
  public final void finishBy(long untilMillis, Runnable done) {
    var loop = view.context.stores.loop();
    while (goesOn(untilMillis) && view.context.walkSlices.tryTake()) takeASlice();
    if (goesOn(untilMillis)) loop.schedule(1, () -> finishBy(untilMillis, done));
    else done.run();
  }

  final void takeASlice() {
    for (int steps = 0; steps < SLICE_STEPS && !isThrough(); steps++) step();
  }

  private boolean goesOn(long untilMillis) {
    return !isThrough()
        && !view.isDiscarded()
        && view.context.stores.loop().nowMillis() < untilMillis;
  }
}

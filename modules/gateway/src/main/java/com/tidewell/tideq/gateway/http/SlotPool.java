package com.tidewell.tideq.gateway.http;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * A pool of what calls wait in. Requests come in runs, and find the spares out of the processor's
 * cache, so it fetches several at once and their misses overlap.
 */
public final class SlotPool<T> {
  private static final int AHEAD = 6;

  private final List<T> spares = new ArrayList<>();
  private final int maxSpares;
  private final Supplier<T> factory;
  private final ToLongFunction<T> prefetch;
  private int fetched;

  @SuppressWarnings("UnusedVariable") // Without it the compiler would drop the reads.
  private long sum;

  /** Past {@code maxSpares}, what is given back is left to the collector. */
  public SlotPool(int maxSpares, Supplier<T> factory, ToLongFunction<T> prefetch) {
    this.maxSpares = maxSpares;
    this.factory = factory;
    this.prefetch = prefetch;
  }

  public T take() {
    if (spares.isEmpty()) return factory.get();
    if (fetched == 0) {
      fetched = Math.min(AHEAD, spares.size());
      for (int i = 1; i <= fetched; i++) sum += prefetch.applyAsLong(spares.get(spares.size() - i));
    }
    fetched--;
    return spares.removeLast();
  }

  /** Nothing may refer to it any more, not even a callback that has yet to run. */
  public void giveBack(T spare) {
    fetched = 0;
    if (spares.size() < maxSpares) spares.add(spare);
  }
}

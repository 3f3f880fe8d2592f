package com.tidewell.tideq.base;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Objects that one loop uses again and again. The last one given back is the next one taken, since
 * it is the likeliest to be in the processor's cache.
 */
public final class Pool<T> {
  private final List<T> spares = new ArrayList<>();
  private final int maxSpares;
  private final Supplier<T> factory;

  /** Past {@code maxSpares}, what is given back is left to the collector. */
  public Pool(int maxSpares, Supplier<T> factory) {
    this.maxSpares = maxSpares;
    this.factory = factory;
  }

  public T take() {
    return spares.isEmpty() ? factory.get() : spares.removeLast();
  }

  /** Nothing may refer to it any more, not even a callback that has yet to run. */
  public void giveBack(T spare) {
    if (spares.size() < maxSpares) spares.add(spare);
  }
}

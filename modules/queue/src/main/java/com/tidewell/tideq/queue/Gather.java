package com.tidewell.tideq.queue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects the results of several callbacks, and hands them on in order once all have come. */
final class Gather<T extends @Nullable Object> {
  private final List<T> results;
  private final Consumer<List<T>> done;
  private int missing;

  @SuppressWarnings("NullAway") // Every slot is filled before the list is handed on.
  Gather(int count, Consumer<List<T>> done) {
    this.results = new ArrayList<>(Collections.nCopies(count, null));
    this.done = done;
    this.missing = count;
    if (count == 0) done.accept(results);
  }

  Consumer<T> slot(int index) {
    return result -> {
      results.set(index, result);
      if (--missing == 0) done.accept(results);
    };
  }
}

package com.tidewell.tideq.base;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.ListIterator;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects the results of several callbacks on one loop, and hands them on in order once all have
 * come.
 */
public final class Gather<T extends @Nullable Object> {
  private final List<T> results;
  private final Consumer<List<T>> done;
  private int missing;

  @SuppressWarnings("NullAway") // Every slot is filled before the list is handed on.
  public Gather(int count, Consumer<List<T>> done) {
    this.results = new ArrayList<>(Collections.nCopies(count, null));
    this.done = done;
    this.missing = count;
    if (count == 0) done.accept(results);
  }

  /** Starts a step for every item at once. Each must give one result. */
  public static <I, T extends @Nullable Object> void all(
      Collection<I> items, BiConsumer<I, Consumer<T>> step, Consumer<List<T>> done) {
    var gather = new Gather<T>(items.size(), done);
    int index = 0;
    for (I item : items) step.accept(item, gather.slot(index++));
  }

  /** As {@link #all}, with at most so many steps under way. None may give its result at once. */
  public static <I, T extends @Nullable Object> void inTurns(
      Collection<I> items, int atOnce, BiConsumer<I, Consumer<T>> step, Consumer<List<T>> done) {
    var gather = new Gather<T>(items.size(), done);
    var waiting = new ArrayList<>(items).listIterator();
    for (int i = 0; i < atOnce; i++) gather.beginNext(waiting, step);
  }

  private <I> void beginNext(ListIterator<I> waiting, BiConsumer<I, Consumer<T>> step) {
    if (!waiting.hasNext()) return;
    var slot = slot(waiting.nextIndex());
    step.accept(waiting.next(), slot.andThen(_ -> beginNext(waiting, step)));
  }

  public Consumer<T> slot(int index) {
    return result -> {
      results.set(index, result);
      if (--missing == 0) done.accept(results);
    };
  }
}

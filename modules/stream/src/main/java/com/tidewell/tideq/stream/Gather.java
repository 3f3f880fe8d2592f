package com.tidewell.tideq.stream;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a step for every item at once, and hands over their results in the items' order. */
final class Gather {
  private Gather() {}

  static <T, R extends @Nullable Object> void all(
      List<T> items, BiConsumer<T, Consumer<R>> step, Consumer<List<R>> done) {
    var results = new TreeMap<Integer, R>();
    if (items.isEmpty()) done.accept(new ArrayList<R>());
    for (int i = 0; i < items.size(); i++) {
      int position = i;
      step.accept(
          items.get(i),
          result -> {
            results.put(position, result);
            if (results.size() == items.size()) done.accept(new ArrayList<R>(results.values()));
          });
    }
  }
}

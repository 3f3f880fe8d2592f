package com.tidewell.tideq.cluster.rpc;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Starts an operation for each of several things, and collects the results. */
public final class Gather {
  private Gather() {}

  /** Each operation must give one result, on the caller's loop. They are listed as they arrive. */
  public static <T, R> void all(
      Collection<T> things, BiConsumer<T, Consumer<R>> operation, Consumer<List<R>> done) {
    int count = things.size();
    var results = new ArrayList<R>(count);
    if (count == 0) done.accept(results);
    for (T thing : things) {
      operation.accept(
          thing,
          result -> {
            results.add(result);
            if (results.size() == count) done.accept(results);
          });
    }
  }
}

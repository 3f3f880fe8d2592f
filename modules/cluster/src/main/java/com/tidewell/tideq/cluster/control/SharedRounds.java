package com.tidewell.tideq.cluster.control;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one round of calls to other nodes at a time, however many ask for it. Each asker gets a
 * round that began after it asked. It belongs to one loop.
 */
final class SharedRounds<T> {
  private final Supplier<CompletableFuture<T>> round;
  private boolean isRunning;
  private @Nullable CompletableFuture<T> next;

  SharedRounds(Supplier<CompletableFuture<T>> round) {
    this.round = round;
  }

  CompletableFuture<T> join() {
    if (next == null) next = new CompletableFuture<>();
    var joined = next.copy();
    beginNext();
    return joined;
  }

  private void beginNext() {
    var askers = next;
    if (isRunning || askers == null) return;
    next = null;
    isRunning = true;
    var _ =
        round
            .get()
            .whenComplete((result, failure) -> {
              isRunning = false;
              beginNext();
              if (failure == null) askers.complete(result);
              else askers.completeExceptionally(failure);
            });
  }
}

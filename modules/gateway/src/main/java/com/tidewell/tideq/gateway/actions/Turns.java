package com.tidewell.tideq.gateway.actions;

import com.tidewell.tideq.gateway.tenancy.CostlyWork;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Spreads a call's {@link CostlyWork} over turns of its loop. */
public final class Turns {
  private Turns() {}

  public static <T, R> CompletableFuture<List<R>> map(
      Exchange exchange, List<T> items, Function<T, R> costly) {
    var results = new ArrayList<R>(items.size());
    if (items.isEmpty()) return CompletableFuture.completedFuture(results);
    return run(
            exchange,
            () -> {
              results.add(costly.apply(items.get(results.size())));
              return results.size() < items.size();
            })
        .thenApply(_ -> results);
  }

  /** It fails if a step throws, or the client goes. */
  public static CompletableFuture<Void> run(Exchange exchange, CostlyWork.Steps steps) {
    var done = new CompletableFuture<Void>();
    exchange
        .costlyWork()
        .finish(() -> {
          try {
            if (exchange.isAbandoned()) throw new CancellationException();
            exchange.checkAge();
            if (steps.next()) return true;
            done.complete(null);
          } catch (RuntimeException e) {
            done.completeExceptionally(e);
          }
          return false;
        });
    return done;
  }
}

package com.tidewell.tideq.gateway.actions;

import com.tidewell.tideq.api.Queue;
import java.util.concurrent.CompletableFuture;

/** The step of an action that needs its queue's route. It may be run again with a newer one. */
@FunctionalInterface
public interface OnRoute<T> {
  /** May throw a refusal that rests on the route alone; {@link Routes} has it confirmed. */
  CompletableFuture<T> run(Queue queue);
}

package com.tidewell.tideq.simulator.clients;

import com.tidewell.tideq.api.Backend;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.retry.CallStamp;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.simulator.world.Dice;
import com.tidewell.tideq.simulator.world.World;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** What every kind of client works with. */
record Client(World world, Dice dice, Wire wire, History history) {
  /** Runs the task soon, or after anything up to that long. */
  void within(int mostMillis, Runnable task) {
    world.simulation.afterMillis(dice.anyScale(mostMillis), task);
  }

  /**
   * Repeats a change of the catalog under one ID, until it has succeeded or is refused for good.
   * The answer spans all its attempts.
   */
  <T> void persist(
      BiFunction<Backend, CallStamp, CompletableFuture<T>> change, Consumer<Answer<T>> done) {
    persist(change, dice.random().nextLong(), world.nowNanos(), done);
  }

  private <T> void persist(
      BiFunction<Backend, CallStamp, CompletableFuture<T>> change,
      long id,
      long startNanos,
      Consumer<Answer<T>> done) {
    var stamp = new CallStamp(id, AttemptTag.ANY, world.simulation.nowMillis() / 1000);
    wire.<T>ask(
        backend -> change.apply(backend, stamp),
        answer -> {
          if (answer.ok()
              || answer.refusal() == Refusal.CATALOG_FULL
              || answer.refusal() == Refusal.NO_SUCH_QUEUE) done.accept(answer.since(startNanos));
          else within(1_000, () -> persist(change, id, startNanos, done));
        });
  }

  /** Favours the newest. The list must not be empty. */
  <T> T anyRecent(List<T> past) {
    return dice.oneIn(3) ? dice.anyOf(past) : past.get(past.size() - dice.anyScale(past.size()));
  }
}

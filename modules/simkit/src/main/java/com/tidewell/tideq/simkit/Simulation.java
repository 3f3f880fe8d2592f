package com.tidewell.tideq.simkit;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A world on one thread, in which time jumps from event to event. A seed replays it exactly. */
public final class Simulation {
  private record Event(long atMicros, long order, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int byTime = Long.compare(atMicros, other.atMicros);
      return byTime != 0 ? byTime : Long.compare(order, other.order);
    }
  }

  private static final long PATIENCE_MILLIS = 60_000;
  private static final long SOON_MICROS = 1_000;

  private final long seed;
  private final SplittableRandom random;

  /** Most events are due at once, and in one heap each would climb past thousands of timers. */
  private final PriorityQueue<Event> soon = new PriorityQueue<>();

  private final PriorityQueue<Event> later = new PriorityQueue<>();
  private final List<Runnable> checks = new ArrayList<>();
  private long nowMicros;
  private long scheduled;

  public Simulation(long seed) {
    this.seed = seed;
    this.random = new SplittableRandom(seed);
  }

  public long seed() {
    return seed;
  }

  public RandomGenerator random() {
    return random;
  }

  public long nowMicros() {
    return nowMicros;
  }

  public long nowMillis() {
    return nowMicros / 1000;
  }

  /** How many events there have been. Two runs of one seed must agree on it. */
  public long eventCount() {
    return scheduled;
  }

  public void afterMicros(long delayMicros, Runnable task) {
    var events = delayMicros < SOON_MICROS ? soon : later;
    events.add(new Event(nowMicros + delayMicros, scheduled++, task));
  }

  public void afterMillis(long delayMillis, Runnable task) {
    afterMicros(delayMillis * 1000, task);
  }

  /** Adds a check that runs after every event. */
  public void checkAlways(Runnable check) {
    checks.add(check);
  }

  public void runFor(long millis) {
    long endMicros = nowMicros + millis * 1000;
    while (step(endMicros)) {}
    nowMicros = endMicros;
  }

  public void runUntil(BooleanSupplier condition) {
    runUntil(PATIENCE_MILLIS, condition);
  }

  /** Fails if the condition does not come to hold within that much simulated time. */
  public void runUntil(long limitMillis, BooleanSupplier condition) {
    long endMicros = nowMicros + limitMillis * 1000;
    while (!condition.getAsBoolean()) {
      if (!step(endMicros)) {
        throw new AssertionError("seed %d: no progress in %d ms".formatted(seed, limitMillis));
      }
    }
  }

  /** Starts an operation that takes a callback, and runs until it has been called. */
  @CanIgnoreReturnValue
  public <T> T await(Consumer<Consumer<T>> operation) {
    var results = new ArrayList<T>();
    operation.accept(results::add);
    runUntil(() -> !results.isEmpty());
    return results.getFirst();
  }

  private boolean step(long endMicros) {
    boolean soonIsNext =
        later.isEmpty() || (!soon.isEmpty() && soon.element().compareTo(later.element()) < 0);
    var events = soonIsNext ? soon : later;
    var event = events.peek();
    if (event == null || event.atMicros > endMicros) return false;
    events.remove();
    nowMicros = event.atMicros;
    try {
      event.task.run();
      for (var check : checks) check.run();
    } catch (RuntimeException | Error e) {
      throw new AssertionError("seed %d at %d us: %s".formatted(seed, nowMicros, e), e);
    }
    return true;
  }
}

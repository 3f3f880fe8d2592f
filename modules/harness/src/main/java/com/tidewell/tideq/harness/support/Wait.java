package com.tidewell.tideq.harness.support;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Real waits. An interrupt means that the run is being abandoned, and unwinds the thread. */
public final class Wait {
  /** How long anything may take that should happen "soon". It allows for a very slow machine. */
  public static final Duration PATIENCE = Duration.ofSeconds(90);

  private static final int POLL_MILLIS = 100;

  private Wait() {}

  private interface Blocking {
    void run() throws InterruptedException;
  }

  public static void millis(long millis) {
    block(() -> Thread.sleep(Math.max(0, millis)));
  }

  public static void toEnd(Thread thread) {
    block(thread::join);
  }

  public static void toAcquire(Semaphore semaphore) {
    block(semaphore::acquire);
  }

  private static void block(Blocking call) {
    try {
      call.run();
    } catch (InterruptedException e) {

      throw new CancellationException("the run was abandoned");
    }
  }

  public static void seconds(long seconds) {
    millis(seconds * 1000);
  }

  /** Polls until the condition holds, and says whether it did in time. */
  public static boolean atMost(Duration limit, BooleanSupplier condition) {
    long deadline = System.nanoTime() + limit.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() > deadline) {
        return false;
      }
      millis(POLL_MILLIS);
    }
    return true;
  }

  public static void until(String what, BooleanSupplier condition) {
    if (!atMost(PATIENCE, condition)) {
      throw gaveUp(what);
    }
  }

  public static <T> T toGet(String what, Supplier<Optional<T>> attempt) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    for (; System.nanoTime() < deadline; millis(POLL_MILLIS)) {
      Optional<T> result = attempt.get();
      if (result.isPresent()) {
        return result.get();
      }
    }
    throw gaveUp(what);
  }

  public static IllegalStateException gaveUp(String what) {
    return new IllegalStateException("waited " + PATIENCE.toSeconds() + " s in vain for " + what);
  }
}

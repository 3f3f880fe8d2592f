package com.tidewell.tideq.server.forward;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A worker's time, and the answers that have come for it. They are read on its own thread. */
interface Mailbox {
  long nowMillis();

  /** Any thread may call it. */
  void post(Runnable task);

  /** Runs the next task, or returns when none has come in that time. */
  void runNext(long mostMillis) throws InterruptedException;

  /** For a future that never fails. */
  default <T> void expect(CompletableFuture<T> answer, Consumer<T> reader) {
    var _ = answer.thenAccept(value -> post(() -> reader.accept(value)));
  }

  default void sleep(long millis) throws InterruptedException {
    long endMillis = nowMillis() + millis;
    while (nowMillis() < endMillis) runNext(endMillis - nowMillis());
  }

  final class Real implements Mailbox {
    private static final long START_NANOS = System.nanoTime();

    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();

    @Override
    public long nowMillis() {
      return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - START_NANOS);
    }

    @Override
    public void post(Runnable task) {
      tasks.add(task);
    }

    @Override
    public void runNext(long mostMillis) throws InterruptedException {
      var task = tasks.poll(mostMillis, TimeUnit.MILLISECONDS);
      if (task != null) task.run();
    }
  }
}

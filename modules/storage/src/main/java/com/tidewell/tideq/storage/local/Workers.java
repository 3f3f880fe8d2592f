package com.tidewell.tideq.storage.local;

import com.google.common.util.concurrent.Uninterruptibles;
import com.tidewell.tideq.base.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The threads of a disk. Once a task has failed on any of them, none runs another. */
final class Workers {
  private static final long STOP_SECONDS = 10;

  private final Consumer<Throwable> onFailure;
  private final List<ScheduledThreadPoolExecutor> threads = new CopyOnWriteArrayList<>();
  private final AtomicBoolean stopped = new AtomicBoolean();

  Workers(Consumer<Throwable> onFailure) {
    this.onFailure = onFailure;
  }

  Loop start(String name) {
    var factory = Thread.ofPlatform().name(name).daemon().factory();
    var thread =
        new ScheduledThreadPoolExecutor(1, factory, new ThreadPoolExecutor.DiscardPolicy());
    thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    threads.add(thread);
    return new Worker(thread);
  }

  /** Interrupts nothing, which would close files under their users. Gives whether all ended. */
  boolean stop() {
    stopped.set(true);
    threads.forEach(ScheduledThreadPoolExecutor::shutdown);
    return threads.stream()
        .allMatch(t ->
            Uninterruptibles.awaitTerminationUninterruptibly(t, Duration.ofSeconds(STOP_SECONDS)));
  }

  private void runGuarded(Runnable task) {
    if (stopped.get()) return;
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      if (stopped.compareAndSet(false, true)) onFailure.accept(e);
    }
  }

  private final class Worker implements Loop {
    private final ScheduledThreadPoolExecutor thread;

    Worker(ScheduledThreadPoolExecutor thread) {
      this.thread = thread;
    }

    @Override
    public void execute(Runnable task) {
      thread.execute(() -> runGuarded(task));
    }

    @Override
    public void atEndOfTurn(Runnable task) {
      execute(task);
    }

    @Override
    public Timer schedule(long delayMillis, Runnable task) {
      var future = thread.schedule(() -> runGuarded(task), delayMillis, TimeUnit.MILLISECONDS);
      return () -> future.cancel(false);
    }

    @Override
    public long nowMillis() {
      return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    @Override
    public long wallMillis() {
      return System.currentTimeMillis();
    }

    @Override
    public RandomGenerator random() {
      return ThreadLocalRandom.current();
    }
  }
}

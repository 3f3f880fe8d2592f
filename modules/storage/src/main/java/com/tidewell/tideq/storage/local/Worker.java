package com.tidewell.tideq.storage.local;

import com.google.common.util.concurrent.Uninterruptibles;
import com.tidewell.tideq.base.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A thread whose tasks may block, started by the first of them. The JDK's executors allocate for
 * each task and each wait, and the log's writer has thousands of both a second.
 */
final class Worker implements Loop {
  private record Delayed(long dueNanos, long order, Runnable task) {}

  /** The kernel lets a sleep run over by as much. */
  private static final long SHORTEST_SLEEP_NANOS = 50_000;

  private final Thread thread;
  private final BooleanSupplier stopped;
  private final Consumer<Throwable> onFailure;
  private final long originNanos = System.nanoTime();
  private final Queue<Runnable> ready = new ArrayDeque<>();
  private final Queue<Delayed> delayed =
      new PriorityQueue<>(
          Comparator.comparingLong(Delayed::dueNanos).thenComparingLong(Delayed::order));
  private long scheduled;
  private long lastApartNanos;
  private boolean started;

  /** Whether the thread has found nothing to do, and has not been woken since. */
  private boolean idle;

  Worker(String name, BooleanSupplier stopped, Consumer<Throwable> onFailure) {
    this.stopped = stopped;
    this.onFailure = onFailure;
    thread = Thread.ofPlatform().name(name).daemon().unstarted(this::work);
  }

  @Override
  public void execute(Runnable task) {
    if (offer(ready, task)) wake();
  }

  @Override
  public void atEndOfTurn(Runnable task) {
    execute(task);
  }

  /** Call it on this thread. Those who add tasks meanwhile do not pay for waking it. */
  @Override
  public void executeApart(int micros, Runnable task) {
    long leftNanos = lastApartNanos + TimeUnit.MICROSECONDS.toNanos(micros) - nowNanos();
    if (leftNanos >= SHORTEST_SLEEP_NANOS) LockSupport.parkNanos(this, leftNanos);
    lastApartNanos = nowNanos();
    execute(task);
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    var timer = delay(delayMillis, task);
    if (offer(delayed, timer)) wake();
    return () -> cancel(timer);
  }

  @Override
  public long nowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public long machineWallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator random() {
    return ThreadLocalRandom.current();
  }

  void wake() {
    LockSupport.unpark(thread);
  }

  boolean awaitEnd(Duration limit) {
    // A task that is being offered may yet start the thread.
    synchronized (this) {
      if (!started) return true;
    }
    Uninterruptibles.joinUninterruptibly(thread, limit);
    return !thread.isAlive();
  }

  /** Returns whether the thread must be woken. */
  private synchronized <T> boolean offer(Queue<T> queue, T work) {
    if (stopped.getAsBoolean()) return false;
    queue.add(work);
    if (!started) thread.start();
    started = true;
    boolean wasIdle = idle;
    idle = false;
    return wasIdle;
  }

  private synchronized Delayed delay(long delayMillis, Runnable task) {
    return new Delayed(nowNanos() + TimeUnit.MILLISECONDS.toNanos(delayMillis), scheduled++, task);
  }

  private synchronized void cancel(Delayed timer) {
    delayed.remove(timer);
  }

  private void work() {
    try {
      while (!stopped.getAsBoolean()) runNextOrWait();
    } catch (RuntimeException | Error e) {
      onFailure.accept(e);
    }
  }

  private void runNextOrWait() {
    Runnable task;
    Delayed timer;
    synchronized (this) {
      timer = delayed.peek();
      boolean due = timer != null && timer.dueNanos <= nowNanos();
      task = due ? delayed.remove().task : ready.poll();
      idle = task == null;
    }
    if (task != null) task.run();
    else if (timer == null) LockSupport.park(this);
    else LockSupport.parkNanos(this, timer.dueNanos - nowNanos());
  }

  private long nowNanos() {
    return System.nanoTime() - originNanos;
  }
}

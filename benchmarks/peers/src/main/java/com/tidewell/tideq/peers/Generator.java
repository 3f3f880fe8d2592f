package com.tidewell.tideq.peers;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The threads that start one phase's sends. */
final class Generator {
  static final int THREADS = 4;

  /** Keeps the driver's memory bounded. Latency still counts from the intended time. */
  private static final int MAX_UNACKNOWLEDGED = 200_000;

  private final Options options;
  private final Messages messages;
  private final Peer peer;
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean stopped;

  Generator(Options options, Messages messages, Peer peer) {
    this.options = options;
    this.messages = messages;
    this.peer = peer;
  }

  /** Keeps a window of messages between the start of their send and their confirmed delete. */
  void startClosedLoop() {
    messages.window.drainPermits();
    messages.window.release(options.window);
    start(_ ->
        () -> {
          while (isRunning()) {
            if (messages.window.tryAcquire(options.batch, 50, TimeUnit.MILLISECONDS)) {
              send(System.nanoTime());
            }
          }
        });
  }

  void startOpenLoop(double messagesPerSecond) {
    long startNanos = System.nanoTime();
    double gapNanos = 1e9 * options.batch / messagesPerSecond;
    start(thread ->
        () -> {
          for (long send = thread; isRunning(); send += THREADS) {
            long dueNanos = startNanos + Math.round(send * gapNanos);
            while (dueNanos - System.nanoTime() > 0) {
              LockSupport.parkNanos(dueNanos - System.nanoTime());
            }
            while (!stopped && messages.unacknowledged() > MAX_UNACKNOWLEDGED) {
              Thread.sleep(1);
            }
            send(dueNanos);
          }
        });
  }

  void send(long dueNanos) throws Exception {
    int firstId = messages.begin(dueNanos);
    peer.send(firstId, messages.queueOf(firstId));
  }

  void stop() throws InterruptedException {
    stopped = true;
    for (Thread thread : threads) {
      thread.join(2000);
    }
  }

  private boolean isRunning() {
    return !stopped && !messages.limitReached();
  }

  private void start(IntFunction<Tasks.Task> tasks) {
    IntStream.range(0, THREADS)
        .forEach(thread -> threads.add(Tasks.spawn(messages, tasks.apply(thread))));
  }
}

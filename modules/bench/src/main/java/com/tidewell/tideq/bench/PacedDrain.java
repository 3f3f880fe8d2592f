package com.tidewell.tideq.bench;

import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;

/** One thread's share of a drain at a set rate: it asks for the fill's sends in their order. */
final class PacedDrain {
  private static final long TICK_NANOS = 500_000;

  private final Load load;
  private final EventLoop loop;
  private final Receiver receiver;
  private final int thread;
  private long startNanos;
  private long asked;

  PacedDrain(Load load, EventLoop loop, Receiver receiver, int thread) {
    this.load = load;
    this.loop = loop;
    this.receiver = receiver;
    this.thread = thread;
  }

  void start() {
    startNanos = System.nanoTime();
    tick();
  }

  private void tick() {
    var session = load.session();
    long due = (long) ((System.nanoTime() - startNanos) / 1e9 * load.plan().sendsPerSecond());
    for (; asked < due; asked++) {
      long send = asked * session.options.threads + thread;
      if (send >= load.plan().maxSends()) return;
      receiver.expect(session.traffic.queueOf(send), session.options.batch);
    }
    var _ = loop.schedule(this::tick, TICK_NANOS, TimeUnit.NANOSECONDS);
  }
}

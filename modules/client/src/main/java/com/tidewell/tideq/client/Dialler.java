package com.tidewell.tideq.client;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Begins dials on one thread no faster than it finishes them. If it began all at once, each would
 * have timed out behind the others' key exchanges by the time that the node's answer was read.
 */
final class Dialler implements Executor {
  private static final int DIALS_BETWEEN_READS = 4;

  private final EventLoop loop;
  private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();

  Dialler(EventLoop loop) {
    this.loop = loop;
  }

  @Override
  public void execute(Runnable dial) {
    loop.execute(() -> {
      if (waiting.isEmpty()) beginAfterReading();
      waiting.add(dial);
    });
  }

  private void beginAfterReading() {
    var _ = loop.schedule(this::begin, 0, TimeUnit.NANOSECONDS);
  }

  private void begin() {
    for (int i = 0; i < DIALS_BETWEEN_READS && !waiting.isEmpty(); i++) waiting.remove().run();
    if (!waiting.isEmpty()) beginAfterReading();
  }
}

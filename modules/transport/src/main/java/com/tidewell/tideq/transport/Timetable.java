package com.tidewell.tideq.transport;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Decides when the batches of one loop's links leave. A frame costs both machines a packet however
 * little it holds, so each frame that leaves puts the next departure off a little. A quiet loop
 * sends at the end of every turn, and a busy one less often the more links it has to serve.
 *
 * <p>All links leave together, which takes one timer, and lets the kernel handle them in one burst.
 */
final class Timetable {
  /** A link with a batch to send. */
  @FunctionalInterface
  interface Passenger {
    /** Returns the link's round trip, or 0 if it had nothing left to send. */
    long depart();
  }

  /** A near peer's frames are cheap, and a wait would be long beside its round trip. */
  private static final int ROUND_TRIPS_PER_GAP = 4;

  /** The kernel's timers are no more exact than this. */
  private static final long SHORTEST_WAIT_NANOS = 50_000;

  private static final long LONGEST_GAP_NANOS = 4_000_000;

  private final NettyLoop loop;
  private final long nanosPerFrame;
  private final Runnable departWhenDue = this::departWhenDue;
  private final List<Passenger> waiting = new ArrayList<>();
  private long dueNanos = System.nanoTime();

  /** {@code nanosPerFrame} is the most that one frame puts the next departure off. */
  Timetable(NettyLoop loop, long nanosPerFrame) {
    this.loop = loop;
    this.nanosPerFrame = nanosPerFrame;
  }

  /** Call it once for each departure. */
  void book(Passenger passenger) {
    if (waiting.isEmpty()) loop.atEndOfTurn(departWhenDue);
    waiting.add(passenger);
  }

  private void departWhenDue() {
    long nowNanos = System.nanoTime();
    if (dueNanos - nowNanos >= SHORTEST_WAIT_NANOS) {
      Runnable again = () -> loop.atEndOfTurn(departWhenDue);
      var _ = loop.events().schedule(again, dueNanos - nowNanos, TimeUnit.NANOSECONDS);
      return;
    }
    long gapNanos = 0;
    for (int i = 0; i < waiting.size(); i++) {
      gapNanos += Math.min(waiting.get(i).depart() / ROUND_TRIPS_PER_GAP, nanosPerFrame);
    }
    waiting.clear();
    dueNanos = nowNanos + Math.min(gapNanos, LONGEST_GAP_NANOS);
  }
}

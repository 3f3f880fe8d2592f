package com.tidewell.tideq.transport;

import com.tidewell.tideq.base.Knobs;

/**
 * The one rule for trading latency against CPU. A turn costs a wake-up, a packet for each peer and
 * a sync of the log, however little it carries. So a thread that has steady work begins a turn at
 * most so often, and sleeps in between, where neither packets nor other threads wake it. A thread
 * with time to spare never lingers.
 */
final class Linger {
  private static final long LONGEST_TURN_NANOS = 300_000;

  /** The loads between which the shortest turn grows from nothing to the longest. */
  private static final double CALM = 0.2;

  private static final double STEADY = 0.4;

  /** The kernel lets a sleep run over by this much. */
  private static final long TIMER_SLACK_NANOS = 50_000;

  /** A shorter sleep costs more than the turns that it saves. */
  private static final long SHORTEST_REST_NANOS = 100_000;

  private static final int FRAMES_OF_CALLS_PER_TURN = 2;
  private static final long LONGEST_HOLD_NANOS = 4_000_000;

  private volatile long turnNanos;

  /** Takes the thread's recent share of a core. Safe for any thread. */
  void follow(double load) {
    turnNanos = Knobs.turn >= 0 ? Knobs.turn * 1000L : (long) (LONGEST_TURN_NANOS * Math.clamp((load - CALM) / (STEADY - CALM), 0, 1));
  }

  int turnMicros() {
    return (int) (turnNanos / 1_000);
  }

  /** How long to sleep after a turn that took that long. */
  long restNanos(long tookNanos) {
    long leftNanos = turnNanos - tookNanos;
    return leftNanos < SHORTEST_REST_NANOS ? 0 : leftNanos - TIMER_SLACK_NANOS;
  }

  /**
   * How long a frame that has only calls and replies waits for more, while that many do. Calls go
   * to all nodes, so in a large cluster a turn has about one for each. This keeps the packets of a
   * turn as few as in a small cluster, where nothing is held.
   */
  long holdNanos(int waitingLinks) {
    // Held frames keep a thread from waiting for input, so it must be one that sleeps.
    if (waitingLinks <= FRAMES_OF_CALLS_PER_TURN || turnNanos < 2 * SHORTEST_REST_NANOS) return 0;
    return Math.min(turnNanos * waitingLinks / FRAMES_OF_CALLS_PER_TURN, LONGEST_HOLD_NANOS);
  }
}

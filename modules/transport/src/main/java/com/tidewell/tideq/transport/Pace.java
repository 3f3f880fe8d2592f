package com.tidewell.tideq.transport;

import java.util.function.LongSupplier;

/**
 * Stretches a busy loop's turns, so that each carries more. Every turn costs a few system calls and
 * wakes the peers' loops and the log writer, however little it has to say. A loop with time to
 * spare is never held up.
 */
final class Pace {
  static final long LONGEST_TURN_NANOS = 600_000;
  static final long WINDOW_NANOS = 100_000_000;

  /** The shares of a core between which the shortest turn grows from nothing to the longest. */
  private static final double CALM = 0.45;

  private static final double BUSY = 0.65;

  /** The kernel's timers are no more exact than this. */
  private static final long SHORTEST_PAUSE_NANOS = 50_000;

  private final LongSupplier cpuNanos;
  private long windowStartNanos;
  private long windowStartCpuNanos;
  private long turnNanos;
  private volatile double load;

  /** {@code cpuNanos} gives the CPU time of the loop's thread, which has yet to start. */
  Pace(LongSupplier cpuNanos, long nowNanos) {
    this.cpuNanos = cpuNanos;
    windowStartNanos = nowNanos;
  }

  /** How long to pause after a turn, which includes its wait for input. */
  long pauseNanos(long startNanos, long endNanos) {
    if (endNanos - windowStartNanos >= WINDOW_NANOS) adjust(endNanos);
    long leftNanos = turnNanos - (endNanos - startNanos);
    return leftNanos < SHORTEST_PAUSE_NANOS ? 0 : leftNanos;
  }

  /** The share of a core that the loop has used over the last second or so. Safe for any thread. */
  double load() {
    return load;
  }

  private void adjust(long nowNanos) {
    long usedNanos = cpuNanos.getAsLong();
    double share = (double) (usedNanos - windowStartCpuNanos) / (nowNanos - windowStartNanos);
    long fitting = (long) (LONGEST_TURN_NANOS * Math.clamp((share - CALM) / (BUSY - CALM), 0, 1));
    // Longer turns lower the share, so a full step would swing to and fro.
    turnNanos = (turnNanos + fitting) / 2;
    load = (3 * load + share) / 4;
    windowStartNanos = nowNanos;
    windowStartCpuNanos = usedNanos;
  }
}

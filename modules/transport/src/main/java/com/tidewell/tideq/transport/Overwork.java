package com.tidewell.tideq.transport;

import java.util.function.DoubleSupplier;

/**
 * Judges whether a loop has more to do than the node's others. A shard cannot be split between
 * loops, but the others can take its loop's clients and, when that is at its limit, do its sending.
 *
 * <p>Messages overtake each other at a change of link, so the two thresholds lie far apart.
 */
final class Overwork {
  private static final double BEGINS_ABOVE = 0.8;
  private static final double ENDS_BELOW = 0.5;

  /** Most calls pass several loops, so the busiest one sets the latency of them all. */
  private static final double UNEVEN_ABOVE = 0.65;

  private static final double UNEVEN_BY = 0.08;

  private final DoubleSupplier othersLoad;
  private double judgedLoad;
  private volatile boolean present;
  private volatile boolean aboveShare;

  /** Loads are shares of a core. {@code othersLoad} is the mean of the node's other loops. */
  Overwork(DoubleSupplier othersLoad) {
    this.othersLoad = othersLoad;
  }

  /** Cheap enough for every turn: it looks at the others only when this load has changed. */
  void judge(double load) {
    if (load == judgedLoad) return;
    judgedLoad = load;
    double others = load > ENDS_BELOW ? othersLoad.getAsDouble() : Double.POSITIVE_INFINITY;
    present = present ? load > others : load > BEGINS_ABOVE && load > 2 * others;
    aboveShare = present || (load > UNEVEN_ABOVE && load > others + UNEVEN_BY);
  }

  /** Safe for any thread. */
  boolean isAboveShare() {
    return aboveShare;
  }

  /** Safe for any thread. */
  boolean isPresent() {
    return present;
  }
}

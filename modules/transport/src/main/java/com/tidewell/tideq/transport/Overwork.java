package com.tidewell.tideq.transport;

import java.util.function.DoubleSupplier;

/**
 * Judges whether a loop is at its limit while the node's others have time. A shard cannot be split
 * between loops, but the others can then do its loop's sending and take its clients.
 *
 * <p>Messages overtake each other at a change of link, so the two thresholds lie far apart.
 */
final class Overwork {
  private static final double BEGINS_ABOVE = 0.8;
  private static final double ENDS_BELOW = 0.5;

  private final DoubleSupplier othersLoad;
  private double judgedLoad;
  private volatile boolean present;

  /** Loads are shares of a core. {@code othersLoad} is the mean of the node's other loops. */
  Overwork(DoubleSupplier othersLoad) {
    this.othersLoad = othersLoad;
  }

  /** Cheap enough for every turn: it looks at the others only when this load has changed. */
  void judge(double load) {
    if (load == judgedLoad) return;
    judgedLoad = load;
    present =
        present
            ? load > ENDS_BELOW && load > othersLoad.getAsDouble()
            : load > BEGINS_ABOVE && load > 2 * othersLoad.getAsDouble();
  }

  /** Safe for any thread. */
  boolean isPresent() {
    return present;
  }
}

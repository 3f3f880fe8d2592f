package com.tidewell.tideq.transport;

import java.util.function.DoubleSupplier;

/**
 * Decides when a loop leaves its sending to the others. A shard cannot be split between loops, but
 * a third of a busy shard's work is copying bodies into sockets, which any loop can do.
 *
 * <p>Messages overtake each other at a change of link, so the two thresholds lie far apart.
 */
final class Relief {
  private static final double OVERWORKED = 0.8;
  private static final double RESTED = 0.5;

  private final DoubleSupplier othersLoad;
  private double judgedLoad;
  private boolean needed;

  /** Loads are shares of a core. {@code othersLoad} is the mean of the node's other loops. */
  Relief(DoubleSupplier othersLoad) {
    this.othersLoad = othersLoad;
  }

  /** Cheap enough for every message: it looks at the others only when this load has changed. */
  boolean isNeededAt(double load) {
    if (load != judgedLoad) {
      judgedLoad = load;
      double others = othersLoad.getAsDouble();
      needed = needed ? load > RESTED && load > others : load > OVERWORKED && load > 2 * others;
    }
    return needed;
  }
}

package com.tidewell.tideq.cluster.control;

/** How hard a shard's sends press on the thread that leads it, the least first. */
enum Pressure {
  NONE(0),
  /** The thread works for a good part of the time. */
  BUSY(1),
  /** It could not do its work on a machine that gave it half the time. */
  NO_RESERVE(2),
  /** It has no time to spare. */
  SATURATED(3),
  /** Sends wait for it too, so more are offered than it serves. */
  BEHIND(4);

  static final double SATURATED_LOAD = 0.8;
  private static final double NO_RESERVE_LOAD = 0.5;
  private static final double BUSY_LOAD = 0.3;

  private final long vital;

  Pressure(long vital) {
    this.vital = vital;
  }

  static Pressure of(double threadLoad, boolean areSendsHeldBack) {
    if (threadLoad >= SATURATED_LOAD) return areSendsHeldBack ? BEHIND : SATURATED;
    if (threadLoad >= NO_RESERVE_LOAD) return NO_RESERVE;
    return threadLoad >= BUSY_LOAD ? BUSY : NONE;
  }

  static Pressure fromVital(long vital) {
    return values()[Math.clamp(vital, 0, values().length - 1)];
  }

  long vital() {
    return vital;
  }

  boolean isAtLeast(Pressure other) {
    return compareTo(other) >= 0;
  }
}

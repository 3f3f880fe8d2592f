package com.tidewell.tideq.gateway.tenancy;

/**
 * The delay of a call that is not due to queueing. It is the usual delay, which moves slowly, or a
 * higher one that a limit failed to shorten. A raised floor sinks, which leads to another probe.
 */
final class Floor {
  /** A delay this far beyond twice the floor shows saturation. */
  static final int SATURATED_MILLIS = 25;

  /** A delay up to this far beyond twice the floor is ordinary. */
  private static final int ORDINARY_MILLIS = 2;

  /** How much of the way to a lower delay, and to a higher one, the floor goes in a round. */
  private static final double FAST = 0.25;

  private static final double SLOWLY = 0.01;
  private static final int BACK_OFF = 6;
  private static final double LEAST_SINKING = 0.0001;

  /** A guess, for a node that starts under a flood. */
  private static final double FIRST_MILLIS = 2;

  private double millis = FIRST_MILLIS;
  private double usualMillis = FIRST_MILLIS;
  private long learningRounds;

  /** Each probe that finds no queue puts the next one further off. */
  private double sinking = FAST;

  double millis() {
    return millis;
  }

  boolean isOrdinary(double delayMillis) {
    return delayMillis <= 2 * millis + ORDINARY_MILLIS;
  }

  boolean isSlow(double delayMillis) {
    return isSlow(delayMillis, millis);
  }

  /** Takes the median and the upper quartile of a round. */
  void follow(double delayMillis, double upperMillis, boolean mayBeUsual) {
    if (upperMillis < millis) millis += FAST * (upperMillis - millis);
    if (delayMillis < usualMillis) {
      usualMillis += FAST * (delayMillis - usualMillis);
    } else if (mayBeUsual && !isSlow(delayMillis, usualMillis)) {
      // At most a doubling is believed, or the first moments of a flood would pass for usual.
      usualMillis +=
          Math.max(SLOWLY, 1.0 / (++learningRounds + 10))
              * Math.min(delayMillis - usualMillis, usualMillis);
    }

    if (!isSlow(upperMillis, usualMillis)) sinking = FAST;
    millis = Math.max(usualMillis, millis + sinking * (usualMillis - millis));
  }

  void raise(double toMillis) {
    millis = toMillis;
    sinking = Math.max(LEAST_SINKING, sinking / BACK_OFF);
  }

  /** The delay has turned out to be a queue after all. */
  void doubt() {
    sinking = FAST;
  }

  private static boolean isSlow(double delayMillis, double baseMillis) {
    return delayMillis > 2 * baseMillis + SATURATED_MILLIS;
  }
}

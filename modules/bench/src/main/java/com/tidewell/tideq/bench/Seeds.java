package com.tidewell.tideq.bench;

import java.util.SplittableRandom;

/** Random-looking numbers that can be computed again, so that nothing is stored per message. */
final class Seeds {
  private Seeds() {}

  /** A non-negative hash of both values. */
  static long mix(long seed, long value) {
    return new SplittableRandom(new SplittableRandom(seed).nextLong() + value).nextLong() >>> 1;
  }
}

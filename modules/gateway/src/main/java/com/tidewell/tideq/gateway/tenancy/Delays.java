package com.tidewell.tideq.gateway.tenancy;

import java.util.Arrays;

/** The delays seen in one round, to the millisecond. Any over a second counts as a second. */
final class Delays {
  private final int[] countByMillis = new int[1024];
  private int count;

  void add(long millis) {
    countByMillis[Math.clamp(millis, 0, countByMillis.length - 1)]++;
    count++;
  }

  int count() {
    return count;
  }

  /** There must be at least one. */
  double quantileMillis(double fraction) {
    double left = count * fraction;
    int millis = 0;
    while (countByMillis[millis] < left) left -= countByMillis[millis++];
    return millis + left / countByMillis[millis];
  }

  void clear() {
    if (count > 0) Arrays.fill(countByMillis, 0);
    count = 0;
  }
}

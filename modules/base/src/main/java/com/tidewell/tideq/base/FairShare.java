package com.tidewell.tideq.base;

/**
 * Shares a limited store among holders who cannot be made to give anything back, by a dynamic
 * threshold: the less is free, the less one holder may have. So the largest are refused first, and
 * always while there is room for smaller ones.
 *
 * <p>The threshold falls with the square of what is free. A lone holder gets 78%, and ten greedy
 * ones in turn leave 0.8% free. Under a linear threshold each would take most of what the last
 * left.
 */
public final class FairShare {
  private static final double STEEPNESS = 16;

  private FairShare() {}

  /** Whether one may hold that much, of all that is used. Both include what it asks for. */
  public static boolean admits(long held, long used, long limit) {
    double free = limit - used;
    return free > 0 && (double) held * limit <= STEEPNESS * free * free;
  }
}

package com.tidewell.tideq.api;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * The stream tag of a message as it is sent. The engine uses the bits between these for messages
 * that it moves.
 *
 * <pre>
 * bits 63-24  group hash, or 0
 * bits 10-0   delay in seconds
 * </pre>
 */
public final class SentTag {
  public static final int MAX_DELAY_SECONDS = 900;

  /** Two groups with the same hash would share one order, which keeps the order of each. */
  public static final long GROUP_MASK = ~0xFFFFFFL;

  public static final long DELAY_MASK = 0x7FF;

  private SentTag() {}

  /** The group is a keyed hash of the group ID, or 0. */
  public static long of(long group, int delaySeconds) {
    return (HashCommon.murmurHash3(group) & GROUP_MASK)
        | Math.clamp(delaySeconds, 0, MAX_DELAY_SECONDS);
  }

  public static int delaySeconds(long tag) {
    return (int) (tag & DELAY_MASK);
  }

  static boolean isValid(long tag) {
    return (tag & ~GROUP_MASK) <= MAX_DELAY_SECONDS;
  }
}

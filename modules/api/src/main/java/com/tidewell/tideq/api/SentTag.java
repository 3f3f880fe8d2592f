package com.tidewell.tideq.api;

import com.tidewell.tideq.base.SleepTag;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * The stream tag of a message as it is sent. The engine uses the bits between these for messages
 * that it moves.
 *
 * <pre>
 * bits 63-24  group hash, or 0
 * bits 23-0   a delay of up to 15 minutes, in seconds; or a {@link SleepTag}, for a longer one
 * </pre>
 */
public final class SentTag {
  public static final int MAX_DELAY_SECONDS = 900;
  public static final int MAX_LONG_DELAY_SECONDS = 14 * 24 * 3600;

  /** Two groups with the same hash would share one order, which keeps the order of each. */
  public static final long GROUP_MASK = ~0xFFFFFFL;

  public static final long DELAY_MASK = 0x7FF;

  private SentTag() {}

  /** The group is a keyed hash of the group ID, or 0. */
  public static long of(long group, int delaySeconds) {
    return (HashCommon.murmurHash3(group) & GROUP_MASK)
        | (delaySeconds > MAX_DELAY_SECONDS
            ? SleepTag.asleepFor(Math.min(delaySeconds, MAX_LONG_DELAY_SECONDS))
            : Math.max(0, delaySeconds));
  }

  /** 0 for a long delay. */
  public static int delaySeconds(long tag) {
    long low = tag & ~GROUP_MASK;
    return low <= DELAY_MASK ? (int) low : 0;
  }

  static boolean isValid(long tag) {
    return (tag & ~GROUP_MASK) <= MAX_DELAY_SECONDS
        || (SleepTag.isAsleep(tag) && SleepTag.seconds(tag) <= MAX_LONG_DELAY_SECONDS);
  }
}

package com.tidewell.tideq.base;

/**
 * The part of a message's tag that puts it to sleep in a stream, until a command wakes it.
 *
 * <pre>
 * bit  23           it is asleep
 * bit  22           it is, or was
 * bit  11           0. With 1, all these bits mean something else.
 * bits 21-12, 10-0  the seconds that it is to sleep; once awake, those of log time that it did
 * </pre>
 */
public final class SleepTag {
  private static final long ASLEEP = 0xC00000;
  private static final long WOKEN = 0x400000;
  private static final long KIND_MASK = 0xC00800;
  private static final long SECONDS_MASK = 0x3FF7FF;
  private static final long MOST_SECONDS = (1L << Long.bitCount(SECONDS_MASK)) - 1;

  private SleepTag() {}

  public static long asleepFor(int seconds) {
    return ASLEEP | bitsOf(seconds);
  }

  public static long wokenAfter(long tag, long seconds) {
    return (tag & ~(KIND_MASK | SECONDS_MASK)) | WOKEN | bitsOf(seconds);
  }

  public static boolean isAsleep(long tag) {
    return (tag & KIND_MASK) == ASLEEP;
  }

  /** 0 for a message that has never slept. */
  public static int seconds(long tag) {
    return isAsleep(tag) || (tag & KIND_MASK) == WOKEN ? (int) Long.compress(tag, SECONDS_MASK) : 0;
  }

  private static long bitsOf(long seconds) {
    return Long.expand(Math.min(seconds, MOST_SECONDS), SECONDS_MASK);
  }
}

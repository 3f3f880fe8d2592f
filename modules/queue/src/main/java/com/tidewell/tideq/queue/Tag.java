package com.tidewell.tideq.queue;

/**
 * What the engine keeps in a message's stream tag, where it can be read without the body.
 *
 * <pre>
 * bits 63-12  FIFO group hash, or 0
 * bit  11     the body begins with an {@link Envelope}: the message was moved here
 * bits 10-0   delay in seconds; for a moved message, which has none, its earlier receives
 * </pre>
 */
final class Tag {
  static final int MAX_DELAY_SECONDS = 900;

  private static final long NUMBER_MASK = 0x7FF;
  private static final long MOVED_BIT = 0x800;
  private static final long GROUP_MASK = ~0xFFFL;

  private Tag() {}

  static long ofSent(long group, int delaySeconds) {
    return group(group) | Math.clamp(delaySeconds, 0, MAX_DELAY_SECONDS);
  }

  static long ofMoved(long tag, int earlierReceives) {
    return group(tag) | MOVED_BIT | Math.min(earlierReceives, NUMBER_MASK);
  }

  static long group(long tag) {
    return tag & GROUP_MASK;
  }

  static boolean isMoved(long tag) {
    return (tag & MOVED_BIT) != 0;
  }

  static int delaySeconds(long tag) {
    return isMoved(tag) ? 0 : (int) (tag & NUMBER_MASK);
  }

  static int earlierReceives(long tag) {
    return isMoved(tag) ? (int) (tag & NUMBER_MASK) : 0;
  }
}

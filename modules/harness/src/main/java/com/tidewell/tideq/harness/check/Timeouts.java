package com.tidewell.tideq.harness.check;

import java.time.Duration;

/** Relates the service's timers to the history's clock. */
final class Timeouts {
  /** How long a dedup ID is honoured, and the delete that won is remembered. */
  static final int MEMORY_MILLIS = 300_000;

  static final long MEMORY_NANOS = Duration.ofMillis(MEMORY_MILLIS).toNanos();

  /** How long a node may go on with a call whose client has stopped waiting: a pause and a hold. */
  static final long HOLDING_NANOS = Duration.ofSeconds(20).toNanos();

  /** Timers count whole milliseconds, from a reading that can be a moment old. */
  private static final long SLACK_NANOS = Duration.ofMillis(20).toNanos();

  /** Two machines' monotonic clocks may differ in rate, by up to 1%. */
  private static final long SHORTEST_MILLISECOND_NANOS = 990_000;

  private static final long LONGEST_MILLISECOND_NANOS = 1_010_000;

  private Timeouts() {}

  /** The latest end of a time that runs on in an outage, and began by then. */
  static long latestEnd(long startNanos, int millis) {
    return startNanos + millis * LONGEST_MILLISECOND_NANOS + SLACK_NANOS;
  }

  /** The earliest end of a timer set by a call that began then. An outage can only put it off. */
  static long earliestEnd(long startNanos, int millis) {
    return startNanos + millis * SHORTEST_MILLISECOND_NANOS - SLACK_NANOS;
  }
}

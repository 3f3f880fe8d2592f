package com.tidewell.tideq.queue.cleanup;

/**
 * Where a queue's records ended in each of the last minutes. Those past such an end were made since
 * then, so they are too young to be retired.
 */
final class RecentTails {
  private static final long MINUTE_MILLIS = 60_000;
  private static final int MINUTES = (int) (SweepState.KEEP_FINISHED_MILLIS / MINUTE_MILLIS);

  /** By minute, in a ring. */
  private final long[] tails = new long[MINUTES];

  private long lastMinute = Long.MIN_VALUE / 2;

  /** Notes the present end, and gives the key past which every record is young. */
  long youngAfter(long tail, long nowMillis) {
    long minute = Math.floorDiv(nowMillis, MINUTE_MILLIS);
    // For a minute without a search, a later end is as true.
    for (long each = Math.max(lastMinute, minute - MINUTES) + 1; each <= minute; each++)
      tails[Math.floorMod(each, MINUTES)] = tail;
    lastMinute = Math.max(lastMinute, minute);
    return tails[Math.floorMod(lastMinute + 1, MINUTES)];
  }
}

package com.tidewell.tideq.queue.lease;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

/**
 * Carries over to a receive's next attempt when it first found nothing. Otherwise each attempt
 * would wait for a newer round of the search behind FIFO delays, and long rounds would outlast all.
 */
final class SieveWaits {
  static final long NONE = Long.MAX_VALUE;

  private static final int MOST = 1_024;

  /** Well past the router's pause between attempts. */
  private static final long KEEP_MILLIS = 2_000;

  private record Wait(long subject, long sinceMillis, long keptUntilMillis) {}

  private final Long2ObjectLinkedOpenHashMap<Wait> byAttempt =
      new Long2ObjectLinkedOpenHashMap<>(2);

  void keep(long subject, long attempt, long sinceMillis, long nowMillis) {
    if (byAttempt.size() == MOST) byAttempt.removeFirst();
    byAttempt.put(attempt, new Wait(subject, sinceMillis, nowMillis + KEEP_MILLIS));
  }

  /** Gives what was kept just once, and otherwise {@link #NONE}. */
  long take(long subject, long attempt, long nowMillis) {
    var wait = byAttempt.isEmpty() ? null : byAttempt.remove(attempt);
    return wait != null && wait.subject == subject && nowMillis <= wait.keptUntilMillis
        ? wait.sinceMillis
        : NONE;
  }
}

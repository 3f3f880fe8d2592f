package com.tidewell.tideq.stream.retry;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * The bytes that each owner has added to a node's dedup windows within the last such window. The
 * keys themselves do not say whose they are, so those from before a restart or a snapshot are
 * nobody's. Any loop may use it.
 */
final class DedupHolders {
  private static final int PERIODS = 8;

  private record Period(long number, Map<Long, Long> bytesByOwner) {}

  private final AtomicReferenceArray<Period> periods = new AtomicReferenceArray<>(PERIODS);

  private final long periodMillis;

  DedupHolders(DedupWindow window) {
    periodMillis = window.millis / (PERIODS - 1);
  }

  void add(long owner, long bytes, long nowMillis) {
    long number = Math.floorDiv(nowMillis, periodMillis);
    periods
        .updateAndGet(
            Math.floorMod(number, PERIODS),
            old ->
                old != null && old.number >= number
                    ? old
                    : new Period(number, new ConcurrentHashMap<>()))
        .bytesByOwner
        .merge(owner, bytes, Long::sum);
  }

  long bytesOf(long owner, long nowMillis) {
    long number = Math.floorDiv(nowMillis, periodMillis);
    long bytes = 0;
    for (int i = 0; i < PERIODS; i++) {
      var period = periods.get(i);
      if (period != null && period.number > number - PERIODS)
        bytes += period.bytesByOwner.getOrDefault(owner, 0L);
    }
    return bytes;
  }
}

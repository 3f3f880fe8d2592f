package com.tidewell.tideq.storage;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * How much of each segment one group retains. Records come and go in runs, so the count of the
 * segment that changed last is kept out of the maps.
 */
final class LiveBytes {
  private static final long NO_SEGMENT = -1;

  private final Long2LongMap bySegment;
  private Long2LongMap changes = new Long2LongOpenHashMap();
  private long latestSegment = NO_SEGMENT;
  private long latestBytes;
  private long total;

  LiveBytes(Long2LongMap saved) {
    bySegment = saved;
    total = saved.values().longStream().sum();
  }

  /** Returns the segment's new count. */
  long add(long segment, long bytes) {
    if (segment != latestSegment) {
      storeLatest();
      latestSegment = segment;
      latestBytes = bySegment.get(segment);
    }
    total += bytes;
    latestBytes += bytes;
    return latestBytes;
  }

  long in(long segment) {
    return segment == latestSegment ? latestBytes : bySegment.get(segment);
  }

  long total() {
    return total;
  }

  void clear() {
    storeLatest();
    bySegment.keySet().forEach((long segment) -> changes.put(segment, 0));
    bySegment.clear();
    total = 0;
  }

  /** The counts that have changed since the last call. */
  Long2LongMap takeChanges() {
    storeLatest();
    var taken = changes;
    changes = new Long2LongOpenHashMap();
    return taken;
  }

  private void storeLatest() {
    if (latestSegment == NO_SEGMENT) return;
    if (latestBytes == 0) bySegment.remove(latestSegment);
    else bySegment.put(latestSegment, latestBytes);
    changes.put(latestSegment, latestBytes);
    latestSegment = NO_SEGMENT;
  }
}

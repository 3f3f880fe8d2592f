package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import java.util.TreeMap;

/**
 * Tells how old a revision is at least, with no wall clock: as old as this node has known of it.
 * The times are the monotonic clock's. Safe for any thread.
 */
public final class RevisionAges {
  private static final long SAVED_STEP_MILLIS = 30_000;

  /**
   * By when each revision, and so every lower one, had been seen. At most one for each second of
   * the day, which so dates a revision to the second, and only one from before the window.
   */
  private final TreeMap<Long, Long> seenByMillis = new TreeMap<>();

  private final long windowMillis;
  private long lastWallSeconds = Long.MIN_VALUE;

  RevisionAges(long windowSeconds) {
    windowMillis = 1000 * windowSeconds;
  }

  /** The time of day only says which sightings are merged. */
  synchronized void see(long revision, long nowMillis, long wallMillis) {
    var last = seenByMillis.lastEntry();
    if (last != null && revision <= last.getKey()) return;
    if (wallMillis / 1000 == lastWallSeconds) seenByMillis.pollLastEntry();
    lastWallSeconds = wallMillis / 1000;
    seenByMillis.put(revision, nowMillis);
    while (!mayBeYoung(seenByMillis.firstKey() + 1, nowMillis)) seenByMillis.pollFirstEntry();
  }

  /** Past the window it tells only that the write is past it. */
  public synchronized long leastAgeMillis(long revision, long nowMillis) {
    var sighting = seenByMillis.ceilingEntry(revision);
    return sighting == null ? 0 : Math.max(0, nowMillis - sighting.getValue());
  }

  /** Whether that write may be of the last window. */
  public boolean mayBeYoung(long revision, long nowMillis) {
    return leastAgeMillis(revision, nowMillis) <= windowMillis;
  }

  /** Revisions with their ages, the oldest first. It stays the same once all are old. */
  synchronized Bytes save(long nowMillis) {
    var newestByAge = new TreeMap<Long, Long>();
    for (long revision : seenByMillis.keySet()) {
      long steps = leastAgeMillis(revision, nowMillis) / SAVED_STEP_MILLIS;
      newestByAge.put(Math.min(steps * SAVED_STEP_MILLIS, windowMillis + 1), revision);
    }
    var out = new Encoder(512);
    newestByAge.reversed().forEach((ageMillis, revision) -> out.number(revision).number(ageMillis));
    return out.toBytes();
  }

  /** Call it before any revision is seen. The time since the save does not count. */
  synchronized void restore(Bytes saved, long nowMillis) {
    for (var in = new Decoder(saved); in.remaining() > 0; )
      seenByMillis.put(in.number(), nowMillis - in.number());
  }
}

package com.tidewell.tideq.cluster.catalog;

import java.util.ArrayDeque;

/**
 * Tells which revisions are surely older than a window of time, with no wall clock: those that this
 * process has known of for that long. Safe for any thread.
 */
public final class RevisionAges {
  private static final long STEP_MILLIS = 1_000;

  private record Sighting(long revision, long byMillis) {}

  /** The oldest first, and at most one a step. */
  private final ArrayDeque<Sighting> young = new ArrayDeque<>();

  private final long windowMillis;
  private long oldThrough;

  RevisionAges(long windowSeconds) {
    windowMillis = 1000 * windowSeconds;
  }

  synchronized void see(long revision, long nowMillis) {
    age(nowMillis);
    var last = young.peekLast();
    if (last != null && revision <= last.revision) return;
    boolean isSameStep = last != null && nowMillis <= last.byMillis;
    if (isSameStep) young.removeLast();
    young.add(new Sighting(revision, isSameStep ? last.byMillis : nowMillis + STEP_MILLIS));
  }

  /** Whether that write may be of the last window. The time is the monotonic clock's. */
  public synchronized boolean mayBeYoung(long revision, long nowMillis) {
    age(nowMillis);
    return revision > oldThrough;
  }

  private void age(long nowMillis) {
    while (!young.isEmpty() && nowMillis - young.getFirst().byMillis > windowMillis)
      oldThrough = Math.max(oldThrough, young.removeFirst().revision);
  }
}

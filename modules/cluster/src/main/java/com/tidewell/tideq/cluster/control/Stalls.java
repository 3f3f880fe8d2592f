package com.tidewell.tideq.cluster.control;

import java.util.HashMap;
import java.util.Map;

/**
 * Notes, from one survey after another, when shards could take no sends. What their clients held
 * meanwhile then comes all at once, and says nothing of the traffic to come. A queue that needs
 * under half of its shard has caught up after as long again as the stall lasted.
 */
final class Stalls {
  /** A hand-over is over sooner. */
  private static final long LEAST_MILLIS = 1_000;

  /** Without a survey for so long, all shards may have stood still. */
  private static final long LEAST_GAP_MILLIS = 8_000;

  /** What is supposed of the time before the first survey, and at most of any later gap. */
  private static final long UNSEEN_MILLIS = 10_000;

  private final Map<Integer, Long> sinceMillis = new HashMap<>();
  private final Map<Integer, Long> caughtUpMillis = new HashMap<>();
  private long allCaughtUpMillis;
  private long surveyedMillis = Long.MIN_VALUE / 2;

  void review(Survey survey, int shards, long now) {
    if (now - surveyedMillis >= LEAST_GAP_MILLIS) {
      allCaughtUpMillis = now + UNSEEN_MILLIS;
      sinceMillis.clear();
    }
    surveyedMillis = now;
    caughtUpMillis.values().removeIf(millis -> millis <= now);
    for (int shard = 0; shard < shards; shard++) {
      if (survey.takesSends(shard)) {
        sinceMillis.remove(shard);
        continue;
      }
      long millis = now - sinceMillis.computeIfAbsent(shard, _ -> now);
      // It began before the first survey that saw it, and ends after the last.
      if (millis >= LEAST_MILLIS)
        caughtUpMillis.merge(shard, now + millis + LEAST_GAP_MILLIS, Math::max);
    }
  }

  /** As of the last survey. */
  boolean isUnderWay(int shard) {
    return surveyedMillis - sinceMillis.getOrDefault(shard, surveyedMillis) >= LEAST_MILLIS;
  }

  boolean mayBeCatchingUp(int shard) {
    return surveyedMillis < allCaughtUpMillis || caughtUpMillis.containsKey(shard);
  }
}

package com.tidewell.tideq.cluster.control;

import com.tidewell.tideq.base.Backoff;
import com.tidewell.tideq.cluster.placement.Capacities;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;

/**
 * Finds each node's {@link Capacities capacity}, from one survey after another. It cuts that of a
 * node which its leads strain while its partners have time to spare. Such a node looks well with
 * fewer, so only a try can tell whether it could take more again.
 */
final class CapacityWatch {
  /** A cut must move a lead off a node that has only a few. */
  private static final int KEPT_PERCENT = 60;

  private static final int LEAST_PERCENT = 20;

  /** Long enough for leads to move, and for the node's delays to show it. */
  private static final long SETTLING_MILLIS = 10_000;

  /** A second ejection within this time shows that all its leads are too many for a node. */
  private static final long RELAPSE_MILLIS = 300_000;

  /** By so many surveys, those in which a node lags must outnumber the others. */
  private static final int LASTING_SURVEYS = 15;

  /** What a survey says of a node. */
  enum Standing {
    WELL,
    /** It leads, and its round trips are somewhat longer, as when its host is short of cores. */
    LAGGING,
    /** It leads, and is far slower than its partners, or its links are fuller. */
    STRAINED,
    EJECTED
  }

  private static final class Watched {
    final Backoff probation = new Backoff(300_000, 3_600_000, 2, 60_000);
    Standing standing = Standing.WELL;
    boolean wasCutLast;
    int laggingSurveys;
    long ejectedMillis = Long.MIN_VALUE / 2;
    long settledMillis = Long.MIN_VALUE;
  }

  private final Map<Integer, Watched> watched = new HashMap<>();

  void forget() {
    watched.clear();
  }

  /** The capacities that should change, by node. */
  NavigableMap<Integer, Integer> review(
      Set<Integer> up, IntFunction<Standing> standings, Capacities capacities, long now) {
    var changes = new TreeMap<Integer, Integer>();
    watched.keySet().retainAll(up);
    for (int id : up) {
      int old = capacities.of(id);
      var node = watched.computeIfAbsent(id, _ -> firstSeen(old, now));
      int next = next(node, old, standings.apply(id), now);
      if (next != old) changes.put(id, next);
    }
    return changes;
  }

  /** An earlier leader of the catalog may have cut it just now. */
  private static Watched firstSeen(int percent, long now) {
    var node = new Watched();
    if (percent < Capacities.FULL) node.probation.begin(now);
    return node;
  }

  private static int next(Watched node, int percent, Standing standing, long now) {
    node.laggingSurveys =
        Math.clamp(node.laggingSurveys + (standing == Standing.WELL ? -1 : 1), 0, LASTING_SURVEYS);
    boolean hasTooMuch =
        switch (standing) {
          case WELL -> false;
          case LAGGING -> node.laggingSurveys == LASTING_SURVEYS;
          case STRAINED -> node.standing == Standing.STRAINED;
          case EJECTED ->
              node.standing != Standing.EJECTED && now - node.ejectedMillis < RELAPSE_MILLIS;
        };
    node.standing = standing;
    if (standing == Standing.EJECTED) node.ejectedMillis = now;
    if (hasTooMuch && now >= node.settledMillis) {
      node.settledMillis = now + SETTLING_MILLIS;
      node.laggingSurveys = 0;
      // Cuts that follow each other are one trouble, and no relapse.
      if (node.wasCutLast) node.probation.restart(now);
      else node.probation.begin(now);
      node.wasCutLast = true;
      return Math.max(LEAST_PERCENT, percent * KEPT_PERCENT / 100);
    }
    if (percent == Capacities.FULL || node.laggingSurveys > 0 || !node.probation.isOver(now))
      return percent;
    node.probation.restart(now);
    node.wasCutLast = false;
    return Math.min(Capacities.FULL, Math.ceilDiv(percent * 100, KEPT_PERCENT));
  }
}

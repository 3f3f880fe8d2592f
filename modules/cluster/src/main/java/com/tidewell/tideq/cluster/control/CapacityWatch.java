package com.tidewell.tideq.cluster.control;

import com.tidewell.tideq.base.Backoff;
import com.tidewell.tideq.cluster.placement.Capacities;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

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

  private static final class Watched {
    final Backoff probation = new Backoff(300_000, 3_600_000, 2, 60_000);
    boolean wasStrained;
    long settledMillis = Long.MIN_VALUE;
  }

  private final Map<Integer, Watched> watched = new HashMap<>();

  void forget() {
    watched.clear();
  }

  /** The capacities that should change, by node. */
  NavigableMap<Integer, Integer> review(
      Set<Integer> up, Set<Integer> strained, Capacities capacities, long now) {
    var changes = new TreeMap<Integer, Integer>();
    watched.keySet().retainAll(up);
    for (int id : up) {
      int old = capacities.of(id);
      var node = watched.computeIfAbsent(id, _ -> firstSeen(old, now));
      int next = next(node, old, strained.contains(id), now);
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

  private static int next(Watched node, int percent, boolean isStrained, long now) {
    boolean lasts = isStrained && node.wasStrained;
    node.wasStrained = isStrained;
    if (lasts && now >= node.settledMillis) {
      node.settledMillis = now + SETTLING_MILLIS;
      node.probation.begin(now);
      return Math.max(LEAST_PERCENT, percent * KEPT_PERCENT / 100);
    }
    if (percent == Capacities.FULL || isStrained || !node.probation.isOver(now)) return percent;
    node.probation.restart(now);
    return Math.min(Capacities.FULL, Math.ceilDiv(percent * 100, KEPT_PERCENT));
  }
}

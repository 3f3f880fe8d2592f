package com.tidewell.tideq.raft.replication;

import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;

/**
 * Shares one node's room among its replicas that catch up. If all took a part, none might get
 * level. So those go first that commits wait for, then those that lack least, as far as they fit
 * together. The first always goes. Safe for any thread.
 */
public final class CatchUpLine {
  /**
   * @param isLetIn it has fitted since it said what it lacks, so it may have taken most of that
   *     already, and no newcomer passes it
   */
  private record Place(
      int group, long lackedBytes, boolean urgent, long untilMillis, boolean isLetIn) {
    Place letIn() {
      return new Place(group, lackedBytes, urgent, untilMillis, /* isLetIn= */ true);
    }
  }

  private static final Comparator<Place> ORDER =
      Comparator.comparing((Place place) -> !place.urgent)
          .thenComparing(place -> !place.isLetIn)
          .thenComparingLong(Place::lackedBytes)
          .thenComparingInt(Place::group);

  private final Map<Integer, Place> places = new TreeMap<>();

  /** The place lapses at that time, as its leader may be gone. */
  synchronized void enter(int group, long lackedBytes, boolean urgent, long untilMillis) {
    places.put(group, new Place(group, lackedBytes, urgent, untilMillis, /* isLetIn= */ false));
  }

  synchronized boolean mustWait(int group, long roomBytes, long nowMillis) {
    places.values().removeIf(place -> place.untilMillis <= nowMillis);
    var own = places.get(group);
    if (own == null) return false;
    long aheadBytes = 0;
    for (var place : places.values()) {
      if (ORDER.compare(place, own) < 0) aheadBytes += place.lackedBytes;
    }
    boolean fits = aheadBytes + own.lackedBytes <= roomBytes;
    if (fits && !own.isLetIn) places.put(group, own.letIn());
    return aheadBytes > 0 && !fits;
  }
}

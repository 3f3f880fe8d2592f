package com.tidewell.tideq.cluster.control;

import com.google.common.collect.Maps;
import com.tidewell.tideq.cluster.directory.QueueIndex;
import com.tidewell.tideq.cluster.placement.Siblings;
import java.util.Map;
import java.util.TreeMap;

/** Finds the {@link Siblings}, from one survey after another. An idle wide queue binds no lead. */
final class SiblingWatch {
  private static final long LEAST_SENDS_PER_SECOND = 250;
  private static final int LEAST_PART_OF_SHARD = 4;

  /** So that a rate which wavers moves no lead to and fro. */
  private static final long KEPT_MILLIS = 60_000;

  private record Sighting(long queue, long millis) {}

  private final QueueIndex index;
  private final Map<Integer, Sighting> sightings = new TreeMap<>();

  SiblingWatch(QueueIndex index) {
    this.index = index;
  }

  void review(Survey survey, long now) {
    sightings.values().removeIf(sighting -> now - sighting.millis > KEPT_MILLIS);
    for (var usage : survey.usage()) {
      var sends = usage.sends();
      if (sends.ofSubject() < Math.max(LEAST_SENDS_PER_SECOND, sends.all() / LEAST_PART_OF_SHARD))
        continue;
      var queue = index.withSubject(sends.subject());
      if (queue != null && queue.parts().size() > 1)
        sightings.put(usage.shard(), new Sighting(queue.owner().id(), now));
    }
  }

  Siblings siblings() {
    return new Siblings(new TreeMap<>(Maps.transformValues(sightings, Sighting::queue)));
  }
}

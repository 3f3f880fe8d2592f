package com.tidewell.tideq.cluster.control;

import com.google.common.collect.Maps;
import com.tidewell.tideq.cluster.placement.Outlook;
import com.tidewell.tideq.cluster.placement.Placement;
import java.util.ArrayDeque;
import java.util.Map;

/**
 * Tells from one survey after another where the disks are heading. A backlog is cheapest to spread
 * while it is still small, and by then only its growth shows how large it will be.
 */
final class Growth {
  /** A rise counts in full once it has lasted this long, so a hiccup of consumers moves nothing. */
  private static final long LASTING_MILLIS = 60_000;

  /** It stops counting this soon after it has ended. So short a time shows only a steep fall. */
  private static final long RECENT_MILLIS = 10_000;

  private static final int MOST_TIMES_RECENT = 2;

  private static final long MOST_AHEAD_MILLIS = 600_000;

  private record Sample(
      long millis, Map<Integer, Long> heldBytes, Map<Integer, Long> capacityByNode) {}

  /** The oldest first. */
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  void forget() {
    samples.clear();
  }

  /** It looks no further than to when all disks together are full. */
  Outlook next(Map<Integer, Long> heldBytes, Map<Integer, Long> capacityByNode, long now) {
    samples.add(new Sample(now, heldBytes, capacityByNode));
    while (!samples.getFirst().equals(latestBefore(now - LASTING_MILLIS))) samples.removeFirst();
    var recent = latestBefore(now - RECENT_MILLIS);
    var rates =
        Maps.toMap(
            heldBytes.keySet(),
            shard ->
                Math.min(
                    bytesPerMilli(shard, samples.getFirst(), LASTING_MILLIS),
                    MOST_TIMES_RECENT * bytesPerMilli(shard, recent, RECENT_MILLIS)));
    var capacities = Maps.toMap(capacityByNode.keySet(), this::capacityOf);
    double roomBytes = sum(capacities) / Placement.REPLICAS - sum(heldBytes);
    double aheadMillis =
        sum(rates) == 0 ? 0 : Math.clamp(roomBytes / sum(rates), 0, MOST_AHEAD_MILLIS);
    return new Outlook(
        Maps.toMap(
            heldBytes.keySet(),
            shard ->
                heldBytes.getOrDefault(shard, 0L)
                    + (long) (rates.getOrDefault(shard, 0.0) * aheadMillis)),
        capacities);
  }

  /** Log that has yet to be freed lowers it now and then, which no trade should follow. */
  private long capacityOf(int node) {
    return samples.stream()
        .mapToLong(sample -> sample.capacityByNode.getOrDefault(node, 0L))
        .max()
        .orElse(0);
  }

  /** The oldest, if none is that old. */
  private Sample latestBefore(long millis) {
    return samples.reversed().stream()
        .filter(sample -> sample.millis <= millis)
        .findFirst()
        .orElse(samples.getFirst());
  }

  private double bytesPerMilli(int shard, Sample since, long leastMillis) {
    var last = samples.getLast();
    long bytes = last.heldBytes.getOrDefault(shard, 0L);
    long gained = Math.max(0, bytes - since.heldBytes.getOrDefault(shard, bytes));
    return (double) gained / Math.max(leastMillis, last.millis - since.millis);
  }

  private static double sum(Map<Integer, ? extends Number> amounts) {
    return amounts.values().stream().mapToDouble(Number::doubleValue).sum();
  }
}

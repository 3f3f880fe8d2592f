package com.tidewell.tideq.cluster.placement;

import com.google.common.collect.Multiset;
import java.util.Map;
import java.util.Set;

/**
 * How much traffic each node should lead, in percent of a sound node's. Capacities count only
 * beside each other, so nodes that all have too little lead evenly again.
 *
 * @param percents by node, for those that are not {@link #FULL}
 */
public record Capacities(Map<Integer, Integer> percents) {
  public static final int FULL = 100;
  public static final Capacities ALL_FULL = new Capacities(Map.of());

  public int of(int node) {
    return percents.getOrDefault(node, FULL);
  }

  /**
   * Counts what each of those nodes should not take of that total as traffic that it has already.
   * Whatever then evens the traffic out also shares it by capacity.
   */
  void handicap(Multiset<Integer> traffic, Set<Integer> nodes, long total) {
    long all = nodes.stream().mapToLong(this::of).sum();
    for (int node : nodes) traffic.add(node, (int) (total * (FULL - of(node)) / all));
  }
}

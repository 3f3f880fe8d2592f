package com.tidewell.tideq.cluster.placement;

import java.util.Map;

/**
 * What has been measured, when moves are planned.
 *
 * @param weights by shard, for those that have been weighed
 * @param capacities by which leads are shared
 * @param heldBytes by shard
 * @param roomBytes by node
 * @param mayExchange whether replicas may now be moved for the sake of their weights
 */
public record Loads(
    Map<Integer, Weight> weights,
    Capacities capacities,
    Map<Integer, Long> heldBytes,
    Map<Integer, Long> roomBytes,
    Outlook outlook,
    boolean mayExchange) {

  /** With nothing known of the disks' sizes. */
  public Loads(
      Map<Integer, Weight> weights,
      Capacities capacities,
      Map<Integer, Long> heldBytes,
      Map<Integer, Long> roomBytes,
      boolean mayExchange) {
    this(weights, capacities, heldBytes, roomBytes, Outlook.UNKNOWN, mayExchange);
  }

  /** The same, of nodes that are all sound. */
  public Loads(
      Map<Integer, Weight> weights,
      Map<Integer, Long> heldBytes,
      Map<Integer, Long> roomBytes,
      boolean mayExchange) {
    this(weights, Capacities.ALL_FULL, heldBytes, roomBytes, mayExchange);
  }

  Weight weight(int shard) {
    return weights.getOrDefault(shard, Weight.AVERAGE);
  }

  long heldBytes(int shard) {
    return heldBytes.getOrDefault(shard, 0L);
  }

  long roomBytes(int node) {
    return roomBytes.getOrDefault(node, Long.MAX_VALUE);
  }
}

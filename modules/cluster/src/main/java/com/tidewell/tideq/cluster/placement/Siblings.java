package com.tidewell.tideq.cluster.placement;

import java.util.Map;

/**
 * The shards that are busy with parts of a wide queue. Their traffic rises together, and sooner
 * than their weights show it, so those of one queue should have different leaders.
 *
 * @param queueByShard the ID of that queue
 */
public record Siblings(Map<Integer, Long> queueByShard) {
  public static final Siblings NONE = new Siblings(Map.of());

  boolean includes(int shard) {
    return queueByShard.containsKey(shard);
  }

  /** How many shards of that one's queue prefer the node. */
  long ledBy(int node, int shard, Map<Integer, Placement> placements) {
    var queue = queueByShard.get(shard);
    return queueByShard.entrySet().stream()
        .filter(each -> each.getValue().equals(queue))
        .map(each -> placements.get(each.getKey()))
        .filter(placement -> placement != null && placement.preferred() == node)
        .count();
  }
}

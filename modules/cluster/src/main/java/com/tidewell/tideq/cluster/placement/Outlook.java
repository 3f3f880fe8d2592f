package com.tidewell.tideq.cluster.placement;

import java.util.Map;

/**
 * Where the disks are heading.
 *
 * @param bytesByShard what each will soon hold, if it goes on growing
 * @param capacityByNode the bytes of messages that each can hold, for those that are up
 */
public record Outlook(Map<Integer, Long> bytesByShard, Map<Integer, Long> capacityByNode) {
  public static final Outlook UNKNOWN = new Outlook(Map.of(), Map.of());

  public long bytes(int shard) {
    return bytesByShard.getOrDefault(shard, 0L);
  }

  double capacity(int node) {
    return Math.max(1, capacityByNode.getOrDefault(node, Long.MAX_VALUE));
  }
}

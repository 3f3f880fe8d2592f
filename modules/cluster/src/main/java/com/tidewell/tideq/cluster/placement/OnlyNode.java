package com.tidewell.tideq.cluster.placement;

import com.google.common.collect.Maps;
import java.util.NavigableMap;

/**
 * A cluster of one node, which alone may acknowledge a send on one disk.
 *
 * <p>Invariant: its shards and its catalog all have the same replicas. So newcomers copy every one
 * of them with no vote, and one write then makes them members. Until that write the cluster has one
 * node, and after it no shard has one replica, unless the newcomer has replaced that node.
 */
public final class OnlyNode {
  private OnlyNode() {}

  /** 0 if the cluster has more. */
  static int of(NavigableMap<Integer, Placement> placements) {
    var replicas = placements.firstEntry().getValue().replicas();
    return replicas.size() == 1
            && placements.values().stream().allMatch(each -> each.replicas().equals(replicas))
        ? replicas.getFirst()
        : 0;
  }

  /** Those of the steps that are ready which may be taken now. */
  public static NavigableMap<Integer, Placement> allowedSteps(
      NavigableMap<Integer, Placement> placements, NavigableMap<Integer, Placement> ready) {
    if (of(placements) == 0) return ready;
    var replicas = placements.firstEntry().getValue().replicas();
    var seatingNobody = Maps.filterValues(ready, next -> next.replicas().equals(replicas));
    return seatingNobody.isEmpty() && ready.size() == placements.size() ? ready : seatingNobody;
  }
}

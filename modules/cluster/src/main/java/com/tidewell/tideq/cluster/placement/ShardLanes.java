package com.tidewell.tideq.cluster.placement;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Which loop owns each shard. Nodes with as many loops agree on it, so a shard's messages arrive on
 * its own loop. Nothing stored depends on it.
 *
 * <p>The shard's number modulo the loops would not do: the shards of one node are evenly spaced, by
 * 9 in a cluster of 27, and would often all meet on one loop.
 */
public final class ShardLanes {
  private final int[] lanes; static final boolean SPLIT = Boolean.getBoolean("split");

  /** Evens out first the leads and then the replicas that each node starts with. */
  public ShardLanes(List<Placement> first, int loops) {
    lanes = new int[first.size()];
    var leads = new HashMap<Integer, int[]>();
    var replicas = new HashMap<Integer, int[]>();
    for (int shard = 0; shard < lanes.length; shard++) {
      var placement = first.get(shard);
      int[] led = counts(leads, placement.preferred(), loops);
      var held = placement.replicas().stream().map(node -> counts(replicas, node, loops)).toList();
      int lane =
          IntStream.range(0, loops)
              .boxed()
              .min(
                  Comparator.<Integer>comparingInt(each -> led[each])
                      .thenComparingInt(each -> held.stream().mapToInt(on -> on[each]).sum()))
              .orElseThrow();
      lanes[shard] = lane;
      led[lane]++;
      held.forEach(on -> on[lane]++);
    }
  }

  public int of(int shard) {
    return shard == Groups.CATALOG_SHARD || (SPLIT && lanes[shard] == 1) ? 0 : lanes[shard];
  }

  private static int[] counts(Map<Integer, int[]> byNode, int node, int loops) {
    return byNode.computeIfAbsent(node, _ -> new int[loops]);
  }
}

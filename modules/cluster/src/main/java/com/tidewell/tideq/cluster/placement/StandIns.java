package com.tidewell.tideq.cluster.placement;

import com.google.common.collect.HashMultiset;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/**
 * Who should lead in place of the preferred nodes, while some are unfit to, or take less than their
 * share. Elections scatter such a node's leads by number, which can give one survivor far more
 * traffic than it has room for.
 *
 * <p>They are not stored, so the placements stay balanced for the whole cluster, and hold again as
 * soon as it is whole.
 */
public final class StandIns {
  /** The shards whose preferred node is unfit. */
  private Set<Integer> vacant = Set.of();

  /** Every shard's leader by the last plan, so that a new preferred node does not upset it. */
  private Map<Integer, Integer> planned = new HashMap<>();

  /**
   * Returns them by shard. It goes on from its last plan, and so comes to rest.
   *
   * @param isFit by shard and node
   * @param percents of an even share, for the nodes that take less
   * @param leaderOf gives a shard's present leader, or 0
   */
  public NavigableMap<Integer, Integer> plan(
      NavigableMap<Integer, Placement> placements,
      Loads loads,
      BiPredicate<Integer, Integer> isFit,
      Map<Integer, Integer> percents,
      IntUnaryOperator leaderOf) {
    var earlier = planned;
    var wereVacant = vacant;
    var byShard = new TreeMap<Integer, Integer>();
    planned = new HashMap<>();
    vacant = new HashSet<>();

    var movable = new TreeMap<Integer, Placement>();
    var traffic = HashMultiset.<Integer>create();
    var nodes = new TreeSet<Integer>();
    placements
        .tailMap(Groups.CATALOG_SHARD, false)
        .forEach((shard, placement) -> {
          var fit = placement.replicas().stream().filter(node -> isFit.test(shard, node)).toList();
          if (fit.isEmpty()) return;
          if (!fit.contains(placement.preferred())) vacant.add(shard);
          else if (wereVacant.contains(shard)) earlier.remove(shard);
          int first =
              Stream.of(
                      earlier.getOrDefault(shard, placement.preferred()),
                      leaderOf.applyAsInt(shard))
                  .filter(fit::contains)
                  .findFirst()
                  .orElse(fit.getFirst());
          nodes.addAll(fit);
          movable.put(shard, Placement.settled(fit, first));
          traffic.add(first, loads.weight(shard).traffic());
        });
    if (vacant.isEmpty() && percents.isEmpty()) return byShard;
    // What a node does not take counts as traffic that it has already.
    int even = traffic.size() / Math.max(1, nodes.size());
    nodes.forEach(node -> traffic.add(node, even * (100 - percents.getOrDefault(node, 100)) / 100));

    new LeadBalancer(movable, traffic, loads, nodes::contains).balance(nodes);
    placements.forEach((shard, placement) -> {
      int node = movable.getOrDefault(shard, placement).preferred();
      planned.put(shard, node);
      if (node != placement.preferred()) byShard.put(shard, node);
    });
    return byShard;
  }
}

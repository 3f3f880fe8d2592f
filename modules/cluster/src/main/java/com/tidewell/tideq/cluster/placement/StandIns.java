package com.tidewell.tideq.cluster.placement;

import com.google.common.collect.HashMultiset;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/**
 * Who should lead in place of the preferred nodes, while some are unfit to. Elections scatter such
 * a node's leads by number, which can give one survivor far more traffic than it has room for.
 *
 * <p>They are not stored, so the placements stay balanced for the whole cluster, and hold again as
 * soon as it is whole.
 */
public final class StandIns {
  /** The shards whose preferred node is unfit. */
  private Set<Integer> vacant = Set.of();

  private NavigableMap<Integer, Integer> byShard = new TreeMap<>();

  /**
   * Returns them by shard. It goes on from its last plan, and so comes to rest.
   *
   * @param isFit by shard and node
   * @param leaderOf gives a shard's present leader, or 0
   */
  public NavigableMap<Integer, Integer> plan(
      NavigableMap<Integer, Placement> placements,
      Loads loads,
      BiPredicate<Integer, Integer> isFit,
      IntUnaryOperator leaderOf) {
    var earlier = byShard;
    var wereVacant = vacant;
    byShard = new TreeMap<>();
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
    if (vacant.isEmpty()) return byShard;

    new LeadBalancer(movable, traffic, loads, nodes::contains).balance(nodes);
    placements.forEach((shard, placement) -> {
      int node = movable.getOrDefault(shard, placement).preferred();
      if (node != placement.preferred()) byShard.put(shard, node);
    });
    return byShard;
  }
}

package com.tidewell.tideq.cluster.placement;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.SetMultimap;
import java.util.Map;
import java.util.Set;

/**
 * What is known of the nodes and shards when moves are planned.
 *
 * @param up the nodes that answered
 * @param dead those that have been down for long, to the leaders of their shards too
 * @param leaderless the shards in which a group has no leader, and so cannot change its members
 * @param stranded by shard, a newcomer whose disk has filled before it got its vote
 * @param diverged by shard, the nodes that keep a diverged replica of it
 * @param catchingUp whether some node has come back, and has yet to do its share
 */
public record Health(
    Set<Integer> up,
    Set<Integer> dead,
    Set<Integer> leaderless,
    Map<Integer, Integer> stranded,
    SetMultimap<Integer, Integer> diverged,
    boolean catchingUp) {
  public Health(Set<Integer> up, Set<Integer> dead, Set<Integer> leaderless) {
    this(up, dead, leaderless, Map.of(), ImmutableSetMultimap.of(), false);
  }

  /** Whether a move of that shard would wait for that node in vain. */
  boolean isHopeless(int shard, int node) {
    return dead.contains(node) || stranded.getOrDefault(shard, 0) == node;
  }

  /** Such a replica takes no part in its shard, and its node has no place for a second one. */
  boolean hasDiverged(int shard, int node) {
    return diverged.containsEntry(shard, node);
  }

  public boolean isDown(int node) {
    return !up.contains(node);
  }
}

package com.tidewell.tideq.cluster.placement;

import java.util.Set;

/**
 * What is known of the nodes and shards when moves are planned.
 *
 * @param up the nodes that answered
 * @param dead those that have been down for long, to the leaders of their shards too
 * @param leaderless the shards in which a group has no leader, and so cannot change its members
 */
public record Health(Set<Integer> up, Set<Integer> dead, Set<Integer> leaderless) {
  public boolean isDown(int node) {
    return !up.contains(node);
  }
}

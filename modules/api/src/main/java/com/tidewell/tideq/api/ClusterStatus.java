package com.tidewell.tideq.api;

import java.util.List;

/** The nodes of a cluster, and each group's leader, replicas and lag. */
public record ClusterStatus(List<NodeStatus> nodes, GroupStatus catalog, List<ShardStatus> shards) {
  public record NodeStatus(int id, String endpoint, boolean up, long cpuMillis) {}

  public record ShardStatus(int shard, GroupStatus stream, GroupStatus state) {}

  /**
   * One Raft group.
   *
   * @param leader 0 if it has none
   */
  public record GroupStatus(int leader, long term, List<ReplicaStatus> replicas) {}

  public record ReplicaStatus(int node, long lag, boolean suspect) {}
}

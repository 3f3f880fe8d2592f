package com.tidewell.tideq.gateway.legacy;

import com.google.common.collect.Maps;
import com.tidewell.tideq.api.ClusterStatus;
import com.tidewell.tideq.api.ClusterStatus.NodeStatus;
import com.tidewell.tideq.api.Leftover;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the shards' leaders say of the work that began before version 8. */
public record OldWorkReport(ClusterStatus status) {
  /** A shard that has no leader is {@link Leftover#UNKNOWN}. */
  public List<Integer> shardsWith(Leftover kind) {
    var nodes = Maps.uniqueIndex(status.nodes(), NodeStatus::id);
    return status.shards().stream()
        .filter(shard -> has(nodes.get(shard.state().leader()), shard.shard(), kind))
        .map(ClusterStatus.ShardStatus::shard)
        .toList();
  }

  private static boolean has(@Nullable NodeStatus leader, int shard, Leftover kind) {
    return leader == null
        ? kind == Leftover.UNKNOWN
        : leader.vitals().containsKey(kind.vital(shard));
  }
}

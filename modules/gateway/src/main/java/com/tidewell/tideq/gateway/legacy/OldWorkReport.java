package com.tidewell.tideq.gateway.legacy;

import com.tidewell.tideq.api.ClusterStatus;
import com.tidewell.tideq.api.Leftover;
import com.tidewell.tideq.base.ClusterVersion;
import java.util.List;

/** What the shards' leaders say of the work that began before version 8. */
public record OldWorkReport(ClusterStatus status) {
  /** A shard that has no leader, or one of the last release, is {@link Leftover#UNKNOWN}. */
  public List<Integer> shardsWith(Leftover kind) {
    return status.shards().stream()
        .filter(shard -> has(shard, kind))
        .map(ClusterStatus.ShardStatus::shard)
        .toList();
  }

  private boolean has(ClusterStatus.ShardStatus shard, Leftover kind) {
    return status.nodes().stream()
        .filter(
            node -> node.id() == shard.state().leader() && node.buildVersion() >= ClusterVersion.V9)
        .findAny()
        .map(leader -> leader.vitals().containsKey(kind.vital(shard.shard())))
        .orElse(kind == Leftover.UNKNOWN);
  }
}

package com.tidewell.tideq.cluster.control;

import com.tidewell.tideq.api.ClusterStatus;
import com.tidewell.tideq.cluster.catalog.Topology;
import com.tidewell.tideq.cluster.placement.Groups;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The reports of the nodes that answered at about one moment. */
final class Survey {
  private final Map<Integer, Report> byNode = new HashMap<>();
  private final Map<Integer, List<Report.Seen>> byGroup = new HashMap<>();

  Survey(List<Report> reports) {
    for (var report : reports) {
      byNode.put(report.node(), report);
      report
          .groups()
          .forEach(seen -> byGroup.computeIfAbsent(seen.group(), _ -> new ArrayList<>()).add(seen));
    }
  }

  boolean isUp(int node) {
    return byNode.containsKey(node);
  }

  List<Report.Seen> replicas(int group) {
    return byGroup.getOrDefault(group, List.of());
  }

  /** The view of the group's leader, unless some replica knows a later term. */
  Report.@Nullable Seen leader(int group) {
    long term = term(group);
    return replicas(group).stream()
        .filter(seen -> seen.leads() && seen.status().term() == term)
        .findFirst()
        .orElse(null);
  }

  ClusterStatus status(Topology topology) {
    var nodes =
        topology.members().stream()
            .map(member -> {
              var report = byNode.get(member.id());
              return new ClusterStatus.NodeStatus(
                  member.id(),
                  member.endpoint(),
                  report != null,
                  report == null ? 0 : report.cpuMillis());
            })
            .toList();
    var shards =
        IntStream.range(0, topology.shards())
            .mapToObj(shard ->
                new ClusterStatus.ShardStatus(
                    shard,
                    status(Groups.stream(shard), topology),
                    status(Groups.state(shard), topology)))
            .toList();
    return new ClusterStatus(nodes, status(Groups.CATALOG, topology), shards);
  }

  private ClusterStatus.GroupStatus status(int group, Topology topology) {
    var leader = leader(group);
    var replicas = new ArrayList<ClusterStatus.ReplicaStatus>();
    if (leader != null) {
      for (var member : leader.status().members()) {
        var own = view(group, member.node());
        replicas.add(
            new ClusterStatus.ReplicaStatus(
                member.node(),
                member.lagEntries(),
                member.suspect() || (own != null && own.status().suspect())));
      }
    } else {
      long newest =
          replicas(group).stream().mapToLong(seen -> seen.status().commitIndex()).max().orElse(0);
      for (int node : topology.placement(Groups.shardOf(group)).hosts()) {
        var own = view(group, node);
        replicas.add(
            new ClusterStatus.ReplicaStatus(
                node,
                newest - (own == null ? 0 : own.status().commitIndex()),
                own != null && own.status().suspect()));
      }
    }
    replicas.sort(Comparator.comparingInt(ClusterStatus.ReplicaStatus::node));
    return new ClusterStatus.GroupStatus(leader == null ? 0 : leader.node(), term(group), replicas);
  }

  Report.@Nullable Seen view(int group, int node) {
    return replicas(group).stream().filter(seen -> seen.node() == node).findFirst().orElse(null);
  }

  private long term(int group) {
    return replicas(group).stream().mapToLong(seen -> seen.status().term()).max().orElse(0);
  }
}

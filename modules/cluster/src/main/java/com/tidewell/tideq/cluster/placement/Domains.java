package com.tidewell.tideq.cluster.placement;

import com.tidewell.tideq.api.Member;
import java.util.Collection;
import java.util.List;

/** Failure domains: zones if there are enough for a shard's replicas, else machines, else nodes. */
public enum Domains {
  ZONES,
  MACHINES,
  NODES;

  public static Domains among(Collection<Member> members) {
    for (var level : List.of(ZONES, MACHINES)) {
      if (members.stream().map(level::of).distinct().count() >= Placement.REPLICAS) return level;
    }
    return NODES;
  }

  /** The domain of a node. One that names no zone or machine is taken to be alone in it. */
  public String of(Member member) {
    return switch (this) {
      case ZONES -> member.zone().isEmpty() ? MACHINES.of(member) : "zone " + member.zone();
      case MACHINES ->
          member.machine().isEmpty() ? NODES.of(member) : "machine " + member.machine();
      case NODES -> "node " + member.id();
    };
  }
}

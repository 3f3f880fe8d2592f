package com.tidewell.tideq.cluster.control;

import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.cluster.catalog.Topology;
import com.tidewell.tideq.cluster.placement.Health;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;

/** Works out from one survey after another which nodes are down, and which are dead. */
final class Watch {
  private final long deadAfterMillis;
  private final Map<Integer, Long> downSinceMillis = new HashMap<>();

  Watch(long deadAfterMillis) {
    this.deadAfterMillis = deadAfterMillis;
  }

  /** What was seen before a gap in the surveys says nothing of the time since. */
  void forget() {
    downSinceMillis.clear();
  }

  Health assess(Survey survey, Topology topology, long now) {
    var placements = topology.placements();
    // A node that only this one cannot reach still answers its shards' leaders.
    var heard =
        placements.keySet().stream()
            .flatMap(shard -> survey.members(shard).stream())
            .filter(member -> member.active())
            .map(member -> member.node())
            .collect(Collectors.toSet());
    var down =
        topology.members().stream()
            .map(Member::id)
            .filter(node -> !survey.isUp(node))
            .collect(Collectors.toSet());
    downSinceMillis.keySet().removeIf(node -> !down.contains(node) || heard.contains(node));
    var dead =
        down.stream()
            .filter(node -> now - downSinceMillis.computeIfAbsent(node, _ -> now) > deadAfterMillis)
            .collect(Collectors.toSet());
    var leaderless =
        placements.keySet().stream()
            .filter(shard -> !survey.isLed(shard))
            .collect(Collectors.toSet());
    return new Health(survey.up(), dead, leaderless);
  }
}

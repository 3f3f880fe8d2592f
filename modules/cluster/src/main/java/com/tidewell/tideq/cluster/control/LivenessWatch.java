package com.tidewell.tideq.cluster.control;

import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.cluster.catalog.Topology;
import com.tidewell.tideq.cluster.placement.Health;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Works out from one survey after another which nodes are down, and which are dead. */
final class LivenessWatch {
  private static final Logger LOG = LoggerFactory.getLogger(LivenessWatch.class);

  private final long deadAfterMillis;
  private final Map<Integer, Long> downSinceMillis = new HashMap<>();

  private Set<Integer> loggedAsDown = Set.of();

  LivenessWatch(long deadAfterMillis) {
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
    logChanges(down);
    downSinceMillis.keySet().removeIf(node -> !down.contains(node) || heard.contains(node));
    var dead =
        down.stream()
            .filter(node -> now - downSinceMillis.computeIfAbsent(node, _ -> now) > deadAfterMillis)
            .collect(Collectors.toSet());
    var leaderless =
        placements.keySet().stream()
            .filter(shard -> !survey.isLed(shard))
            .collect(Collectors.toSet());
    return new Health(
        survey.up(), dead, leaderless, survey.stranded(), survey.diverged(), survey.isCatchingUp());
  }

  private void logChanges(Set<Integer> down) {
    if (down.equals(loggedAsDown)) return;
    loggedAsDown = down;
    if (down.isEmpty()) LOG.info("Every node answers again");
    else LOG.warn("Nodes {} do not answer", new TreeSet<>(down));
  }
}

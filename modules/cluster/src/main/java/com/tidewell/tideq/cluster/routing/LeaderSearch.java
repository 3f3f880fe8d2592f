package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.cluster.catalog.Topology;
import java.util.Collection;

/**
 * When one route probes its shard's replicas.
 *
 * <p>A call is sent only to a node that has said that it leads, so an outage costs small probes and
 * no payloads. A probe also subscribes: a replica that wins an election tells the routers that
 * probed it lately. That is how parked polls leave a leader that is paused or cut off.
 */
final class LeaderSearch {
  /** A silence after which something may be wrong. */
  static final long QUIET_MILLIS = 200;

  private static final long PROBE_MILLIS = 100;
  private static final long SUBSCRIBE_MILLIS = ShardHost.WATCH_MILLIS / 3;

  private final int shard;
  private final ShardTransport transport;
  private final Topology topology;
  private final LeaderCache lead;
  private long probedMillis = LeaderCache.NEVER;
  private boolean probedThisTick;

  /** The node last probed on its own. Asking it once a tick keeps stale hints from looping. */
  private int guess;

  private int relayIndex;

  LeaderSearch(int shard, ShardTransport transport, Topology topology, LeaderCache lead) {
    this.shard = shard;
    this.transport = transport;
    this.topology = topology;
    this.lead = lead;
  }

  void beginTick() {
    guess = 0;
    probedThisTick = false;
  }

  /** For each tick of a route that holds calls. It is quiet if one of them is overdue. */
  void tick(boolean isQuiet, boolean hasPolls, long now) {
    if (isQuiet || !lead.isUsable(now) || lead.ignoredMillis(now) > QUIET_MILLIS) {
      if (now - probedMillis >= PROBE_MILLIS) probeAll(now);
    } else if ((hasPolls || lead.via != 0)
        && now / SUBSCRIBE_MILLIS != probedMillis / SUBSCRIBE_MILLIS) {
      // All routes renew in the same tick, and so in one write a peer.
      probeAll(now);
    }
  }

  /** For a new call that has no leader to go to. */
  void begin(long now) {
    if (guess == 0)
      probeGuess(lead.node != 0 ? lead.node : topology.placement(shard).preferred(), now);
  }

  void probeGuess(int node, long now) {
    if (guess == node) return;
    guess = node;
    lead.probed(now);
    transport.probe(node, 0, shard);
  }

  /** At most once a tick. */
  void probeAllOnce(long now) {
    if (!probedThisTick) probeAll(now);
    probedThisTick = true;
  }

  void probeAll(long now) {
    probedMillis = now;
    lead.probed(now);
    var hosts = topology.placement(shard).hosts();
    for (int node : hosts) transport.probe(node, 0, shard);
    if (lead.node != 0 && (lead.via != 0 || !hosts.contains(lead.node)))
      transport.probe(lead.node, lead.via, shard);
    if (lead.isCutFromAll(now)) probeThroughOthers(hosts);
  }

  /** Each time through the next node, as some may be down or cut off too. */
  private void probeThroughOthers(Collection<Integer> hosts) {
    var members = topology.members();
    for (int left = members.size(); left > 0; left--) {
      relayIndex = (relayIndex + 1) % members.size();
      int relay = members.get(relayIndex).id();
      if (relay == transport.peers().self() || hosts.contains(relay)) continue;
      for (int node : hosts) transport.probe(node, relay, shard);
      return;
    }
  }
}

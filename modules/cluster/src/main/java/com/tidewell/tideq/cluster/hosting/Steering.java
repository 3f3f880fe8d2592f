package com.tidewell.tideq.cluster.hosting;

import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.cluster.placement.Placement;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.raft.ReplicaStatus;
import com.tidewell.tideq.raft.election.Succession.Fitness;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the leads of one shard's groups together, on a node that is fit for them, and on its
 * preferred node if that is. It runs on every replica, and only leaders act.
 *
 * <p>The state's leader serves the shard, and cannot while its own stream replica is behind. So it
 * is always the stream's lead that is sent somewhere, to a node that is fit in both groups, and the
 * state's follows as soon as it has arrived. The catalog's one group plays both parts.
 */
final class Steering {
  private static final Logger LOG = LoggerFactory.getLogger(Steering.class);

  /** By then the state's lead would have come, if this node could take it. */
  private static final long APART_MILLIS = 1_000;

  /** Longer than an election takes. */
  private static final long LEADERLESS_MILLIS = 200;

  private static final long STALL_MILLIS = 700;

  /** How long the preferred node must have kept up. */
  private static final long TRIAL_MILLIS = 2_000;

  /**
   * Shards go back one after another, each in its slot, so that the node's delays show what it can
   * carry before it is given more.
   */
  private static final long SLOT_MILLIS = 500;

  private static final int SLOTS = 16;

  /** A node that leads a shard for so long, and is not slow, is not slowed by that shard. */
  private static final long PROOF_MILLIS = 10_000;

  private final int self;
  private final int shard;
  private final Replica<?> stream;
  private final Replica<?> state;
  private final Streak apart = new Streak();
  private final Streak streamLeaderless = new Streak();
  private final Streak unable = new Streak();
  private final Streak preferredKeepsUp = new Streak();
  private final Streak leadsWell = new Streak();
  private final Backoff returns = new Backoff(4_000, 300_000, 30_000);
  private final Backoff escapes = new Backoff(200, 5_000, 5_000);

  /** If it is the load that is slow, the next leader will be too. */
  private final Backoff resignations = new Backoff(5_000, 300_000, 10_000);

  /** Whether this node is stopping, or its replica is moving away. */
  private boolean leaving;

  /** Whether the stream replica here is behind, or has no leader. */
  private boolean streamLags;

  private boolean stallLogged;

  Steering(int self, int shard, Replica<?> stream, Replica<?> state) {
    this.self = self;
    this.shard = shard;
    this.stream = stream;
    this.state = state;
    stream.onLeaderChange(this::followStream);
  }

  /** The stand-in, unless it is 0, takes the place of the preferred node. */
  void tick(Placement placement, int standIn, boolean declines, long now) {
    leaving = !placement.replicas().contains(self);
    streamLags =
        shard != Groups.CATALOG_SHARD
            && (streamLeaderless.update(stream.leader() == 0, now) >= LEADERLESS_MILLIS
                || stream.succession().isBehind());
    decline(declines || leaving);
    logStall(now);
    long apartMillis = apart.update(stream.isLeader() && !state.isLeader(), now);
    int preferred = placement.preferred();
    stream.succession().prefer(preferred);
    state.succession().prefer(preferred);
    long trialMillis =
        preferredKeepsUp.update(stream.isLeader() && fitness(preferred) != Fitness.BEHIND, now);
    boolean slow = stream.isLeader() && stream.succession().isSlow();
    if (leadsWell.update(stream.isLeader() && !slow, now) >= PROOF_MILLIS) resignations.reset();
    if (!stream.isLeader()) {
      steerState(now);
    } else if (leaving) {
      stream.transferLeadership(heir(Fitness.RELUCTANT));
    } else if (slow) {
      giveWay(now);
    } else if (apartMillis >= APART_MILLIS) {
      if (fitness(state.leader()) == Fitness.FIT) stream.transferLeadership(state.leader());
    } else if (standIn != 0) {
      if (mayPassTo(standIn, now)) stream.transferLeadership(standIn);
    } else if (trialMillis >= TRIAL_MILLIS && isInSlot(now) && mayPassTo(preferred, now)) {
      stream.transferLeadership(preferred);
    }
  }

  /** For a node that stops, in place of ticks. */
  void leave() {
    leaving = true;
    decline(true);
  }

  /** Returns whether another node can take that lead. */
  boolean handOver(Replica<?> replica) {
    int heir = heir(Fitness.RELUCTANT);
    replica.transferLeadership(heir);
    return heir != 0;
  }

  private void decline(boolean declines) {
    stream.succession().decline(declines);
    state.succession().decline(declines || streamLags);
  }

  private void steerState(long now) {
    if (!state.isLeader() || followStream() || !(streamLags || leaving)) return;
    int heir = heir(Fitness.RELUCTANT);
    // If no replica has a current stream, the lead would go round and round.
    if (heir != 0 && escapes.tryNow(now)) state.transferLeadership(heir);
  }

  private boolean followStream() {
    var least = streamLags || leaving ? Fitness.RELUCTANT : Fitness.FIT;
    if (!state.isLeader() || state.succession().fitness(stream.leader()).compareTo(least) < 0)
      return false;
    state.transferLeadership(stream.leader());
    return true;
  }

  private void giveWay(long now) {
    int heir = heir(Fitness.FIT);
    if (heir == 0 || !resignations.tryNow(now)) return;
    LOG.warn(
        "This node is slow, and passes the lead of {} to node {}. Delays: {}",
        Groups.describe(shard),
        heir,
        stream.succession().describeDelays());
    stream.transferLeadership(heir);
  }

  private boolean isInSlot(long now) {
    return Math.floorMod(now / SLOT_MILLIS - shard, SLOTS) == 0;
  }

  /**
   * For balance alone, which is worth only a quick election. In a long one the state's lead would
   * flee the leaderless stream: journal/scenarios-at-full-size.md.
   */
  private boolean mayPassTo(int node, long now) {
    return shard != Groups.CATALOG_SHARD
        && state.isLeader()
        && fitness(node) == Fitness.FIT
        && stream.succession().roundTripMillis(node) < LEADERLESS_MILLIS
        && returns.tryNow(now);
  }

  /**
   * The fittest member, or 0. Among equals it is the one that has the shard's other lead, or else
   * they take turns by shard.
   */
  private int heir(Fitness least) {
    var led = stream.isLeader() ? stream : state;
    var nodes = new ArrayList<Integer>();
    for (ReplicaStatus.Member member : led.status().members()) {
      if (fitness(member.node()).compareTo(least) >= 0) nodes.add(member.node());
    }
    Collections.rotate(nodes, shard);
    return nodes.stream()
        .max(
            Comparator.comparing(this::fitness)
                .thenComparing(node -> node == stream.leader() || node == state.leader()))
        .orElse(0);
  }

  /** In the groups that this node leads. */
  private Fitness fitness(int node) {
    var inStream = stream.succession().fitness(node);
    var inState = state.succession().fitness(node);
    if (!stream.isLeader()) return inState;
    return state.isLeader() && inState.compareTo(inStream) < 0 ? inState : inStream;
  }

  private void logStall(long now) {
    boolean stalled = unable.update(state.isLeader() && streamLags, now) >= STALL_MILLIS;
    if (stalled && !stallLogged)
      LOG.warn(
          "This node cannot serve {}: it leads the state, but its stream is behind. Stream: {}. State: {}",
          Groups.describe(shard),
          stream.status(),
          state.status());
    stallLogged = stalled;
  }
}

package com.tidewell.tideq.cluster.hosting;

import com.tidewell.tideq.base.Backoff;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.cluster.placement.LeadPlan;
import com.tidewell.tideq.cluster.placement.Placement;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.raft.ReplicaStatus;
import com.tidewell.tideq.raft.election.Succession.Fitness;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries the {@link LeadPlan} out for one shard. It runs on every replica: followers learn who is
 * to stand first, and the stream's leader passes its lead to the first in the plan's ranking.
 *
 * <p>Invariant: <b>lag or lateness never makes a lead move.</b> They can only keep one from moving.
 * A replica counts as away once it is silent or declines, and from then until it is level.
 *
 * <p>The state's leader serves the shard, and cannot while its own stream replica is behind. So it
 * is always the stream's lead that is sent somewhere, to a node that is fit in both groups, and the
 * state's follows as soon as it has arrived. The catalog's one group plays both parts.
 */
final class ShardLead {
  private static final Logger LOG = LoggerFactory.getLogger(ShardLead.class);

  /** Longer than an election takes. */
  private static final long LEADERLESS_MILLIS = 200;

  /** How long a node must have been wanted and fit, unless this one has to be rid of its lead. */
  private static final long TRIAL_MILLIS = 1_000;

  private final int self;
  private final int shard;
  private final Replica<?> stream;
  private final Replica<?> state;
  private final Set<Integer> away = new HashSet<>();
  private final Streak streamLeaderless = new Streak();
  private final Streak unable = new Streak();
  private final Streak trial = new Streak();
  private final Backoff returns = new Backoff(4_000, 300_000, 2, 30_000);
  private final Backoff escapes = new Backoff(200, 5_000, 2, 5_000);
  private List<Integer> ranking = List.of();
  private int onTrial;

  /**
   * Whether this node is stopping, warming up, returning or ejected, or its replica is moving away.
   */
  private boolean declines;

  /** Whether it will soon be gone, so that any other will do. */
  private boolean leaving;

  /** Whether the stream replica here is behind, or has no leader. */
  private boolean streamLags;

  /** For how long it has lagged while this node led the state. */
  private long unableMillis;

  private boolean stallLogged;

  ShardLead(int self, int shard, Replica<?> stream, Replica<?> state) {
    this.self = self;
    this.shard = shard;
    this.stream = stream;
    this.state = state;
    stream.onLeaderChange(this::followStream);
  }

  /** Call it each tick, and then {@link #steer} or {@link #handOver}. */
  void review(LeadPlan plan, Placement placement, boolean unwilling, boolean stopping, long now) {
    leaving = stopping || !placement.replicas().contains(self);
    declines = unwilling || leaving;
    streamLags =
        shard != Groups.CATALOG_SHARD
            && (streamLeaderless.update(stream.leader() == 0, now) >= LEADERLESS_MILLIS
                || stream.succession().isBehind());
    stream.succession().decline(declines);
    state.succession().decline(declines || streamLags);
    nameHeir(stream, plan, placement);
    nameHeir(state, plan, placement);
    away.removeIf(node -> !stream.isLeader() || fitness(node) != Fitness.BEHIND);
    for (int node : placement.replicas()) {
      if (node == self ? declines : stream.succession().isAbsent(node)) away.add(node);
    }
    if (!declines) away.remove(self);
    ranking = plan.ranking(shard, placement, away::contains);
    unableMillis = unable.update(state.isLeader() && streamLags, now);
    logStall();
  }

  void steer(long now) {
    int wanted = stream.isLeader() && !declines ? wanted() : 0;
    long trialMillis = trial.update(wanted != 0 && wanted == onTrial, now);
    onTrial = wanted;
    if (!stream.isLeader()) {
      steerState(now);
    } else if (declines) {
      int heir = heir(leaving ? Fitness.RELUCTANT : Fitness.FIT);
      if (heir != 0) stream.transferLeadership(heir);
    } else if (isDue(trialMillis, now)) {
      stream.transferLeadership(wanted);
      onTrial = 0;
    }
  }

  /**
   * For a node that stops. Returns whether another node can take that lead.
   *
   * @param home the node that the shard prefers if that is willing to lead others, or else 0
   */
  boolean handOver(Replica<?> replica, int home) {
    int heir = takesItBack(home) ? home : heir(Fitness.RELUCTANT);
    replica.transferLeadership(heir);
    return heir != 0;
  }

  /**
   * Though it is still returning: the third node would otherwise be left with nearly every lead.
   */
  private boolean takesItBack(int home) {
    return stream.isLeader() && fitness(home) != Fitness.BEHIND;
  }

  boolean isFit(int node) {
    return stream.isLeader() && fitness(node) == Fitness.FIT;
  }

  private void nameHeir(Replica<?> replica, LeadPlan plan, Placement placement) {
    int heir = first(plan.ranking(shard, placement, node -> node == replica.leader()));
    replica.succession().expect(placement.preferred(), heir);
  }

  /** A copy of the catalog that lags may know no replica of the shard. */
  private static int first(List<Integer> nodes) {
    return nodes.isEmpty() ? 0 : nodes.getFirst();
  }

  /** Another node that should have the stream's lead, and could take it now; or 0. */
  private int wanted() {
    // The state's lead would have come, if this node could take it.
    if (!state.isLeader()) return fitness(state.leader()) == Fitness.FIT ? state.leader() : 0;
    int first = first(ranking);
    // Balance is worth only a quick election. In a long one the state's lead would flee the
    // leaderless stream: journal/scenarios-at-full-size.md.
    boolean isWorthIt =
        shard != Groups.CATALOG_SHARD
            && fitness(first) == Fitness.FIT
            && stream.succession().roundTripMillis(first) < LEADERLESS_MILLIS;
    return isWorthIt ? first : 0;
  }

  /** An election that missed the heir leaves one survivor with too much. All else can wait. */
  private boolean isDue(long trialMillis, long now) {
    if (state.isLeader() && !away.isEmpty()) return trialMillis >= LEADERLESS_MILLIS;
    if (trialMillis < TRIAL_MILLIS) return false;
    return !state.isLeader() || returns.tryNow(now);
  }

  private void steerState(long now) {
    if (!state.isLeader() || followStream() || !(streamLags || leaving)) return;
    // After an outage of both groups, the stream's election may be just behind the state's.
    if (!leaving && stream.leader() == 0 && unableMillis < LEADERLESS_MILLIS) return;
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

  /**
   * The fittest member, or 0. Among equals it is the one that has the shard's other lead, or else
   * the first in the ranking.
   */
  private int heir(Fitness least) {
    var nodes = new ArrayList<>(ranking);
    // The group may not have reached its placement yet.
    for (ReplicaStatus.Member member : (stream.isLeader() ? stream : state).status().members())
      nodes.add(member.node());
    return nodes.stream()
        .filter(node -> fitness(node).compareTo(least) >= 0)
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

  private void logStall() {
    boolean stalled = unableMillis >= TRIAL_MILLIS;
    if (stalled && !stallLogged)
      LOG.warn(
          "This node cannot serve {}: it leads the state, but its stream is behind. Stream: {}. State: {}",
          Groups.describe(shard),
          stream.status(),
          state.status());
    stallLogged = stalled;
  }
}

package com.tidewell.tideq.cluster.hosting;

import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.raft.ReplicaStatus;
import java.util.Comparator;
import java.util.function.IntPredicate;

/**
 * Brings the leaders of one shard's groups together, on its preferred node if that is fit to lead.
 * It runs on every replica, and only leaders act.
 *
 * <p>The state's leader serves the shard, and cannot while its own stream replica is behind. So the
 * state's lead never goes to a node ahead of the stream's, and leaves one that the stream's does
 * not come to.
 */
public final class Steering {
  /** The most that a replica may lag and still take over without a noticeable pause. */
  private static final long CLOSE_ENTRIES = 1_000;

  /**
   * How long leaders may be apart before the stream's moves, and before the state's does instead.
   */
  private static final long FOLLOW_MILLIS = 200;

  private static final long YIELD_MILLIS = 3_000;

  /**
   * How long the preferred node must stay fit. It doubles each time that the lead soon comes back.
   */
  private static final long LEAST_TRIAL_MILLIS = 2_000;

  private static final long MOST_TRIAL_MILLIS = 300_000;
  private static final long FORGIVE_MILLIS = 30_000;

  /**
   * Shards go back one after another, each in its slot. A node that has just started runs a
   * leader's code slowly until it is compiled, and would stall under all its shards at once.
   */
  private static final long SLOT_MILLIS = 500;

  private static final int SLOTS = 16;

  /** For how long a condition has held at every tick. */
  private static final class Streak {
    private boolean holds;
    private long sinceMillis;

    long update(boolean condition, long now) {
      if (!holds) sinceMillis = now;
      holds = condition;
      return holds ? now - sinceMillis : -1;
    }
  }

  private final int self;
  private final int shard;
  private final Replica<?> stream;
  private final Replica<?> state;
  private final Streak apart = new Streak();
  private final Streak preferredFit = new Streak();
  private final Streak led = new Streak();
  private long trialMillis = LEAST_TRIAL_MILLIS;

  /** The node that the state's lead follows the stream's to, once that has arrived; or 0. */
  private int destination;

  /** The node that the state's lead was last offered to while the leaders have been apart, or 0. */
  private int offeredTo;

  Steering(int self, int shard, Replica<?> stream, Replica<?> state) {
    this.self = self;
    this.shard = shard;
    this.stream = stream;
    this.state = state;
    stream.onLeaderChange(this::followStream);
  }

  void tick(int preferred, long now) {
    long apartMillis = apart.update(stream.isLeader() != state.isLeader(), now);
    if (apartMillis < 0) offeredTo = 0;
    if (stream.isLeader() && apartMillis >= FOLLOW_MILLIS) handTo(stream, state.leader());
    // By now the stream's leader would have come, had this node's stream replica been current.
    if (state.isLeader() && apartMillis >= YIELD_MILLIS) {
      offeredTo = heirOfState();
      handTo(state, offeredTo);
      apart.update(false, now);
    }

    if (led.update(state.leader() == preferred, now) > FORGIVE_MILLIS)
      trialMillis = LEAST_TRIAL_MILLIS;
    boolean fit =
        preferred != self
            && stream.isLeader()
            && state.isLeader()
            && isFit(stream, preferred)
            && isFit(state, preferred);
    if (preferredFit.update(fit, now) >= trialMillis
        && Math.floorMod(now / SLOT_MILLIS - shard, SLOTS) == 0) {
      preferredFit.update(false, now);
      trialMillis = Math.min(2 * trialMillis, MOST_TRIAL_MILLIS);
      destination = preferred;
      stream.transferLeadership(preferred);
    }
  }

  private void followStream() {
    if (stream.leader() == 0) return;
    if (stream.leader() == destination) handTo(state, destination);
    destination = 0;
  }

  /** The stream's leader, unless its state replica is behind or has just failed to take over. */
  private int heirOfState() {
    int leader = stream.leader();
    if (leader != offeredTo && isFit(state, leader)) return leader;
    int third = fittest(state, node -> node != self && node != leader);
    return third != 0 ? third : leader;
  }

  /** The voter other than this node that is best placed to take the lead, or 0. */
  static int fittest(Replica<?> replica, int self) {
    return fittest(replica, node -> node != self);
  }

  private static int fittest(Replica<?> replica, IntPredicate eligible) {
    return replica.status().members().stream()
        .filter(member -> eligible.test(member.node()) && isFit(member))
        .min(Comparator.comparingLong(member -> member.lagEntries()))
        .map(member -> member.node())
        .orElse(0);
  }

  private void handTo(Replica<?> replica, int node) {
    if (node != self && isFit(replica, node)) replica.transferLeadership(node);
  }

  static boolean isFit(Replica<?> replica, int node) {
    return replica.status().members().stream()
        .anyMatch(member -> member.node() == node && isFit(member));
  }

  private static boolean isFit(ReplicaStatus.Member member) {
    return member.voter() && keepsUp(member);
  }

  /** Whether, as its leader sees it, the member is sound and close behind. */
  public static boolean keepsUp(ReplicaStatus.Member member) {
    return member.active() && !member.suspect() && member.lagEntries() <= CLOSE_ENTRIES;
  }
}

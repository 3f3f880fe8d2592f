package com.tidewell.tideq.cluster.hosting;

import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.cluster.placement.LeadPlan;
import com.tidewell.tideq.cluster.placement.Placement;
import com.tidewell.tideq.raft.Replica;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * This node's replicas of one shard's groups, or its replica of the catalog. It belongs to their
 * loop.
 */
final class Hosted {
  /** How long a group may lack a leader before it no longer keeps the node from being ready. */
  private static final long LEADERLESS_MILLIS = 10_000;

  /** A restarted node hears from a working leader within these. */
  private static final int GREETING_TICKS = 10;

  /** An election is over well within these. */
  private static final int ELECTION_TICKS = 30;

  /** By group. */
  final SortedMap<Integer, Replica<?>> replicas;

  /** Null for the catalog. */
  final @Nullable LocalShard local;

  final ShardPace pace = new ShardPace();

  private final int self;
  private final ShardLead lead;
  private final Runnable stopAndDrop;
  private final Set<Integer> confirmed = new HashSet<>();

  /** By group, the term in which it was first asked to hand over. */
  private final Map<Integer, Long> leftInTerm = new HashMap<>();

  /** Where the log of a stream that it leads ended at the last tick, and at the one before. */
  private long proposedIndex;

  private long dueIndex;
  private int openBarriers;
  private long ledMillis;
  private long leavesMillis;
  private volatile int leaderlessTicks;
  private volatile boolean caughtUp;
  private volatile boolean leaderless;

  Hosted(
      int self,
      SortedMap<Integer, Replica<?>> replicas,
      @Nullable LocalShard local,
      Runnable stopAndDrop,
      long nowMillis) {
    this.self = self;
    this.replicas = replicas;
    this.local = local;
    this.stopAndDrop = stopAndDrop;
    int shard = Groups.shardOf(replicas.firstKey());
    lead =
        new ShardLead(
            self, shard, replicas.firstEntry().getValue(), replicas.lastEntry().getValue());
    ledMillis = nowMillis;
  }

  /** Whether each replica has passed a barrier since it started. Safe for any thread. */
  boolean hasCaughtUp() {
    return caughtUp;
  }

  /**
   * Whether it is behind leaders that it hears from, or may hear from soon. Safe for any thread.
   */
  boolean isCatchingUp() {
    return !caughtUp && leaderlessTicks < GREETING_TICKS;
  }

  /** Safe for any thread. */
  boolean isLeaderless() {
    return leaderless;
  }

  /** Whether it has heard of no leader for longer than an election takes. Safe for any thread. */
  boolean isOutOfTouch() {
    return leaderlessTicks > ELECTION_TICKS;
  }

  void tick(LeadPlan plan, Placement placement, boolean declines, long now) {
    watchLeaders(now);
    if (local != null) pace.note(local.stream().replica().appliedIndex(), leads(), now);
    if (!caughtUp) catchUp();
    boolean isUnfit = local != null && (local.stream().isFilling() || local.engine().lacksAKey());
    lead.review(plan, placement, declines || isUnfit, false, now);
    lead.steer(now);
  }

  /** Call it once a tick. */
  Homecoming.Position position() {
    var stream = replicas.firstEntry().getValue();
    boolean isBackedUp = stream.appliedIndex() < dueIndex;
    dueIndex = proposedIndex;
    proposedIndex = stream.isLeader() ? stream.status().lastIndex() : 0;
    if (leads()) return isBackedUp ? Homecoming.Position.BACKED_UP : Homecoming.Position.LEADING;
    if (replicas.values().stream().allMatch(replica -> replica.leader() == 0))
      return Homecoming.Position.LEADERLESS;
    return caughtUp && replicas.values().stream().noneMatch(each -> each.succession().isBehind())
        ? Homecoming.Position.LEVEL
        : Homecoming.Position.BEHIND;
  }

  boolean leads() {
    return replicas.values().stream().anyMatch(replica -> replica.leader() == self);
  }

  /** It takes no more leads, and keeps those that it has until then. */
  void leaveAt(long millis) {
    leavesMillis = millis;
  }

  /**
   * Passes on every lead that another node can take. Returns whether any is still to go. One that
   * comes back stays, since the others are leaving too.
   *
   * @param willing gathers the nodes that would take some lead of this loop, as no cold one does
   */
  boolean handOver(LeadPlan plan, Placement placement, Set<Integer> willing, long now) {
    lead.review(plan, placement, true, true, now);
    placement.replicas().stream().filter(lead::isFit).forEach(willing::add);
    if (now < leavesMillis) return leads();
    for (var entry : replicas.entrySet()) {
      var replica = entry.getValue();
      if (replica.leader() != self) continue;
      long term = replica.term();
      if (leftInTerm.computeIfAbsent(entry.getKey(), _ -> term) != term) continue;
      // The state's lead follows the stream's.
      if (lead.handOver(
          replica, willing.contains(placement.preferred()) ? placement.preferred() : 0))
        return true;
    }
    return false;
  }

  void stopAndDrop() {
    stopAndDrop.run();
  }

  private void watchLeaders(long now) {
    boolean led = replicas.values().stream().allMatch(replica -> replica.leader() != 0);
    if (led) ledMillis = now;
    leaderlessTicks = led ? 0 : leaderlessTicks + 1;
    leaderless = now - ledMillis > LEADERLESS_MILLIS;
  }

  private void catchUp() {
    if (openBarriers > 0) return;
    replicas.forEach((group, replica) -> {
      if (replica.leader() == 0 || confirmed.contains(group)) return;
      openBarriers++;
      replica.barrier(passed -> {
        openBarriers--;
        if (passed && !replica.status().suspect()) confirmed.add(group);
        caughtUp = confirmed.size() == replicas.size();
      });
    });
  }
}

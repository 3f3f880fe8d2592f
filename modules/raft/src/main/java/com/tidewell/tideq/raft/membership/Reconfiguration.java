package com.tidewell.tideq.raft.membership;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.raft.MembershipGoal;
import com.tidewell.tideq.raft.log.RaftLog;
import com.tidewell.tideq.raft.membership.Membership.Seat;
import com.tidewell.tideq.raft.replica.Core;
import com.tidewell.tideq.raft.replication.Followers;
import com.tidewell.tideq.raft.replication.Leadership;
import java.util.function.Consumer;

/**
 * Takes a leader through the steps that {@link MembershipReconciler} gives, one at a time, so that
 * old and new majorities always overlap.
 *
 * <pre>
 * settled ── a step is appended ──▶ in force ── it commits ──▶ settled
 *
 * a node's seat:  LEARNER ──▶ (INCOMING) ──▶ VOTER ──▶ (OUTGOING) ──▶ none
 * </pre>
 *
 * <p>Invariant: <b>a step begins only once the last has committed, and every majority after it
 * shares a voter with every majority before.</b> If voters 1, 2, 3 became 1, 2, 4 in one step, then
 * 1 and 3 could elect one leader while 2 and 4 elected another. So a swap goes through the joint
 * seats, in brackets above.
 */
public final class Reconfiguration {
  private final Core<?> core;
  private final RaftLog log;
  private final Leadership leadership;
  private final Followers followers;

  /** A member that holds this much is at most two ticks behind. */
  private long recentCommit;

  private long commitAtLastTick;

  public Reconfiguration(Core<?> core, Leadership leadership, Followers followers) {
    this.core = core;
    log = core.log;
    this.leadership = leadership;
    this.followers = followers;
    recentCommit = log.lastIndex();
    commitAtLastTick = log.lastIndex();
  }

  /** See {@code Replica.reconfigure}. */
  public void pursue(MembershipGoal goal, Consumer<Boolean> done) {
    if (!mayChange() || step(goal) || !toward(goal).isReached())
      core.group.loop.execute(() -> done.accept(false));
    else core.barriers.add(done);
  }

  public void tick() {
    recentCommit = commitAtLastTick;
    commitAtLastTick = log.appliedIndex();
    if (log.membership().seats().containsValue(Seat.RETURNING)) stepUnasked();
    else advance();
  }

  public void advance() {
    if (followers.areJoint()) stepUnasked();
  }

  /**
   * Any leader ends a joint membership and seats returning voters unasked, so neither needs the
   * leader that began it, nor the catalog.
   */
  private void stepUnasked() {
    if (mayChange()) step(log.membership().ownGoal());
  }

  /** Before its own first commit, a leader may not know of a change that its predecessor began. */
  private boolean mayChange() {
    return leadership.isEstablished()
        && log.isMembershipCommitted()
        && !leadership.transfer.refusesProposals();
  }

  /** Returns whether a step was enabled. */
  @CanIgnoreReturnValue
  private boolean step(MembershipGoal goal) {
    var next = toward(goal).next();
    if (next.equals(log.membership())) return false;
    Invariant.check(next.overlaps(log.membership()), "%s cannot follow %s", next, log.membership());
    // A leader that stays a voter keeps every rule simple, so its successor removes it.
    if (next.isVoter(core.group.self)) leadership.appendMembership(next);
    else leadership.transfer.beginWithBest(0);
    return true;
  }

  private MembershipReconciler toward(MembershipGoal goal) {
    int self = core.group.self;
    return new MembershipReconciler(
        log.membership(), goal, self, this::isSound, node -> node == self || hasCaughtUp(node));
  }

  public boolean hasCaughtUp(int node) {
    var member = followers.find(node);
    return member != null && followers.isSound(member) && member.syncedIndex >= recentCommit;
  }

  private boolean isSound(int node) {
    var follower = followers.find(node);
    return node == core.group.self || (follower != null && followers.isSound(follower));
  }
}

package com.tidewell.tideq.raft;

import com.tidewell.tideq.raft.Membership.Seat;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Changes the membership by one seat at a time, so that old and new majorities always overlap. */
final class Reconfiguration {
  private record Change(long index, long expiresMillis, Consumer<Boolean> done) {}

  private final Core<?> core;
  private final RaftLog log;
  private final Leadership leadership;
  private final Followers followers;
  private @Nullable Change change;

  /** A learner that holds this much is at most two ticks behind. */
  private long recentCommit;

  private long commitAtLastTick;

  Reconfiguration(Core<?> core, Leadership leadership, Followers followers) {
    this.core = core;
    log = core.log;
    this.leadership = leadership;
    this.followers = followers;
    recentCommit = log.lastIndex();
    commitAtLastTick = log.lastIndex();
  }

  void addLearner(int node, Consumer<Boolean> done) {
    var current = log.membership();
    change(current.seats().containsKey(node) ? current : current.with(node, Seat.LEARNER), done);
  }

  void promote(int node, Consumer<Boolean> done) {
    if (log.membership().isVoter(node) || hasCaughtUp(node))
      change(log.membership().with(node, Seat.VOTER), done);
    else answer(done, false);
  }

  void remove(int node, Consumer<Boolean> done) {
    if (node != core.group.self) {
      change(log.membership().with(node, null), done);
      return;
    }
    // A leader that stays a voter keeps every rule simple, so its successor removes it.
    leadership.handOver.beginWithBest(0);
    answer(done, false);
  }

  void tick() {
    recentCommit = commitAtLastTick;
    commitAtLastTick = log.appliedIndex();
    if (change != null && core.group.loop.nowMillis() >= change.expiresMillis) finish(false);
    log.membership()
        .seats()
        .forEach((node, seat) -> {
          if (seat == Seat.RETURNING) promote(node, _ -> {});
        });
  }

  void advance() {
    if (change != null && log.appliedIndex() >= change.index) finish(true);
  }

  void finish(boolean committed) {
    if (change != null) answer(change.done, committed);
    change = null;
  }

  private void change(Membership next, Consumer<Boolean> done) {
    // Before its own first commit, a leader may not know of a change that its predecessor began.
    if (!leadership.isEstablished() || !log.isMembershipCommitted() || change != null) {
      answer(done, false);
    } else if (next.equals(log.membership())) {
      core.barriers.add(done);
    } else if (leadership.handOver.refusesProposals() || !next.hasMajority(this::isSound)) {
      answer(done, false);
    } else {
      leadership.appendMembership(next);
      change = new Change(log.lastIndex(), core.group.requestExpiryMillis(), done);
    }
  }

  private boolean hasCaughtUp(int node) {
    var learner = followers.find(node);
    return learner != null && followers.isSound(learner) && learner.syncedIndex >= recentCommit;
  }

  private boolean isSound(int node) {
    var follower = followers.find(node);
    return node == core.group.self || (follower != null && followers.isSound(follower));
  }

  private void answer(Consumer<Boolean> done, boolean outcome) {
    core.group.loop.execute(() -> done.accept(outcome));
  }
}

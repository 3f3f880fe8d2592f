package com.tidewell.tideq.raft;

import com.tidewell.tideq.raft.Message.TakeOver;
import org.jspecify.annotations.Nullable;

/**
 * Passes leadership on. Proposals go on while the successor catches up, and are refused only for
 * the last step, in which it gets the rest of the log and is told to campaign.
 */
final class HandOver {
  private final Core<?> core;
  private final Group group;
  private final RaftLog log;
  private final Followers followers;
  private @Nullable Progress successor;
  private long goalIndex;
  private int ticksLeft;
  private boolean closing;

  HandOver(Core<?> core, Followers followers) {
    this.core = core;
    group = core.group;
    log = core.log;
    this.followers = followers;
  }

  boolean refusesProposals() {
    return closing;
  }

  void begin(int node) {
    var follower = followers.find(node);
    if (closing || follower == null || !isFit(follower)) return;
    successor = follower;
    goalIndex = log.appliedIndex();
    ticksLeft = group.ticks(group.settings.requestMillis());
    advance();
  }

  /** Picks the fit voter with the longest log, if it has synced more than that. */
  void beginWithBest(long beyondIndex) {
    Progress best = null;
    for (var follower : followers.all()) {
      if (isFit(follower) && follower.syncedIndex > (best == null ? beyondIndex : best.syncedIndex))
        best = follower;
    }
    if (best != null) begin(best.node);
  }

  void tick() {
    if (successor != null && (--ticksLeft <= 0 || !isFit(successor))) {
      successor = null;
      closing = false;
    }
    // A follower that is ahead of this disk shows that the stall is not everyone's.
    if (successor == null && group.isDiskStalled()) beginWithBest(log.syncedIndex());
    if (successor == null && isWorseOff(group.storage.roomBytes())) beginWithBest(0);
  }

  void advance() {
    if (successor == null || successor.syncedIndex < goalIndex) return;
    if (!closing) {
      closing = true;
      ticksLeft = group.electionTicks();
    }
    if (Math.min(successor.syncedIndex, log.appliedIndex()) == log.lastIndex()) {
      group.sendUrgent(successor.node, new TakeOver(core.term()));
    }
  }

  private boolean isFit(Progress follower) {
    return follower.voter && followers.isSound(follower) && !isWorseOff(follower.roomBytes);
  }

  /** Whether a member with that much room is full, while a majority can take messages. */
  private boolean isWorseOff(long roomBytes) {
    return roomBytes == 0 && followers.roomOfMajority() > 0;
  }
}

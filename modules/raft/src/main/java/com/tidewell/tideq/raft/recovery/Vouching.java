package com.tidewell.tideq.raft.recovery;

import com.tidewell.tideq.raft.message.Message.Vouch;
import com.tidewell.tideq.raft.replica.Core;
import com.tidewell.tideq.raft.replication.Followers;
import com.tidewell.tideq.raft.replication.HeartbeatRounds;
import com.tidewell.tideq.raft.replication.Progress;
import java.util.function.Predicate;

/**
 * How a leader ends a follower's suspicion.
 *
 * <p>The suspect may have voted for anyone, in any term. Once every other voter has confirmed this
 * leader in a round begun afterwards, none of them is a candidate or leader of a later term, so no
 * forgotten vote can matter. And whatever the suspect acknowledged and was committed is in this
 * leader's log, so holding all of that log makes good its forgotten entries.
 */
public final class Vouching {
  private final Core<?> core;
  private final Followers followers;
  private final HeartbeatRounds rounds;

  public Vouching(Core<?> core, Followers followers, HeartbeatRounds rounds) {
    this.core = core;
    this.followers = followers;
    this.rounds = rounds;
  }

  public void tick() {
    for (var follower : followers.all()) {
      if (follower.trust != Trust.TRUSTED) advance(follower);
      else if (follower.incarnation != 0 && follower.silentTicks <= 1) noteLed(follower);
    }
  }

  /** For a leader that can commit nothing yet, as after a reboot of all, and whose clock runs. */
  public void hurry(Progress answering) {
    if (answering.doubtRound == 0) {
      answering.doubtRound = rounds.next();
      rounds.begin();
    }
    for (var follower : followers.all()) {
      if (follower.trust != Trust.TRUSTED && follower.doubtRound != 0) advance(follower);
    }
  }

  private void advance(Progress suspect) {
    if (suspect.doubtRound == 0) suspect.doubtRound = rounds.next();
    if (suspect.vouchIndex == 0 && isConfirmed(suspect)) suspect.vouchIndex = core.log.lastIndex();
    if (suspect.vouchIndex != 0 && suspect.syncedIndex >= suspect.vouchIndex) {
      noteLed(suspect);
      core.group.sendUrgent(
          suspect.node, new Vouch(core.term(), suspect.incarnation, suspect.vouchIndex));
    }
  }

  private void noteLed(Progress follower) {
    core.group.rollbackDetector.noteLed(follower.node, core.group.id);
  }

  private boolean isConfirmed(Progress suspect) {
    Predicate<Progress> confirmed = follower -> follower.round >= suspect.doubtRound;
    if (!suspect.voter) {
      // Nothing rests on a learner, so it can replace a voter that will never answer again.
      return core.isEstablishedLeader()
          && core.log.isMembershipCommitted()
          && followers.majority(confirmed.and(Progress::counts));
    }
    return followers.everyVoter(confirmed)
        && followers.majority(follower -> follower.trust != Trust.LOST);
  }
}

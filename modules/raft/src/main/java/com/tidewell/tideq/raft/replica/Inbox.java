package com.tidewell.tideq.raft.replica;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.MalformedException;
import com.tidewell.tideq.raft.log.IdleTime;
import com.tidewell.tideq.raft.message.Append;
import com.tidewell.tideq.raft.message.Message;
import com.tidewell.tideq.raft.message.Message.Ancestry;
import com.tidewell.tideq.raft.message.Message.Awaits;
import com.tidewell.tideq.raft.message.Message.Chunk;
import com.tidewell.tideq.raft.message.Message.Commit;
import com.tidewell.tideq.raft.message.Message.Digest;
import com.tidewell.tideq.raft.message.Message.DigestRequest;
import com.tidewell.tideq.raft.message.Message.FromLeader;
import com.tidewell.tideq.raft.message.Message.Hail;
import com.tidewell.tideq.raft.message.Message.Heartbeat;
import com.tidewell.tideq.raft.message.Message.NewerTerm;
import com.tidewell.tideq.raft.message.Message.Offer;
import com.tidewell.tideq.raft.message.Message.Owed;
import com.tidewell.tideq.raft.message.Message.Present;
import com.tidewell.tideq.raft.message.Message.Pull;
import com.tidewell.tideq.raft.message.Message.ReadReply;
import com.tidewell.tideq.raft.message.Message.Refusal;
import com.tidewell.tideq.raft.message.Message.Tail;
import com.tidewell.tideq.raft.message.Message.TakeOver;
import com.tidewell.tideq.raft.message.Message.ToLeader;
import com.tidewell.tideq.raft.message.Message.Vitals;
import com.tidewell.tideq.raft.message.Message.Vote;
import com.tidewell.tideq.raft.message.Message.VoteRequest;
import com.tidewell.tideq.raft.message.Message.Vouch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes what happens to a replica (messages, ticks, lost links) to the part that it concerns. */
final class Inbox {
  private static final Logger LOG = LoggerFactory.getLogger(Inbox.class);

  private final Core<?> core;
  private final Group group;
  private final StallLog stalls;
  private final IdleTime idleTime;

  Inbox(Core<?> core) {
    this.core = core;
    group = core.group;
    stalls = new StallLog(core);
    idleTime = new IdleTime(core);
    core.rollCall.begin();
  }

  void receive(int node, Decoder in) {
    core.prefetch();
    if (core.divergence.hasDiverged()) return;
    Message message;
    try {
      message = Message.decode(in, group.scratch);
    } catch (MalformedException e) {
      LOG.warn("Group {} dropped a message from node {}: {}", group.id, node, e.getMessage());
      return;
    }
    core.suspicion.refresh();
    core.rollCall.beginAgainAfterBreak();
    if (node != core.leader() && core.divergence.turnsAway(node, message)) return;
    if (message.term() > core.term()) core.enterTerm(message.term(), 0);
    if (message.term() == core.term() || isForAnyTerm(message)) {
      dispatch(node, message);
    } else if (message instanceof Heartbeat || message instanceof VoteRequest) {
      if (message instanceof Heartbeat) core.election.watch.heardDeposed(node);
      group.sendUrgent(node, new NewerTerm(core.term()));
    }
  }

  private static boolean isForAnyTerm(Message message) {
    return message instanceof Hail || message instanceof Present || message instanceof Awaits;
  }

  void linkLost(int node) {
    if (core.divergence.hasDiverged()) return;
    core.rollCall.linkLost(node);
    var leadership = core.leadership();
    if (leadership != null) {
      leadership.linkLost(node);
      leadership.transfer.linkLost(node);
    } else if (node == core.leader()) {
      core.election.leaderLinkLost();
    }
  }

  void tick() {
    if (core.divergence.hasDiverged()) {
      core.withdraw();
      core.donor.dropAll();
      core.logPin.tick();
      return;
    }
    core.suspicion.refresh();
    core.rollCall.beginAgainAfterBreak();
    core.suspicion.tick();
    core.rollCall.tick();
    core.proposals.tick();
    core.barriers.tick();
    core.puller.tick();
    core.verifier.tick();
    core.logPin.tick();
    core.log.boundWindow();
    idleTime.tick();
    core.divergence.tick();
    var leadership = core.leadership();
    if (leadership != null) {
      leadership.tick();
    } else {
      core.following.tick();
      core.election.tick();
    }
    core.donor.tick();
    core.succession.tick();
    stalls.tick();
  }

  private void dispatch(int node, Message message) {
    switch (message) {
      case FromLeader fromLeader -> fromLeader(node, fromLeader);
      case ToLeader toLeader -> {
        var leadership = core.leadership();
        if (leadership != null) leadership.receive(node, toLeader);
      }
      case VoteRequest request -> core.election.onVoteRequest(node, request);
      case Vote vote -> core.election.onVote(node, vote);
      case Vitals vitals -> core.succession.onVitals(node, vitals);
      case DigestRequest request -> core.verifier.onRequest(node, request);
      case Digest digest -> core.verifier.onDigest(node, digest);
      case Hail hail -> core.rollCall.onHail(node, hail);
      case Tail tail -> core.rollCall.onTail(tail);
      case Present present -> core.rollCall.onPresent(node, present);
      case Ancestry ancestry -> core.divergence.onAncestry(node, ancestry);
      case Pull pull -> core.donor.onPull(node, pull);
      case Chunk chunk -> {
        if (node == core.leader()) core.election.watch.heard(node);
        core.puller.onChunk(node, chunk);
      }
      case Awaits awaits -> core.logPin.onAwaits(node, awaits);
      case NewerTerm _ -> {}
    }
  }

  private void fromLeader(int leader, FromLeader message) {
    int known = core.leaderOfTerm();
    if (known != 0 && known != leader) {
      core.divergence.onTwoLeaders(known, leader);
      return;
    }
    core.election.watch.heard(leader);
    core.follow(leader);
    switch (message) {
      case Append append -> core.following.onAppend(leader, append);
      case Heartbeat heartbeat -> {
        core.election.onHeartbeat(heartbeat);
        core.succession.onHeartbeat(heartbeat);
        core.divergence.onHeartbeat(leader);
        core.following.onHeartbeat(leader, heartbeat);
      }
      case Commit commit -> core.following.learnCommit(commit.index());
      case ReadReply reply -> {
        core.following.learnCommit(reply.index());
        core.barriers.answered(reply.id(), reply.index());
      }
      case Refusal refusal -> core.proposals.onRefusal(refusal);
      case TakeOver _ -> core.election.onTakeOver();
      case Vouch vouch -> core.suspicion.onVouch(leader, vouch);
      case Owed owed -> core.following.onOwed(owed);
      case Offer offer -> core.puller.onOffer(offer);
    }
  }
}

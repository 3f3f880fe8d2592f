package com.tidewell.tideq.raft.recovery;

import com.tidewell.tideq.raft.Terms;
import com.tidewell.tideq.raft.message.Message.Vouch;
import com.tidewell.tideq.raft.replica.Core;
import com.tidewell.tideq.raft.replica.Group;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether this replica may have forgotten a vote or an entry. {@link Vouching} ends that, as may a
 * {@link Proof}.
 */
public final class Suspicion {
  private static final Logger LOG = LoggerFactory.getLogger(Suspicion.class);

  private final Core<?> core;
  private final Group group;
  private Doubts doubts;
  private long incarnation;
  private volatile boolean awaitsProof;
  private volatile boolean hasGoneBack;

  /** What it was before a clearing that is not yet synced. */
  private Trust untilSynced = Trust.TRUSTED;

  public Suspicion(Core<?> core) {
    this.core = core;
    group = core.group;
    doubts = group.rollbackDetector.doubts(group.id);
    incarnation = Group.randomId(group.loop);
  }

  /** Takes up what the node has found out since. It runs before any message is handled. */
  public void refresh() {
    var current = group.rollbackDetector.doubts(group.id);
    if (!current.equals(doubts)) takeUp(current);
    if (core.hardStateLog.cleared().copies() < doubts.copies()) acceptProof();
  }

  public void tick() {
    hasGoneBack = group.rollbackDetector.hasGoneBackSince(core.hardStateLog.cleared());
    awaitsProof = core.leader() == 0 && trust() == Trust.COPIED;
  }

  /** See {@code Replica.awaitsProof}. As of the last tick, and safe for any thread. */
  public boolean awaitsProof() {
    return awaitsProof && !core.divergence.hasDiverged();
  }

  /** See {@code Replica.hasGoneBack}. As of the last tick, and safe for any thread. */
  public boolean hasGoneBack() {
    return hasGoneBack;
  }

  private void takeUp(Doubts raised) {
    doubts = raised;
    if (!isSuspect()) return;
    incarnation = Group.randomId(group.loop);
    core.withdraw();
  }

  /** The replica goes on as after a crash. A peer that has seen more can still object. */
  private void acceptProof() {
    var cleared = core.hardStateLog.cleared();
    if (!group.rollbackDetector.proof().covers(cleared, doubts)) return;
    core.hardStateLog.clear(cleared.withCopies(doubts.copies()), core.hardStateLog.state().vote());
    if (isSuspect()) return;
    core.rollCall.beginAgain();
    core.election.hurry();
  }

  public Trust trust() {
    if (isOfEarlierEra() || core.divergence.hasDiverged()) return Trust.LOST;
    var trust = doubts.trustOf(core.hardStateLog.cleared());
    return trust == Trust.TRUSTED ? untilSynced : trust;
  }

  public boolean isSuspect() {
    return trust() != Trust.TRUSTED;
  }

  /** Whether a loss has been accepted since this log was written, which makes it worthless. */
  public boolean isOfEarlierEra() {
    return !Terms.sameEra(core.term(), core.log.lastTerm());
  }

  public long incarnation() {
    return incarnation;
  }

  public void onVouch(int leader, Vouch vouch) {
    if (vouch.incarnation() != incarnation || core.following.syncedIndex() < vouch.index()) return;
    if (untilSynced != Trust.TRUSTED) return;
    // Were it to look sound now, a power cut could make it lost again just as a peer is replaced.
    untilSynced = trust();
    clear(leader);
    group.whenSynced(() -> {
      if (untilSynced == Trust.TRUSTED) return;
      untilSynced = Trust.TRUSTED;
      core.following.acknowledge();
    });
  }

  public void clear(int leader) {
    if (doubts.trustOf(core.hardStateLog.cleared()) == Trust.TRUSTED) return;
    LOG.info("Node {} is trusted in group {}", group.self, group.id);
    core.hardStateLog.clear(doubts.withSoundFrom(group.rollbackDetector.boot()), leader);
  }
}

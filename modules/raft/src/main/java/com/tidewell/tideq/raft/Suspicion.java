package com.tidewell.tideq.raft;

import com.tidewell.tideq.raft.Message.Vouch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Whether this replica may have forgotten a vote or an entry. {@link Vouching} ends that. */
final class Suspicion {
  private static final Logger LOG = LoggerFactory.getLogger(Suspicion.class);

  private final Core<?> core;
  private final Group group;
  private Doubts doubts;
  private long incarnation;

  /** What it was before a clearing that is not yet synced. */
  private Trust untilSynced = Trust.TRUSTED;

  Suspicion(Core<?> core) {
    this.core = core;
    group = core.group;
    doubts = group.witness.doubts(group.id);
    incarnation = Group.randomId(group.loop);
  }

  /** Takes up a doubt that the node has raised since. It runs before any message is handled. */
  void refresh() {
    var current = group.witness.doubts(group.id);
    if (current.equals(doubts)) return;
    doubts = current;
    if (!isSuspect()) return;
    incarnation = Group.randomId(group.loop);
    core.withdraw();
  }

  Trust trust() {
    if (isOfEarlierEra()) return Trust.LOST;
    var trust = doubts.trustOf(core.promises.cleared());
    return trust == Trust.TRUSTED ? untilSynced : trust;
  }

  boolean isSuspect() {
    return trust() != Trust.TRUSTED;
  }

  /** Whether a loss has been accepted since this log was written, which makes it worthless. */
  boolean isOfEarlierEra() {
    return !Terms.sameEra(core.term(), core.log.lastTerm());
  }

  long incarnation() {
    return incarnation;
  }

  void onVouch(int leader, Vouch vouch) {
    if (vouch.incarnation() != incarnation || core.following.syncedIndex() < vouch.index()) return;
    if (untilSynced != Trust.TRUSTED) return;
    // Were it to look sound now, a power cut could make it suspect again just as a peer is
    // replaced.
    untilSynced = trust();
    clear(leader);
    group.whenSynced(() -> untilSynced = Trust.TRUSTED);
  }

  void clear(int leader) {
    if (doubts.trustOf(core.promises.cleared()) == Trust.TRUSTED) return;
    LOG.info("Node {} is trusted in group {}", group.self, group.id);
    core.promises.clear(doubts.withSoundFrom(group.witness.boot()), leader);
  }
}

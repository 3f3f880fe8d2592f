package com.tidewell.tideq.raft.replication;

import com.tidewell.tideq.raft.StateMachine;
import com.tidewell.tideq.raft.Terms;
import com.tidewell.tideq.raft.election.Succession;
import com.tidewell.tideq.raft.log.RaftLog;
import com.tidewell.tideq.raft.message.Message.Commit;
import com.tidewell.tideq.raft.message.Message.Offer;
import com.tidewell.tideq.raft.message.Message.Owed;
import com.tidewell.tideq.raft.message.Message.Reject;
import com.tidewell.tideq.raft.recovery.Divergence;
import com.tidewell.tideq.raft.replica.Core;
import com.tidewell.tideq.raft.replica.Group;
import com.tidewell.tideq.raft.replication.Progress.Mode;

/**
 * Brings each follower's log up to the leader's, with one append a turn while it keeps up. One that
 * lacks committed entries gets them in the background and at a pace, unless commits wait for it.
 *
 * <pre>
 * STREAMING ── refused, silent or restarted ──▶ PROBING ── the log cannot help ──▶ SNAPSHOT
 *     ▲                                            │                                  │
 *     └─────────── the follower agrees ────────────┴──────────────────────────────────┘
 * </pre>
 *
 * <p>Invariant: <b>a follower takes entries only after one that it shares with the leader, and no
 * applied entry is ever replaced.</b> {@code Following} checks the first for itself, and {@link
 * RaftLog} asserts the second. {@link Leadership} commits an entry of its own term once a majority
 * of trusted voters have synced it. Were it to count an unsynced copy, one power cut could elect a
 * leader that lacks an acknowledged send.
 */
final class Replication {
  /** Room that another program took may be back by then, and the log is cheaper than a snapshot. */
  private static final long STARVED_MILLIS = 5_000;

  /**
   * For so long after a follower's return, it gets no more than a tight budget allows. By then it
   * has taken some leads off this node.
   */
  static final long RESPITE_MILLIS = 15_000;

  /** Pages pass through a database at both ends, so each byte costs more than one of the log. */
  private static final int SNAPSHOT_BYTE_COST = 2;

  private final Group group;
  private final StateMachine<?> machine;
  private final boolean retainsCommands;
  private final Succession succession;
  private final Divergence divergence;
  private final RaftLog log;
  private final Followers followers;
  private final long term;
  private final EntryReader reader;
  private final Runnable feedAll = this::feedAll;
  private final Runnable feedSoon = this::feedSoon;
  private boolean feedDue;
  private boolean ended;

  Replication(Core<?> core, Followers followers) {
    group = core.group;
    log = core.log;
    machine = core.machine;
    succession = core.succession;
    divergence = core.divergence;
    retainsCommands = core.machine.retainsCommands();
    term = core.term();
    this.followers = followers;
    reader = new EntryReader(group, log);
  }

  /** Sends, at the end of the turn, whatever there is to send by then. */
  void feedSoon() {
    if (feedDue) return;
    feedDue = true;
    group.loop.atEndOfTurn(feedAll);
  }

  /** Most acknowledgements leave nothing to send. */
  void feedSoonIfOwed() {
    for (var follower : followers.all()) {
      if (follower.nextIndex <= log.lastIndex() || awaitsCommit(follower)) feedSoon();
    }
  }

  void onReject(Progress follower, Reject reject) {
    boolean current =
        switch (follower.mode) {
          case STREAMING ->
              reject.previousIndex() > follower.syncedIndex || follower.syncedIndex == 0;
          case PROBING ->
              reject.previousIndex() == follower.nextIndex - 1
                  || isOvertakenByBase(follower, reject);
          case SNAPSHOT -> false;
        };
    if (!current) return;
    long candidate = log.window().newestWithTermAtMost(reject.hintIndex(), reject.hintTerm());
    if (candidate < log.baseIndex()) {
      offerSnapshot(follower, Math.max(1, log.baseIndex()));
    } else if (isSnapshotCheaper(candidate)) {
      offerSnapshot(follower, log.appliedIndex());
    } else {
      follower.nextIndex = candidate + 1;
      follower.enter(Mode.PROBING);
      probe(follower);
    }
  }

  /**
   * Probes at the base move on with it, so an answer that takes over a tick is never the latest.
   */
  private boolean isOvertakenByBase(Progress follower, Reject reject) {
    long probedIndex = follower.nextIndex - 1;
    return reject.previousIndex() < probedIndex && probedIndex <= log.baseIndex();
  }

  /**
   * Where consumers keep up, nearly all the bodies in the log that a follower has missed are dead.
   */
  private boolean isSnapshotCheaper(long heldIndex) {
    long logBytes = log.window().bytesBetween(heldIndex, log.appliedIndex());
    return (logBytes - group.settings.inFlightBytes()) / SNAPSHOT_BYTE_COST
        > machine.snapshotBytes();
  }

  /** Spares the reading and sending of entries for a follower that is not there to take them. */
  void suspend(Progress follower) {
    if (follower.mode == Mode.STREAMING) follower.enter(Mode.PROBING);
  }

  void tick(boolean isFull) {
    for (var follower : followers.all()) {
      boolean stuck =
          follower.syncedIndex == follower.syncedAtLastTick
              && follower.syncedIndex < follower.nextIndex - 1;
      follower.syncedAtLastTick = follower.syncedIndex;
      boolean starved =
          follower.mode != Mode.SNAPSHOT
              && follower.nextIndex <= log.appliedIndex()
              && isLeftOut(follower);
      follower.starvedTicks = starved ? follower.starvedTicks + 1 : 0;
      if (follower.mode == Mode.STREAMING) {
        follower.isBeingRestored &= follower.nextIndex <= log.appliedIndex();
        tellOwed(follower);
      }
      if (follower.silentTicks >= group.electionTicks()) {
        suspend(follower);
        follower.respiteEndMillis = group.loop.nowMillis() + RESPITE_MILLIS;
      } else if (follower.mode == Mode.SNAPSHOT) {
        offerSnapshot(follower, Math.max(follower.neededIndex, log.baseIndex()));
      } else if (follower.starvedTicks > group.ticks(STARVED_MILLIS)) {
        // What would free its disk lies behind entries that it cannot take. A snapshot skips them.
        offerSnapshot(follower, log.appliedIndex());
      } else if (stuck || follower.mode == Mode.PROBING) {
        probe(follower);
      }
      long backlog =
          follower.mode == Mode.STREAMING && !starved
              ? log.appliedIndex() + 1 - follower.nextIndex
              : 0;
      if (backlog <= 0) follower.floor.reset();
      // The throttle is for an equal. A sick node must not set the pace.
      boolean sick = backlog > 0 && succession.isFarSlower(follower.node);
      follower.catchUpThrottle.tick(
          log.lastIndex(), follower.syncedIndex, sick ? 0 : backlog, isFull);
    }
    feedSoon();
  }

  /** It queues behind what was sent before, so it is refused only if some of that was lost. */
  void probe(Progress follower) {
    follower.nextIndex = Math.max(follower.nextIndex, log.baseIndex() + 1);
    if (follower.mode == Mode.PROBING) tellOwed(follower);
    send(follower);
  }

  /**
   * Whether the follower's disk has no room for what it lacks. While the majority has none either,
   * new entries are small and may need this follower, so it gets those unless it is behind. If
   * nothing can commit without it, it also gets what it lacks, if that fits before its disk is
   * spent.
   */
  boolean isLeftOut(Progress follower) {
    return follower.exhausted
        && retainsCommands
        && (follower.nextIndex <= log.appliedIndex()
            ? !isUrgent() || !canBecomeLevel(follower)
            : followers.roomOfMajority() > 0);
  }

  /** To take a part of it would only use up the room that the node's other groups need. */
  private boolean canBecomeLevel(Progress follower) {
    // A new leader may hear a rejection first, which says nothing of the disk.
    if (retainsCommands && follower.incarnation == 0) return false;
    if (!follower.exhausted || !retainsCommands) return true;
    long lackedBytes =
        isFedFromLog(follower)
            ? log.window().bytesBetween(follower.nextIndex - 1, log.lastIndex())
            : group.storage.retainedBytes() - follower.retainedBytes;
    return Math.max(0, lackedBytes) < follower.unspentBytes;
  }

  private boolean isFedFromLog(Progress follower) {
    return follower.mode != Mode.SNAPSHOT && follower.nextIndex > log.baseIndex();
  }

  /** Only the follower sees all of its groups, so it shares out its room: {@link CatchUpLine}. */
  private void tellOwed(Progress follower) {
    if (!retainsCommands) return;
    boolean whole = !isFedFromLog(follower);
    if (!whole && follower.nextIndex > log.appliedIndex()) return;
    long bytes =
        whole
            ? group.storage.retainedBytes()
            : log.window().bytesBetween(follower.nextIndex - 1, log.lastIndex());
    group.send(follower.node, new Owed(term, bytes, whole, isUrgent()));
  }

  void end() {
    ended = true;
  }

  private void feedAll() {
    feedDue = false;
    if (ended || group.isClosed()) return;
    for (var follower : followers.all()) feed(follower);
  }

  private void feed(Progress follower) {
    while (canTakeMore(follower)) {
      if (follower.nextIndex <= log.appliedIndex() && !isUrgent()) {
        feedInBackground(follower);
        break;
      }
      sendBatch(follower);
    }
    // Otherwise the commit waits for the next append or heartbeat, which spares a wake-up.
    if (awaitsCommit(follower)) {
      follower.toldCommit = log.appliedIndex();
      group.send(follower.node, new Commit(term, follower.toldCommit));
    }
  }

  private boolean isUrgent() {
    return followers.needCatchUp(log.appliedIndex());
  }

  private void feedInBackground(Progress follower) {
    if (follower.inLine || !(isOwed(follower) || hasWindow(follower))) return;
    follower.inLine = true;
    group.loop.inBackground(
        group.whileOpen(() -> {
          follower.inLine = false;
          if (ended || !follower.equals(followers.find(follower.node))) return;
          if (canTakeMore(follower)) catchUp(follower);
          if (follower.nextIndex > log.appliedIndex())
            group.scratch.catchUpWindow.withdraw(follower);
          feed(follower);
        }));
  }

  private void catchUp(Progress follower) {
    boolean isOwed = isOwed(follower);
    if (!isOwed && !hasWindow(follower)) return;
    long previous = follower.nextIndex - 1;
    sendBatch(follower);
    long entries = follower.nextIndex - 1 - previous;
    if (entries == 0) return;
    long bytes = log.window().bytesBetween(previous, follower.nextIndex - 1);
    group.catchUpBudget.spend(entries, bytes, group.loop.nowMillis());
    if (isOwed) follower.floor.take(entries);
    else group.scratch.catchUpWindow.add(follower, bytes, group.loop.nowMillis());
  }

  private boolean isOwed(Progress follower) {
    boolean isSpared = isInRespite(follower) && group.catchUpBudget.isTight();
    return !isSpared && follower.floor.isDue(log.lastIndex());
  }

  private boolean isInRespite(Progress follower) {
    return group.loop.nowMillis() < follower.respiteEndMillis && !isUrgent();
  }

  private boolean hasWindow(Progress follower) {
    return group.scratch.catchUpWindow.hasRoom(follower, group, group.loop.nowMillis());
  }

  private void sendBatch(Progress follower) {
    if (follower.nextIndex <= log.baseIndex()) {
      offerSnapshot(follower, log.baseIndex());
      return;
    }
    var batch = group.scratch.appendOut.entries;
    reader.gather(follower.nextIndex, follower.readAhead, batch);
    if (!batch.isEmpty()) {
      send(follower);
      int mostEntries =
          isInRespite(follower) ? group.catchUpBudget.readsAhead() : Integer.MAX_VALUE;
      follower.readAhead.advanceTo(follower.nextIndex, mostEntries, feedSoon);
    } else if (follower.readAhead.isUnreadable(follower.nextIndex)) {
      offerSnapshot(follower, follower.nextIndex);
    } else {
      follower.readAhead.begin(follower.nextIndex, feedSoon);
    }
  }

  private boolean awaitsCommit(Progress follower) {
    return follower.toldCommit < Math.min(follower.awaitedIndex, log.appliedIndex());
  }

  private boolean canTakeMore(Progress follower) {
    return follower.mode == Mode.STREAMING
        && follower.nextIndex <= log.lastIndex()
        && !follower.readAhead.isAwaited(follower.nextIndex)
        && !isLeftOut(follower)
        && follower.inFlightBytes(log.window()) < group.settings.inFlightBytes()
        && !group.peers.isCongested(follower.node);
  }

  /** Sends the entries that have been gathered, if any. */
  private void send(Progress follower) {
    if (!follower.toldAncestry || follower.mode == Mode.PROBING) divergence.tell(follower.node);
    follower.toldAncestry = true;
    long previous = follower.nextIndex - 1;
    follower.toldCommit = log.appliedIndex();
    var append = group.scratch.appendOut;
    append.set(term, previous, log.window().term(previous), follower.toldCommit);
    group.send(follower.node, append);
    follower.nextIndex += append.entries.size();
    reader.release(previous + 1, append.entries);
  }

  private void offerSnapshot(Progress follower, long neededIndex) {
    follower.enter(Mode.SNAPSHOT);
    follower.neededIndex = neededIndex;
    follower.isBeingRestored = true;
    // A refusal can come before the first acknowledgement, and says nothing of the follower's disk.
    boolean urgent = follower.incarnation != 0 && isUrgent() && canBecomeLevel(follower);
    if (Terms.lossesAccepted(term) > 0) divergence.tell(follower.node);
    tellOwed(follower);
    group.send(follower.node, new Offer(term, neededIndex, urgent));
  }
}

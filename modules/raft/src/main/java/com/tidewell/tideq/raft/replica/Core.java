package com.tidewell.tideq.raft.replica;

import com.tidewell.tideq.base.Prefetchable;
import com.tidewell.tideq.raft.Epoch;
import com.tidewell.tideq.raft.Founders;
import com.tidewell.tideq.raft.StateMachine;
import com.tidewell.tideq.raft.Terms;
import com.tidewell.tideq.raft.Upcoming;
import com.tidewell.tideq.raft.Waiter;
import com.tidewell.tideq.raft.election.Election;
import com.tidewell.tideq.raft.election.Succession;
import com.tidewell.tideq.raft.log.HardState;
import com.tidewell.tideq.raft.log.HardStateLog;
import com.tidewell.tideq.raft.log.LogClock;
import com.tidewell.tideq.raft.log.LogEntry;
import com.tidewell.tideq.raft.log.RaftLog;
import com.tidewell.tideq.raft.log.SnapshotPoint;
import com.tidewell.tideq.raft.membership.Membership;
import com.tidewell.tideq.raft.recovery.Divergence;
import com.tidewell.tideq.raft.recovery.RollCall;
import com.tidewell.tideq.raft.recovery.Suspicion;
import com.tidewell.tideq.raft.replication.Barriers;
import com.tidewell.tideq.raft.replication.Following;
import com.tidewell.tideq.raft.replication.Leadership;
import com.tidewell.tideq.raft.replication.LogPin;
import com.tidewell.tideq.raft.replication.Proposals;
import com.tidewell.tideq.raft.snapshot.SnapshotDonor;
import com.tidewell.tideq.raft.snapshot.SnapshotPuller;
import com.tidewell.tideq.raft.snapshot.Tables;
import com.tidewell.tideq.raft.snapshot.Tap;
import com.tidewell.tideq.raft.snapshot.Verifier;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The parts of one replica, and the few changes that concern them all: a new term, a new leader,
 * entries applied, a snapshot loaded.
 */
public final class Core<W extends Waiter> {
  private static final Logger LOG = LoggerFactory.getLogger(Core.class);

  /** More than a leader's uncommitted entries can count off: they take under 48 MB. */
  private static final long NUMBERS_PER_TAIL = 1 << 24;

  public final Group group;
  public final StateMachine<W> machine;
  public final Tables tables;
  public final LogClock clock;
  public final HardStateLog hardStateLog;
  public final RaftLog log;
  public final Suspicion suspicion;
  public final RollCall rollCall;
  public final Divergence divergence;
  public final Election election;
  public final Succession succession;
  public final Following following;
  public final SnapshotPuller puller;
  public final SnapshotDonor donor;
  public final LogPin logPin;
  public final Proposals<W> proposals;
  public final Barriers barriers;
  public final Tap tap = new Tap(this);
  final Verifier verifier;
  final List<Runnable> leaderListeners = new CopyOnWriteArrayList<>();

  /** The room of a majority, as of the last heartbeat. */
  public long roomBytes;

  /** See {@code Replica.heldByAll}. */
  public long heldByAll;

  private final Runnable announceLeaderSoon;
  private final LogEntry applying = new LogEntry();

  /** Replaced and never changed, so that a listener may add another. */
  private Runnable[] appliedListeners = {};

  private @Nullable Leadership leadership;
  private int leader;
  private int leaderOfTerm;

  /**
   * Whether this run has met a leader whose first entry it has applied. That leader either began an
   * {@code Epoch} or knew as much itself, so the log has one that is newer than any restore of the
   * whole group. Never saved, since a backup would restore it too.
   */
  private boolean hasCurrentEpoch;

  Core(Group group, Founders founders, StateMachine<W> machine) {
    this.group = group;
    this.machine = machine;
    roomBytes = group.storage.roomBytes();
    tables = new Tables(group.storage, group.node.newChangedKeysQuota());
    clock = new LogClock(group.loop, group.settings);
    var cleared = founders.ownDoubts();
    hardStateLog =
        new HardStateLog(group.storage, clock, new HardState(0, 0, cleared, LogClock.Reading.NONE));
    log = new RaftLog(group, Membership.ofVoters(founders.nodes()), this::synced);
    suspicion = new Suspicion(this);
    rollCall = new RollCall(this);
    divergence = new Divergence(this);
    election = new Election(this);
    succession = new Succession(this);
    following = new Following(this);
    puller = new SnapshotPuller(this);
    donor = new SnapshotDonor(this);
    logPin = new LogPin(this);
    proposals = new Proposals<>(this);
    barriers = new Barriers(this);
    verifier = new Verifier(this);
    announceLeaderSoon = group.oncePerTurn(() -> leaderListeners.forEach(Runnable::run));
  }

  public long term() {
    return hardStateLog.term();
  }

  /** The node that is believed to lead, or 0. */
  public int leader() {
    return leader;
  }

  /** The node that this run has seen lead the present term, though it may be gone, or 0. */
  int leaderOfTerm() {
    return leaderOfTerm;
  }

  /** Present while this replica leads. */
  public @Nullable Leadership leadership() {
    return leadership;
  }

  public boolean isEstablishedLeader() {
    return leadership != null && leadership.isEstablished();
  }

  void onApplied(Runnable listener) {
    appliedListeners = Arrays.copyOf(appliedListeners, appliedListeners.length + 1);
    appliedListeners[appliedListeners.length - 1] = listener;
  }

  public void enterTerm(long term, int vote) {
    dropLeader();
    leaderOfTerm = 0;
    hardStateLog.vote(term, vote);
    following.forgetAgreement();
    election.termBegan();
    puller.pause();
  }

  void follow(int node) {
    election.heardFromLeader();
    setLeader(node);
    noteEpoch();
  }

  public void lead(Membership membership) {
    LOG.debug("Node {} leads group {} in term {}", group.self, group.id, term());
    puller.discard();
    election.heardFromLeader();
    clock.start(term(), log);
    leadership = new Leadership(this);
    leadership.begin(membership, nextEpoch());
    setLeader(group.self);
  }

  private @Nullable Epoch nextEpoch() {
    // A group that has no past has given nothing out. One that accepts a loss has forgotten some.
    if (log.lastIndex() == 0 && Terms.lossesAccepted(term()) == 0) return null;
    if (!hasCurrentEpoch || !Terms.sameEra(term(), log.lastTerm()))
      return Epoch.beginningNow(group.loop);
    long terms = term() - log.lastTerm();
    return machine.handsOutNumbers() ? Epoch.skipping(terms * NUMBERS_PER_TAIL) : null;
  }

  /** Stops leading, or believing in a leader. */
  public void dropLeader() {
    var ended = leadership;
    leadership = null;
    if (ended != null) {
      clock.stop();
      ended.end();
    }
    setLeader(0);
  }

  /** Gives up on all that callers wait for, since this replica may not hear how it ends. */
  public void withdraw() {
    dropLeader();
    election.standDown();
    proposals.abandonAll();
    barriers.failAll();
  }

  /**
   * Reads the parts that a message or a proposal passes through. A group has only a few in a turn,
   * so each would find them all cold.
   */
  public void prefetch() {
    long sum =
        hardStateLog.term() + suspicion.incarnation() + log.prefetch() + proposals.prefetch();
    sum +=
        Prefetchable.start(group.storage)
            + Prefetchable.start(barriers)
            + Prefetchable.start(divergence);
    if (leadership != null) {
      sum += leadership.prefetch() + Prefetchable.start(clock) + Prefetchable.start(machine);
    } else {
      sum += following.agreedIndex() + Prefetchable.start(puller);
      sum += Prefetchable.start(election.watch);
    }
    group.scratch.prefetched = sum;
  }

  /** Applies the entries up to an index that is known to be committed. */
  public void applyUpTo(long index) {
    if (index <= log.appliedIndex()) return;
    tap.beforeApplying();
    boolean wasEstablished = isEstablishedLeader();
    while (log.appliedIndex() < index && !group.isClosed())
      applyRun((int) Math.min(index - log.appliedIndex(), Upcoming.MAX_COMMANDS));
    if (group.isClosed()) return;
    if (isEstablishedLeader() != wasEstablished) announceLeaderNow();
    announceApplied();
  }

  /** Replaces the log and the machine's state with the snapshot in the spare table. */
  public void loadSnapshot(SnapshotPoint point) {
    donor.dropAll();
    tables.flip();
    log.reset(point);
    divergence.loaded(point);
    machine.load(tables.live());
    tables.spare().clear();
    proposals.abandonAll();
    announceApplied();
  }

  private void applyRun(int entries) {
    var upcoming = group.scratch.upcoming;
    long sum = log.prefetchUnapplied(entries) + proposals.prefetchWaiters(entries);
    group.scratch.prefetched = sum + machine.prefetch(upcoming.open(log, entries));
    upcoming.close();
    long last = log.appliedIndex() + entries;
    while (log.appliedIndex() < last && !group.isClosed()) applyNext();
  }

  private void applyNext() {
    var entry = applying;
    long address = log.window().address(log.appliedIndex() + 1);
    int length = log.window().length(log.appliedIndex() + 1);
    log.takeNextToApply(entry);
    switch (entry.kind) {
      case COMMAND -> {
        divergence.appliedCommand(entry);
        W waiter = proposals.applying(entry.ticket);
        machine.apply(entry.index, entry.timeMillis, entry.command(), address, length, waiter);
      }
      case MEMBERSHIP -> {
        var epoch = entry.epoch();
        divergence.appliedMembership(entry, epoch);
        if (epoch != null) machine.begin(epoch);
        machine.leap(Terms.lossesInPlace(entry.term));
        proposals.reached(entry.term);
      }
      case VERIFY -> verifier.applied(entry.index);
    }
    group.scratch.entryArrays.giveBack(entry.forget());
    noteEpoch();
  }

  private void noteEpoch() {
    if (!hasCurrentEpoch && leader != 0) hasCurrentEpoch = log.appliedPoint().term() == term();
  }

  /** At once, so that no call finds this replica leading before its listeners know. */
  private void announceLeaderNow() {
    leaderListeners.forEach(Runnable::run);
  }

  private void announceApplied() {
    for (var listener : appliedListeners) listener.run();
    barriers.release();
  }

  private void setLeader(int node) {
    if (leader == node) return;
    leader = node;
    if (node != 0) leaderOfTerm = node;
    barriers.leaderChanged();
    announceLeaderSoon.run();
  }

  private void synced() {
    prefetch();
    if (leadership != null) leadership.advance();
    else following.acknowledge();
  }
}

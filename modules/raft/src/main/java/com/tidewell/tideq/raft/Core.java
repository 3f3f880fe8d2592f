package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Prefetchable;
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
final class Core<W extends Waiter> {
  private static final Logger LOG = LoggerFactory.getLogger(Core.class);

  final Group group;
  final StateMachine<W> machine;
  final Tables tables;
  final LogClock clock;
  final Promises promises;
  final RaftLog log;
  final Suspicion suspicion;
  final RollCall rollCall;
  final Election election;
  final Succession succession;
  final Following following;
  final SnapshotPuller puller;
  final Proposals<W> proposals;
  final Barriers barriers;
  final Verifier verifier;
  final List<Runnable> leaderListeners = new CopyOnWriteArrayList<>();

  /** The room of a majority, as of the last heartbeat. */
  long roomBytes;

  /** See {@link Replica#heldByAll}. */
  long heldByAll;

  private final Runnable announceLeaderSoon;
  private final Entry applying = new Entry();

  /** Replaced and never changed, so that a listener may add another. */
  private Runnable[] appliedListeners = {};

  private @Nullable Leadership leadership;
  private int leader;

  /**
   * Whether this run has met a leader whose first entry it has applied. That leader either began an
   * {@link Epoch} or knew as much itself, so the log has one that is newer than any restore of the
   * whole group. Never saved, since a backup would restore it too.
   */
  private boolean hasCurrentEpoch;

  Core(Group group, List<Integer> founders, StateMachine<W> machine) {
    this.group = group;
    this.machine = machine;
    roomBytes = group.storage.roomBytes();
    tables = new Tables(group.storage);
    clock = new LogClock(group.loop, group.settings);
    var cleared = founders.isEmpty() ? Doubts.NEVER_TRUSTED : Doubts.NONE;
    promises =
        new Promises(group.storage, clock, new HardState(0, 0, cleared, LogClock.Reading.NONE));
    log = new RaftLog(group, Membership.ofVoters(founders), this::synced);
    suspicion = new Suspicion(this);
    rollCall = new RollCall(this);
    election = new Election(this);
    succession = new Succession(this);
    following = new Following(this);
    puller = new SnapshotPuller(this);
    proposals = new Proposals<>(this);
    barriers = new Barriers(this);
    verifier = new Verifier(this);
    announceLeaderSoon = group.oncePerTurn(() -> leaderListeners.forEach(Runnable::run));
  }

  long term() {
    return promises.term();
  }

  /** The node that is believed to lead, or 0. */
  int leader() {
    return leader;
  }

  /** Present while this replica leads. */
  @Nullable Leadership leadership() {
    return leadership;
  }

  boolean isEstablishedLeader() {
    return leadership != null && leadership.isEstablished();
  }

  void onApplied(Runnable listener) {
    appliedListeners = Arrays.copyOf(appliedListeners, appliedListeners.length + 1);
    appliedListeners[appliedListeners.length - 1] = listener;
  }

  void enterTerm(long term, int vote) {
    dropLeader();
    promises.vote(term, vote);
    following.forgetAgreement();
    election.termBegan();
    puller.pause();
  }

  void follow(int node) {
    Invariant.check(leader == 0 || leader == node, "both %d and %d lead one term", leader, node);
    election.heardFromLeader();
    setLeader(node);
    noteEpoch();
  }

  void lead(Membership membership) {
    LOG.debug("Node {} leads group {} in term {}", group.self, group.id, term());
    puller.discard();
    election.heardFromLeader();
    clock.start(term(), log);
    leadership = new Leadership(this);
    // A group that has no past has given nothing out. One that accepts a loss has forgotten some.
    boolean mayHaveForgotten = !hasCurrentEpoch || !Terms.sameEra(term(), log.lastTerm());
    boolean hasPast = log.lastIndex() > 0 || Terms.lossesAccepted(term()) > 0;
    leadership.begin(membership, mayHaveForgotten && hasPast);
    setLeader(group.self);
  }

  /** Stops leading, or believing in a leader. */
  void dropLeader() {
    var ended = leadership;
    leadership = null;
    if (ended != null) {
      clock.stop();
      ended.end();
    }
    setLeader(0);
  }

  /** Gives up on all that callers wait for, since this replica may not hear how it ends. */
  void withdraw() {
    dropLeader();
    election.standDown();
    proposals.abandonAll();
    barriers.failAll();
  }

  /**
   * Reads the parts that a message or a proposal passes through. A group has only a few in a turn,
   * so each would find them all cold.
   */
  void prefetch() {
    long sum = promises.term() + suspicion.incarnation() + log.prefetch() + proposals.prefetch();
    sum += Prefetchable.start(group.storage) + Prefetchable.start(barriers);
    if (leadership != null) {
      sum += leadership.prefetch() + Prefetchable.start(clock) + Prefetchable.start(machine);
    } else {
      sum += following.agreedIndex() + Prefetchable.start(puller);
      sum += Prefetchable.start(election.watch);
    }
    group.scratch.prefetched = sum;
  }

  /** Applies the entries up to an index that is known to be committed. */
  void applyUpTo(long index) {
    if (index <= log.appliedIndex()) return;
    boolean wasEstablished = isEstablishedLeader();
    while (log.appliedIndex() < index && !group.isClosed())
      applyRun((int) Math.min(index - log.appliedIndex(), Upcoming.MAX_COMMANDS));
    if (group.isClosed()) return;
    if (isEstablishedLeader() != wasEstablished) announceLeaderNow();
    announceApplied();
  }

  /** Replaces the log and the machine's state with the snapshot in the spare table. */
  void loadSnapshot(Point point) {
    tables.flip();
    log.reset(point);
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
        W waiter = proposals.applying(entry.ticket);
        machine.apply(entry.index, entry.timeMillis, entry.command(), address, length, waiter);
      }
      case MEMBERSHIP -> {
        var epoch = entry.epoch();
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
    barriers.leaderChanged();
    announceLeaderSoon.run();
  }

  private void synced() {
    prefetch();
    if (leadership != null) leadership.advance();
    else following.acknowledge();
  }
}

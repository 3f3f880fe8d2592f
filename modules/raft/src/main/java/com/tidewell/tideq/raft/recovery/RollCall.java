package com.tidewell.tideq.raft.recovery;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.ClusterClock;
import com.tidewell.tideq.raft.log.LogEntry;
import com.tidewell.tideq.raft.message.Message.Hail;
import com.tidewell.tideq.raft.message.Message.Present;
import com.tidewell.tideq.raft.message.Message.Tail;
import com.tidewell.tideq.raft.replica.Core;
import com.tidewell.tideq.raft.replica.Group;
import com.tidewell.tideq.raft.replication.EntryReader;
import com.tidewell.tideq.raft.replication.ReadAhead;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Holds back a replica's votes and acknowledgements after its start, until every other voter has
 * answered it or is absent. Only they can tell it that its disk went back in time, which their
 * greetings do, or that a loss was accepted without it, which their terms do.
 *
 * <p>A break in the cluster clock counts as a start, since the machine may have been restored with
 * its memory. A leader then ships no entry and takes no acknowledgement until the call is over.
 */
public final class RollCall {
  /** A voter that is silent for this long is absent. A new link takes some five round trips. */
  static final long PATIENCE_MILLIS = 5_000;

  /** A restored machine finds its old links reset, which says nothing of its peers. */
  private static final long RESETS_MILLIS = 1_000;

  private final Core<?> core;
  private final Group group;
  private final ClusterClock clock;
  private final Set<Integer> settled = new HashSet<>();
  private final Set<Integer> answered = new HashSet<>();

  /**
   * The answers of voters whose logs reach the term that this replica led before its start. A
   * leader commits on the strength of syncs of which no peer has been told, so no witness could
   * show that it has lost those.
   */
  private final Map<Integer, Present> holders = new TreeMap<>();

  private long ledTerm;
  private int ticksLeft;
  private boolean open;
  private int clockBreaks;

  /** Lost links count once no more ticks than this are left. */
  private int ticksLeftAfterResets = Integer.MAX_VALUE;

  public RollCall(Core<?> core) {
    this.core = core;
    group = core.group;
    clock = group.loop.clusterClock();
    clockBreaks = clock.breaks();
  }

  /** Call it once the log is recovered. A suspect waits for every voter anyway. */
  public void begin() {
    if (core.hardStateLog.state().vote() == group.self) ledTerm = core.term();
    core.divergence.noteAbsence();
    if (core.suspicion.isSuspect()) return;
    open = true;
    ticksLeft = group.ticks(PATIENCE_MILLIS);
    group.after(0, this::hail);
  }

  /** It runs before any message is handled, and the clock hears of a break before that. */
  public void beginAgainAfterBreak() {
    if (clock.breaks() == clockBreaks) return;
    clockBreaks = clock.breaks();
    ticksLeftAfterResets = group.ticks(PATIENCE_MILLIS - RESETS_MILLIS);
    beginAgain();
  }

  void beginAgain() {
    settled.clear();
    answered.clear();
    holders.clear();
    core.election.standDown();
    var leadership = core.leadership();
    if (leadership != null) leadership.suspendReplication();
    begin();
  }

  /**
   * Whether this replica may have written an index of that term twice: once in a run that it has
   * forgotten, and again before it found that out.
   */
  public boolean mayHaveWrittenTwiceIn(long term) {
    return term == ledTerm && core.suspicion.trust() == Trust.LOST;
  }

  public boolean isOpen() {
    return open;
  }

  /** Whether a log lacks entries that this replica may have committed, and a live voter holds. */
  public boolean knowsBetterThan(long lastTerm, long lastIndex) {
    return lastTerm <= ledTerm
        && holders.values().stream()
            .anyMatch(held -> lastTerm < held.lastTerm() || lastIndex < held.lastIndex());
  }

  /** Only a leader answers with one. */
  public void askForAncestry(int node) {
    if (node == group.self) return;
    group.sendUrgent(node, new Hail(core.term(), false, core.log.lastTerm(), core.log.lastIndex()));
  }

  public void onHail(int node, Hail hail) {
    var log = core.log;
    var trust = core.suspicion.trust();
    var ancestry = core.divergence.ancestry();
    if (ancestry != null) group.sendUrgent(node, ancestry);
    group.sendUrgent(
        node,
        new Present(core.term(), log.lastTerm(), log.lastIndex(), trust, core.clock.reading()));
    if (hail.led() && trust != Trust.LOST && log.lastTerm() == hail.term()) sendTail(node, hail);
  }

  /** This replica may be gone again before it can win an election. */
  private void sendTail(int node, Hail hail) {
    var log = core.log;
    long previous = hail.lastIndex();
    if (previous < log.baseIndex() || !log.contains(previous, hail.lastTerm())) return;
    var reader = new EntryReader(group, log);
    var batch = new ArrayList<byte[]>();
    while (previous < log.lastIndex()
        && log.window().bytesBetween(hail.lastIndex(), previous) < group.settings.inFlightBytes()) {
      reader.gather(previous + 1, new ReadAhead(group, log), batch);
      if (batch.isEmpty()) return;
      var entries =
          batch.stream()
              .map(each -> Bytes.wrap(each).slice(0, LogEntry.size(each)).compact())
              .toList();
      group.send(
          node, new Tail(hail.term(), previous, entries, core.divergence.markOf(hail.term())));
      reader.release(previous + 1, batch);
      previous += entries.size();
    }
  }

  /** Only that term's leader wrote them, so this log becomes what it was before its loss. */
  public void onTail(Tail tail) {
    var log = core.log;
    if (tail.term() != ledTerm || core.leader() != 0 || core.suspicion.isSuspect()) return;
    if (core.puller.isInstalling() || tail.previousIndex() > log.lastIndex()) return;
    long mark = core.divergence.markOf(ledTerm);
    if (mark != 0 && tail.mark() != 0 && mark != tail.mark()) return;
    for (var encoded : tail.entries()) {
      byte[] array = group.scratch.entryArrays.take(encoded.length());
      encoded.asBuffer().get(array, 0, encoded.length());
      var entry = group.scratch.entry.read(array);
      if (entry.index == log.lastIndex() + 1) log.append(entry);
      else group.scratch.entryArrays.giveBack(array);
    }
  }

  public void onPresent(int node, Present present) {
    if (!open) return;
    // The time that this replica saved may be a minute old, and it may be the next to lead.
    core.clock.heard(present.time().term(), present.time().millis(), core.log);
    if (ledTerm != 0 && present.lastTerm() >= ledTerm && present.trust() != Trust.LOST)
      holders.put(node, present);
    answered.add(node);
    settle(node);
  }

  public void linkLost(int node) {
    holders.remove(node);
    if (open && ticksLeft <= ticksLeftAfterResets) settle(node);
  }

  public void tick() {
    if (ticksLeft == 0) return;
    if (--ticksLeft > 0) {
      hail();
      return;
    }
    holders.clear();
    if (open) close();
  }

  private void hail() {
    if (!open) return;
    var hail =
        new Hail(core.term(), ledTerm == core.term(), core.log.lastTerm(), core.log.lastIndex());
    for (int voter : core.log.membership().voters()) {
      if (isAwaited(voter)) group.sendUrgent(voter, hail);
    }
    settle(group.self);
  }

  private void settle(int node) {
    settled.add(node);
    if (core.log.membership().voters().stream().noneMatch(this::isAwaited)) close();
  }

  private boolean isAwaited(int voter) {
    return voter != group.self && !settled.contains(voter);
  }

  private boolean hasHeardEveryVoter() {
    return core.log.membership().voters().stream()
        .allMatch(voter -> voter == group.self || answered.contains(voter));
  }

  /**
   * The absent voter may hold forgotten entries of this term, which a lineage cannot tell apart.
   */
  private void beginNewTerm() {
    core.enterTerm(core.term() + 1, 0);
    core.election.hurry();
  }

  private void close() {
    open = false;
    core.suspicion.refresh();
    if (core.leadership() != null && !hasHeardEveryVoter()) beginNewTerm();
    core.following.acknowledge();
    core.election.afterRollCall();
  }
}

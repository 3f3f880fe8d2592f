package com.tidewell.tideq.raft.replication;

import com.tidewell.tideq.raft.Upcoming;
import com.tidewell.tideq.raft.log.LogEntry;
import com.tidewell.tideq.raft.log.RaftLog;
import com.tidewell.tideq.raft.message.Ack;
import com.tidewell.tideq.raft.message.Append;
import com.tidewell.tideq.raft.message.Message.Heartbeat;
import com.tidewell.tideq.raft.message.Message.Owed;
import com.tidewell.tideq.raft.message.Message.Reject;
import com.tidewell.tideq.raft.replica.Core;
import com.tidewell.tideq.raft.replica.Group;

/** The follower's side of replication, within one term. */
public final class Following {
  /** Entries wait to be applied only while they take less memory than this. */
  private static final int GATHERED_BYTES = 128 << 10;

  private final Core<?> core;
  private final Group group;
  private final RaftLog log;
  private final Runnable ackSoon;

  /**
   * How far this log is known to equal the leader's. The follower works that out for itself, so it
   * applies nothing wrong even if the leader's idea of it dates from before a lost disk.
   */
  private long agreedIndex;

  private long leaderCommit;

  /** Entries up to here are applied as soon as they are committed and in this log. */
  private long dueIndex;

  private long round;

  /** Whether a round that it had answered has been repeated since the last tick. */
  private boolean owesAck;

  private boolean wroteSinceTick;

  /** Until when it has a place in the node's {@link CatchUpLine}. */
  private long inLineUntilMillis = Long.MIN_VALUE;

  /** What the snapshot that was last offered would add to this disk. */
  private long snapshotGrowthBytes;

  public final Absence absence;

  public Following(Core<?> core) {
    this.core = core;
    group = core.group;
    log = core.log;
    absence = new Absence(group.settings);
    ackSoon = group.oncePerTurn(this::acknowledge);
  }

  public void forgetAgreement() {
    agreedIndex = 0;
    leaderCommit = 0;
    dueIndex = 0;
    round = 0;
    owesAck = false;
    absence.beginTerm();
  }

  public long agreedIndex() {
    return agreedIndex;
  }

  public long syncedIndex() {
    return Math.min(agreedIndex, log.syncedIndex());
  }

  public void onHeartbeat(int leader, Heartbeat heartbeat) {
    if (heartbeat.round() >= round) core.roomBytes = heartbeat.roomBytes();
    // An answer to this round may be what the leader needs to vouch for any of them.
    for (int member : log.membership().seats().keySet()) {
      if (member != group.self) group.rollbackDetector.noteLed(member, group.id);
    }
    for (int i = 0; i < heartbeat.newcomers().size(); i++) {
      var newcomer = heartbeat.newcomers().get(i);
      if (newcomer.node() != group.self) group.rollbackDetector.noteLed(newcomer, group.id);
    }
    owesAck = heartbeat.round() <= round;
    round = Math.max(round, heartbeat.round());
    core.clock.heard(heartbeat.term(), heartbeat.timeMillis(), log);
    if (!owesAck && mayAnswer()) group.sendUrgent(leader, ack());
    learnCommit(heartbeat.commit());
    core.heldByAll = heartbeat.heldByAll();
    log.forgetUpTo(heartbeat.heldByAll());
  }

  public void tick() {
    if (owesAck && mayAnswer()) group.sendUrgent(core.leader(), ack());
    owesAck = false;
    if (wroteSinceTick && core.succession.isBehind())
      core.logPin.ask(log.membership(), log.appliedIndex());
    wroteSinceTick = false;
  }

  public void onAppend(int leader, Append append) {
    absence.heard(append.commit, group.loop.nowMillis());
    if (core.puller.isInstalling()) return;
    if (!core.suspicion.isOfEarlierEra()
        && !core.divergence.admits(append.previousIndex, append.previousTerm)) return;
    if (core.suspicion.isOfEarlierEra() || !holds(append.previousIndex, append.previousTerm)) {
      group.send(leader, reject(append));
      return;
    }
    if (core.divergence.awaitsTwin()) return;
    boolean wrote = false;
    int taken = 0;
    for (; taken < append.entries.size(); taken++) {
      var entry = group.scratch.entry.read(append.entries.get(taken));
      if (!core.divergence.admits(entry.index, entry.term)) return;
      if (holds(entry.index, entry.term)) {
        group.scratch.entryArrays.giveBack(entry.encoded());
      } else if (entry.index <= append.commit && !hasRoomToCatchUp()) {
        break;
      } else {
        if (entry.kind == LogEntry.Kind.COMMAND && core.machine.isHeavy(entry.command()))
          dueIndex = Math.max(dueIndex, entry.index);
        log.append(entry);
        wrote = true;
      }
    }
    agreedIndex = Math.max(agreedIndex, append.previousIndex + taken);
    append.entries.clear();
    long commit = append.commit;
    wroteSinceTick |= wrote;
    if (wrote) core.puller.discard();
    else ackSoon.run();
    leaderCommit = Math.max(leaderCommit, commit);
    if (!wrote || !mayGather()) applyCommitted();
  }

  public void onOwed(Owed owed) {
    long lackedBytes =
        owed.whole() ? Math.max(0, owed.bytes() - group.storage.retainedBytes()) : owed.bytes();
    snapshotGrowthBytes = owed.whole() ? lackedBytes : 0;
    inLineUntilMillis = group.loop.nowMillis() + group.settings.electionMillis();
    group.node.catchUpLine().enter(group.id, lackedBytes, owed.urgent(), inLineUntilMillis);
  }

  /** Whether the node's room goes to other groups. This one then counts as on a spent disk. */
  public boolean waitsForRoom() {
    if (inLineUntilMillis == Long.MIN_VALUE) return false;
    long nowMillis = group.loop.nowMillis();
    if (nowMillis >= inLineUntilMillis) inLineUntilMillis = Long.MIN_VALUE;
    return group.node.catchUpLine().mustWait(group.id, group.storage.unspentBytes(), nowMillis);
  }

  public boolean doesSnapshotFit() {
    return snapshotGrowthBytes < group.storage.unspentBytes();
  }

  /** Takes it as known that this log equals the leader's up to that index. */
  public void agree(long index) {
    agreedIndex = Math.max(agreedIndex, index);
    ackSoon.run();
  }

  public void learnCommit(long index) {
    absence.heard(index, group.loop.nowMillis());
    leaderCommit = Math.max(leaderCommit, index);
    dueIndex = Math.max(dueIndex, index);
    applyCommitted();
  }

  /** A sync comes once a turn at most, so its acknowledgement need not wait for the turn's end. */
  public void acknowledge() {
    if (mayAnswer()) group.send(core.leader(), ack());
  }

  /** The leader goes by the last acknowledgement, and may have sent more since than fits. */
  private boolean hasRoomToCatchUp() {
    return !core.machine.retainsCommands() || (group.storage.unspentBytes() > 0 && !waitsForRoom());
  }

  /** An index and a term name one entry, unless their leader forgot that it had written one. */
  private boolean holds(long index, long term) {
    return log.contains(index, term)
        && (index <= certainIndex() || !core.rollCall.mayHaveWrittenTwiceIn(term));
  }

  private long certainIndex() {
    return Math.max(agreedIndex, log.appliedIndex());
  }

  private boolean mayAnswer() {
    return core.leader() != 0 && core.leader() != group.self && !core.rollCall.isOpen();
  }

  /**
   * Whether committed entries can wait for more, or for the next heartbeat. A run of them costs far
   * less than each by itself, and a follower usually has nobody to answer.
   */
  private boolean mayGather() {
    return dueIndex <= log.appliedIndex()
        && leaderCommit - log.appliedIndex() < Upcoming.MAX_COMMANDS
        && log.unappliedBytes() < GATHERED_BYTES
        && core.proposals.isEmpty();
  }

  private void applyCommitted() {
    core.applyUpTo(Math.min(leaderCommit, agreedIndex));
  }

  private Ack ack() {
    var ack = group.scratch.ackOut;
    ack.term = core.term();
    ack.incarnation = core.suspicion.incarnation();
    ack.trust = core.suspicion.trust();
    ack.round = round;
    ack.agreed = agreedIndex;
    ack.synced = syncedIndex();
    ack.roomBytes = group.storage.roomBytes();
    boolean waits = waitsForRoom();
    ack.exhausted = waits || group.storage.isExhausted();
    if (ack.exhausted) {
      ack.unspentBytes = waits ? 0 : group.storage.unspentBytes();
      ack.retainedBytes = group.storage.retainedBytes();
    }
    return ack;
  }

  private Reject reject(Append append) {
    if (core.suspicion.isOfEarlierEra())
      return new Reject(core.term(), append.previousIndex, -1, 0);
    long hint =
        Math.max(
            log.baseIndex(),
            log.window().newestWithTermAtMost(append.previousIndex, append.previousTerm));
    if (!holds(hint, log.window().term(hint))) hint = certainIndex();
    return new Reject(core.term(), append.previousIndex, hint, log.window().term(hint));
  }
}

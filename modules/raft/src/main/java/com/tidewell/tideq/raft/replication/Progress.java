package com.tidewell.tideq.raft.replication;

import com.tidewell.tideq.raft.log.LogWindow;
import com.tidewell.tideq.raft.log.RaftLog;
import com.tidewell.tideq.raft.message.Ack;
import com.tidewell.tideq.raft.recovery.Trust;
import com.tidewell.tideq.raft.replica.Group;

/** What the leader knows of one follower. */
public final class Progress {
  public enum Mode {
    /** Entries are sent ahead of their acknowledgements. */
    STREAMING,
    /** Nothing but probes is sent, until one shows where the logs agree. */
    PROBING,
    /** The log cannot help it up to {@code neededIndex}. */
    SNAPSHOT
  }

  public final int node;
  final CatchUpThrottle catchUpThrottle;
  public boolean voter;
  public Mode mode = Mode.STREAMING;
  long nextIndex;
  public long neededIndex;

  /** Whether a background task that sends it committed entries is waiting. */
  boolean inLine;

  /** The last entry for whose acknowledgement the {@link CatchUpWindow} stopped waiting. */
  long writtenOffIndex;

  final CatchUpFloor floor = new CatchUpFloor();
  final ReadAhead readAhead;

  /** Where the snapshot that it was last given ends, or -1. */
  public long snapshotIndex = -1;

  /** From the offer of a snapshot until it has been sent all that is committed. */
  boolean isBeingRestored;

  /** 0 until it has answered. */
  public long incarnation;

  public Trust trust = Trust.TRUSTED;
  public long syncedIndex;
  long syncedAtLastTick;
  public long round;
  public int silentTicks;
  public long roomBytes;
  public boolean exhausted;
  long unspentBytes;
  long retainedBytes;

  /** For how long it has lacked committed entries for want of room. */
  int starvedTicks;

  long respiteEndMillis = Long.MIN_VALUE;

  /** For how long it has lacked {@link #owedIndex}, which was committed before that. */
  public int owingTicks;

  private long owedIndex;

  /** It has a caller waiting for this entry, and so is told of the commit without delay. */
  long awaitedIndex;

  long toldCommit;
  boolean toldAncestry;

  /** The first round begun after it was found suspect, or 0. */
  public long doubtRound;

  /** What it must hold to be trusted again, or 0 while that round is not confirmed. */
  public long vouchIndex;

  /** It had the entries up to here when the stream to it began. */
  private long streamedAfter;

  Progress(int node, long nextIndex, Group group, RaftLog log) {
    this.node = node;
    this.nextIndex = nextIndex;
    this.streamedAfter = nextIndex - 1;
    catchUpThrottle = new CatchUpThrottle(group, node);
    readAhead = new ReadAhead(group, log);
  }

  /** Whether its word counts toward a commit or a barrier. */
  public boolean counts() {
    return voter && trust == Trust.TRUSTED;
  }

  boolean isInFlight(long index) {
    return Math.max(streamedAfter, syncedIndex) < index && index < nextIndex;
  }

  /** What it has been sent and has not synced. */
  long inFlightBytes(LogWindow window) {
    return window.bytesBetween(Math.max(streamedAfter, syncedIndex), nextIndex - 1);
  }

  /** Returns whether the follower has restarted or become suspect, which voids what it said. */
  boolean take(Ack ack) {
    boolean reborn = incarnation != 0 && incarnation != ack.incarnation;
    if (reborn) {
      syncedIndex = 0;
      round = 0;
      doubtRound = 0;
      vouchIndex = 0;
      enter(Mode.PROBING);
    }
    // Within an incarnation trust only returns, so a worse one is an overtaken message.
    if (incarnation != ack.incarnation || ack.trust.compareTo(trust) < 0) trust = ack.trust;
    incarnation = ack.incarnation;
    silentTicks = 0;
    if (ack.round >= round) {
      roomBytes = ack.roomBytes;
      exhausted = ack.exhausted;
      unspentBytes = ack.unspentBytes;
      retainedBytes = ack.retainedBytes;
    }
    round = Math.max(round, ack.round);
    syncedIndex = Math.max(syncedIndex, ack.synced);
    if (mode == Mode.SNAPSHOT ? ack.agreed >= neededIndex : ack.agreed >= nextIndex - 1) {
      if (mode != Mode.STREAMING) streamedAfter = ack.agreed;
      mode = Mode.STREAMING;
      nextIndex = ack.agreed + 1;
    }
    return reborn;
  }

  void tickOwing(long commitIndex) {
    if (syncedIndex < owedIndex) {
      owingTicks++;
    } else {
      owedIndex = commitIndex;
      owingTicks = 0;
    }
  }

  void enter(Mode next) {
    mode = next;
    readAhead.clear();
  }
}

package com.tidewell.tideq.raft;

import com.tidewell.tideq.raft.Message.Ack;
import java.util.ArrayDeque;

/** What the leader knows of one follower. */
final class Progress {
  enum Mode {
    /** Entries are sent ahead of their acknowledgements. */
    STREAMING,
    /** Nothing but probes is sent, until one shows where the logs agree. */
    PROBING,
    /** The log cannot help it up to {@code neededIndex}. */
    SNAPSHOT
  }

  private record Batch(long lastIndex, long bytes) {}

  final int node;
  final RightOfWay rightOfWay;
  boolean voter;
  Mode mode = Mode.STREAMING;
  long nextIndex;
  long neededIndex;
  boolean reading;

  /** Entries that have come from the disk, and wait for room on the link. */
  final ArrayDeque<Entry> readAhead = new ArrayDeque<>();

  /** Where the snapshot that it was last given ends, or -1. */
  long snapshotIndex = -1;

  /** 0 until it has answered. */
  long incarnation;

  Trust trust = Trust.TRUSTED;
  long syncedIndex;
  long syncedAtLastTick;
  long round;
  int silentTicks;
  long roomBytes;
  boolean exhausted;

  /** For how long it has lacked committed entries for want of room. */
  int starvedTicks;

  /** It has a caller waiting for this entry, and so is told of the commit without delay. */
  long awaitedIndex;

  long toldCommit;

  /** The first round begun after it was found suspect, or 0. */
  long doubtRound;

  /** What it must hold to be trusted again, or 0 while that round is not confirmed. */
  long vouchIndex;

  private final ArrayDeque<Batch> inFlight = new ArrayDeque<>();
  private long inFlightBytes;

  Progress(int node, long nextIndex, RightOfWay rightOfWay) {
    this.node = node;
    this.nextIndex = nextIndex;
    this.rightOfWay = rightOfWay;
  }

  /** Whether its word counts toward a commit or a barrier. */
  boolean counts() {
    return voter && trust == Trust.TRUSTED;
  }

  long inFlightBytes() {
    return inFlightBytes;
  }

  void sent(long lastIndex, long bytes) {
    nextIndex = lastIndex + 1;
    inFlight.add(new Batch(lastIndex, bytes));
    inFlightBytes += bytes;
  }

  /** Returns whether the follower has restarted or become suspect, which voids what it said. */
  boolean take(Ack ack) {
    boolean reborn = incarnation != 0 && incarnation != ack.incarnation();
    if (reborn) {
      syncedIndex = 0;
      round = 0;
      doubtRound = 0;
      vouchIndex = 0;
      enter(Mode.PROBING);
    }
    // Within an incarnation trust only returns, so a worse one is an overtaken message.
    if (incarnation != ack.incarnation() || ack.trust().compareTo(trust) < 0) trust = ack.trust();
    incarnation = ack.incarnation();
    silentTicks = 0;
    if (ack.round() >= round) {
      roomBytes = ack.roomBytes();
      exhausted = ack.exhausted();
    }
    round = Math.max(round, ack.round());
    syncedIndex = Math.max(syncedIndex, ack.synced());
    while (!inFlight.isEmpty() && inFlight.element().lastIndex <= syncedIndex) {
      inFlightBytes -= inFlight.remove().bytes;
    }
    if (mode == Mode.SNAPSHOT ? ack.agreed() >= neededIndex : ack.agreed() >= nextIndex - 1) {
      mode = Mode.STREAMING;
      nextIndex = ack.agreed() + 1;
    }
    return reborn;
  }

  void enter(Mode next) {
    mode = next;
    readAhead.clear();
    inFlight.clear();
    inFlightBytes = 0;
  }
}

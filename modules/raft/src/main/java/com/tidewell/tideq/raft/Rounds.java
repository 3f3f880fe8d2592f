package com.tidewell.tideq.raft;

import com.tidewell.tideq.raft.Message.Heartbeat;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;

/**
 * Numbered heartbeats. A majority's answer to one that was begun after a read was asked for proves
 * that no other leader had committed anything by then.
 */
final class Rounds {
  /** Askers repeat themselves, so dropping the oldest loses nothing. */
  private static final int MAX_READS = 1024;

  private record Read(long round, LongConsumer reply) {}

  private final Core<?> core;
  private final Followers followers;
  private final ArrayDeque<Read> reads = new ArrayDeque<>();
  private final Runnable beginSoon;
  private long begun;
  private long confirmed;

  Rounds(Core<?> core, Followers followers) {
    this.core = core;
    this.followers = followers;
    beginSoon =
        core.group.oncePerTurn(() -> {
          if (needsRound()) begin();
        });
  }

  long next() {
    return begun + 1;
  }

  /** Gives the commit index, once a round begun after this call is confirmed. */
  void confirm(LongConsumer reply) {
    if (reads.size() == MAX_READS) reads.remove();
    reads.add(new Read(next(), reply));
    if (needsRound()) beginSoon.run();
  }

  void begin() {
    beat(true);
  }

  /**
   * Repeats the last round if nothing waits for another. Followers answer a repeat on their own
   * next tick, in a write that they make anyway.
   */
  void tick() {
    beat(
        !reads.isEmpty()
            || confirmed < begun
            || followers.all().stream().anyMatch(follower -> follower.trust != Trust.TRUSTED));
  }

  private void beat(boolean awaited) {
    long commit = core.log.appliedIndex();
    // This disk counts too: after a crash, this replica asks its successor for what it lacks.
    long heldByAll = Math.min(core.log.syncedIndex(), followers.heldByAll());
    long roomBytes = followers.roomBytes();
    // Only its number tells a heartbeat with news from one that it has overtaken.
    if (awaited || (roomBytes == 0) != (core.roomBytes == 0)) begun++;
    core.roomBytes = roomBytes;
    var heartbeat =
        new Heartbeat(core.term(), begun, commit, heldByAll, core.clock.nowMillis(), roomBytes);
    for (var follower : followers.all()) core.group.sendUrgent(follower.node, heartbeat);
    core.log.forgetUpTo(heldByAll);
    advance();
  }

  void advance() {
    confirmed = followers.reachedByMajority(begun, follower -> follower.round);
    // Until its first entry commits, a leader does not know how much its predecessor committed.
    while (!reads.isEmpty() && reads.element().round <= confirmed && core.isEstablishedLeader()) {
      reads.remove().reply.accept(core.log.appliedIndex());
    }
    if (needsRound()) beginSoon.run();
  }

  void end() {
    reads.clear();
  }

  /**
   * One round at a time makes reads share them. Should it be lost, the next tick begins another.
   */
  private boolean needsRound() {
    return !reads.isEmpty() && reads.getLast().round > begun && confirmed == begun;
  }
}

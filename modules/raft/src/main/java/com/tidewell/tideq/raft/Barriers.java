package com.tidewell.tideq.raft;

import com.tidewell.tideq.raft.Message.ReadRequest;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;

/**
 * The reads that wait on this replica: first for the leader's confirmed commit index, then for this
 * replica to have applied it. All that arrive while one question is out share the next.
 *
 * <p>A question's ID is never used again, not even by another run, and an answer serves only
 * barriers that were there before its question left.
 */
final class Barriers {
  /**
   * It waits for the answer to question {@code mark}, and after that for the entry {@code mark}.
   */
  private record Barrier(long mark, long expiresMillis, Consumer<Boolean> done) {}

  private final Core<?> core;
  private final Group group;
  private final ArrayDeque<Barrier> unanswered = new ArrayDeque<>();
  private final ArrayDeque<Barrier> unapplied = new ArrayDeque<>();
  private final ArrayDeque<Barrier> drains = new ArrayDeque<>();
  private final Runnable askSoon;
  private long askedId;
  private long answeredId;

  Barriers(Core<?> core) {
    this.core = core;
    group = core.group;
    askSoon = group.oncePerTurn(this::ask);
    askedId = Group.randomId(group.loop);
    answeredId = askedId;
  }

  void add(Consumer<Boolean> done) {
    if (group.isClosed() || core.suspicion.isSuspect()) {
      fail(done);
      return;
    }
    unanswered.add(new Barrier(askedId + 1, group.requestExpiryMillis(), done));
    if (answeredId == askedId || unanswered.size() == 1) askSoon.run();
  }

  void addDrain(Consumer<Boolean> done) {
    if (core.leadership() == null) {
      fail(done);
      return;
    }
    drains.add(new Barrier(core.log.lastIndex(), group.requestExpiryMillis(), done));
    release(drains);
  }

  void leaderChanged() {
    while (!drains.isEmpty()) fail(drains.remove().done);
    if (!unanswered.isEmpty()) askSoon.run();
  }

  void answered(long id, long index) {
    if (id <= answeredId || id > askedId || core.suspicion.isSuspect()) return;
    answeredId = id;
    while (!unanswered.isEmpty() && unanswered.element().mark <= id) {
      var barrier = unanswered.remove();
      unapplied.add(new Barrier(index, barrier.expiresMillis, barrier.done));
    }
    if (!unanswered.isEmpty() && answeredId == askedId) askSoon.run();
    release();
  }

  void release() {
    release(unapplied);
    release(drains);
  }

  void tick() {
    failExpired(group.loop.nowMillis());
    ask();
  }

  void failAll() {
    failExpired(Long.MAX_VALUE);
  }

  private void release(ArrayDeque<Barrier> barriers) {
    while (!barriers.isEmpty() && barriers.element().mark <= core.log.appliedIndex()) {
      barriers.remove().done.accept(true);
    }
  }

  private void ask() {
    if (unanswered.isEmpty() || core.leader() == 0) return;
    long id = ++askedId;
    var leadership = core.leadership();
    if (leadership != null) leadership.rounds.confirm(index -> answered(id, index));
    else group.sendUrgent(core.leader(), new ReadRequest(core.term(), id));
  }

  private void failExpired(long nowMillis) {
    for (var barriers : List.of(unapplied, unanswered, drains)) {
      while (!barriers.isEmpty() && barriers.element().expiresMillis <= nowMillis) {
        fail(barriers.remove().done);
      }
    }
  }

  private void fail(Consumer<Boolean> done) {
    group.loop.execute(() -> done.accept(false));
  }
}

package com.tidewell.tideq.raft.replication;

import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.raft.message.Message.ReadRequest;
import com.tidewell.tideq.raft.replica.Core;
import com.tidewell.tideq.raft.replica.Group;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The reads that wait on this replica: first for the leader's confirmed commit index, then for this
 * replica to have applied it. All that arrive while one question is out share the next.
 *
 * <p>A question's ID is never used again, not even by another run, and an answer serves only
 * barriers that were there before its question left.
 */
public final class Barriers {
  /**
   * It waits for the answer to question {@code mark}, and after that for the entry {@code mark}.
   */
  public static final class Barrier {
    private long mark;
    private long expiresMillis;
    private @Nullable Consumer<Boolean> done;
  }

  private final Core<?> core;
  private final Group group;
  private final ArrayDeque<Barrier> unanswered = new ArrayDeque<>();
  private final ArrayDeque<Barrier> unapplied = new ArrayDeque<>();
  private final ArrayDeque<Barrier> drains = new ArrayDeque<>();
  private final Runnable askSoon;
  private long askedId;
  private long answeredId;

  /** In all three queues, so that applying need not look at them. */
  private int count;

  public Barriers(Core<?> core) {
    this.core = core;
    group = core.group;
    askSoon = group.oncePerTurn(this::ask);
    askedId = Group.randomId(group.loop);
    answeredId = askedId;
  }

  public void add(Consumer<Boolean> done) {
    if (group.isClosed() || core.suspicion.isSuspect()) {
      fail(done);
      return;
    }
    unanswered.add(newBarrier(askedId + 1, done));
    if (answeredId == askedId || unanswered.size() == 1) askSoon.run();
  }

  public void addDrain(Consumer<Boolean> done) {
    if (core.leadership() == null) {
      fail(done);
      return;
    }
    drains.add(newBarrier(core.log.lastIndex(), done));
    release(drains);
  }

  public void leaderChanged() {
    while (!drains.isEmpty()) fail(end(drains.remove()));
    if (!unanswered.isEmpty()) askSoon.run();
  }

  public void answered(long id, long index) {
    if (id <= answeredId || id > askedId || core.suspicion.isSuspect()) return;
    answeredId = id;
    while (!unanswered.isEmpty() && unanswered.element().mark <= id) {
      var barrier = unanswered.remove();
      barrier.mark = index;
      unapplied.add(barrier);
    }
    if (!unanswered.isEmpty() && answeredId == askedId) askSoon.run();
    release();
  }

  public void release() {
    if (count == 0) return;
    release(unapplied);
    release(drains);
  }

  public void tick() {
    failExpired(group.loop.nowMillis());
    ask();
  }

  public void failAll() {
    failExpired(Long.MAX_VALUE);
  }

  private void release(ArrayDeque<Barrier> barriers) {
    while (!barriers.isEmpty() && barriers.element().mark <= core.log.appliedIndex()) {
      end(barriers.remove()).accept(true);
    }
  }

  private void ask() {
    if (unanswered.isEmpty() || core.leader() == 0) return;
    long id = ++askedId;
    var leadership = core.leadership();
    if (leadership != null) leadership.rounds.confirm(group.self, id);
    else group.sendUrgent(core.leader(), new ReadRequest(core.term(), id));
  }

  private void failExpired(long nowMillis) {
    if (count == 0) return;
    for (var barriers : List.of(unapplied, unanswered, drains)) {
      while (!barriers.isEmpty() && barriers.element().expiresMillis <= nowMillis) {
        fail(end(barriers.remove()));
      }
    }
  }

  private Barrier newBarrier(long mark, Consumer<Boolean> done) {
    var barrier = group.scratch.barriers.take();
    barrier.mark = mark;
    barrier.expiresMillis = group.requestExpiryMillis();
    barrier.done = done;
    count++;
    return barrier;
  }

  /** Returns whom to tell. */
  private Consumer<Boolean> end(Barrier barrier) {
    var done = Invariant.present(barrier.done, "a barrier's listener");
    barrier.done = null;
    group.scratch.barriers.giveBack(barrier);
    count--;
    return done;
  }

  private void fail(Consumer<Boolean> done) {
    group.loop.execute(() -> done.accept(false));
  }
}

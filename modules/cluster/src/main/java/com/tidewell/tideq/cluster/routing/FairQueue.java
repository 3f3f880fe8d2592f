package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Pool;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Waiting calls, in a line for each tenant. The lines take turns, by deficit round robin. */
final class FairQueue {
  /** Receives and deletes go first, but a tenant's empty polls must not shut out its own sends. */
  private static final int MOST_AHEAD_OF_A_SEND = 15;

  private static final int MAX_SPARE_LINES = 4;

  /** Calls in the order of their arrival, linked through themselves. */
  static final class Chain {
    final FairQueue queue;
    private @Nullable PendingCall first;
    private @Nullable PendingCall last;

    private Chain(FairQueue queue) {
      this.queue = queue;
    }

    private void link(@Nullable PendingCall previous, @Nullable PendingCall next) {
      if (previous == null) first = next;
      else previous.next = next;
      if (next == null) last = previous;
      else next.previous = previous;
    }
  }

  /** One that has emptied stays until its turn comes, so that leaving takes no search. */
  private final class Line {
    final Chain sends = new Chain(FairQueue.this);
    final Chain others = new Chain(FairQueue.this);
    long account;
    int aheadOfSend;

    /** The turns that it must let pass, for a large call that it has been served. */
    int debt;

    @Nullable PendingCall next() {
      boolean sendIsDue = sends.first != null && aheadOfSend >= MOST_AHEAD_OF_A_SEND;
      return sendIsDue || others.first == null ? sends.first : others.first;
    }
  }

  private final Long2ObjectMap<Line> byAccount = new Long2ObjectOpenHashMap<>(2);
  private final ArrayDeque<Line> turns = new ArrayDeque<>(2);
  private final Pool<Line> spares = new Pool<>(MAX_SPARE_LINES, Line::new);
  private int size;
  private long weight;

  int size() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** Of all its calls. */
  long weight() {
    return weight;
  }

  boolean holdsCallsOf(long account) {
    var line = size == 0 ? null : byAccount.get(account);
    return line != null && line.next() != null;
  }

  void add(PendingCall call) {
    Invariant.check(call.chain == null, "call %d is in two lines", call.id);
    var line = lineOf(call.account);
    var chain = call.hasPayload() ? line.sends : line.others;
    chain.link(chain.last, call);
    chain.link(call, null);
    call.chain = chain;
    size++;
    weight += call.weight();
  }

  /** The call whose turn it is. It stays so until it is taken or removed. */
  @Nullable PendingCall peek() {
    for (Line line; (line = turns.peek()) != null; ) {
      var call = line.next();
      if (call != null && line.debt == 0) return call;
      turns.remove();
      if (call == null) {
        spares.giveBack(byAccount.remove(line.account));
      } else {
        line.debt--;
        turns.add(line);
      }
    }
    return null;
  }

  /** Takes out the call that {@link #peek} has just given, at the cost of its tenant's turn. */
  void take(PendingCall call) {
    var line = turns.remove();
    turns.add(line);
    line.debt = call.weight() - 1;
    line.aheadOfSend = call.hasPayload() || line.sends.first == null ? 0 : line.aheadOfSend + 1;
    remove(call);
  }

  void remove(PendingCall call) {
    Invariant.present(call.chain, "a waiting call's line").link(call.previous, call.next);
    call.chain = null;
    call.previous = null;
    call.next = null;
    size--;
    weight -= call.weight();
  }

  private Line lineOf(long account) {
    var line = byAccount.get(account);
    if (line != null) return line;
    line = spares.take();
    line.account = account;
    line.aheadOfSend = 0;
    line.debt = 0;
    byAccount.put(account, line);
    turns.add(line);
    return line;
  }
}

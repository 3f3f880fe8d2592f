package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.queue.MessageState.History;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One receive, from its arrival until it has messages to claim or has waited long enough. */
final class Receive {
  private static final long REPLAY_WINDOW_MILLIS = 300_000;

  /** How often one turn picks again because all that it picked went to the dead-letter queue. */
  private static final int PICKS_PER_TURN = 8;

  /** How long past its wait a receive stays for a search or a move that it has begun. */
  private static final long OVERTIME_MILLIS = 1000;

  private static final long OVERTIME_STEP_MILLIS = 2;

  /** Long waits end together, a little late, and so share their barriers, writes and wake-ups. */
  private static final long LONG_WAIT_MILLIS = 4_000;

  private final Shard shard;
  private final Stores stores;
  private final Exchange exchange;
  private final Call.Receive call;
  private final long waitUntilMillis;
  private Loop.@Nullable Timer timer;
  private boolean searching;
  private long lastMoved;

  Receive(Shard shard, Exchange exchange, Call.Receive call) {
    this.shard = shard;
    this.stores = shard.stores();
    this.exchange = exchange;
    this.call = call;
    this.waitUntilMillis = stores.loop().nowMillis() + call.waitMillis();
  }

  void start() {
    if (shard.bodyBytes().isSpent()) exchange.refuse(Refusal.OVERLOADED);
    else if (call.replay()) exchange.awaitEarlierClaims(this::resume);
    else resume();
  }

  /** Starts over, with every check. */
  void resume() {
    stopTimer();
    exchange.enter(view -> {
      if (!tryToClaim(view)) waitOrEnd(view);
    });
  }

  void cancel() {
    stopTimer();
    shard.waitingRooms().leave(exchange.subject(), this);
    exchange.abandon();
  }

  /** Whether its last try gave up to keep the turn short. */
  boolean isSearching() {
    return searching;
  }

  /** Returns whether it has found messages. If their claims fail, it comes back by itself. */
  boolean tryToClaim(QueueView view) {
    view.catchUpWithTime();
    if (call.isWatch()) return tryToNotify(view);
    var delivery = new Delivery(shard, exchange, call, view, this::resume);
    if (call.replay()) findReplays(view, delivery);
    searching = false;
    if (delivery.isEmpty()) pick(view, delivery);
    if (delivery.isEmpty()) return false;
    stopTimer();
    delivery.claim();
    return true;
  }

  boolean isWatch() {
    return call.isWatch();
  }

  /** The answer says nothing that a client sees, so it needs no barrier. */
  private boolean tryToNotify(QueueView view) {
    var picked = roomInFlight(view) > 0 ? view.order().pick(1) : LongList.of();
    if (picked.isEmpty()) return false;
    view.order().offered(picked.getLong(0));
    stopTimer();
    exchange.answer(new Reply.Messages(List.of()));
    return true;
  }

  /** One message in flight takes no memory, so a tenant past its share can still empty a queue. */
  private long roomInFlight(QueueView view) {
    int most = view.rules().maxInFlight();
    return (shard.admission().mayGrow(view) ? most : Math.min(most, 1)) - taken(view);
  }

  private static long taken(QueueView view) {
    return view.inFlight().count() + view.reservedCount();
  }

  /** A receive that has moved a dead letter has had an effect, and so is not refused. */
  private boolean isPastShare(QueueView view) {
    if (lastMoved != 0 || shard.admission().mayGrow(view)) return false;
    boolean heldBack = taken(view) > 0 && view.visible().next(1) <= view.lastSequence();
    boolean wouldWait = waitUntilMillis > stores.loop().nowMillis();
    return heldBack || (wouldWait && shard.waitingRooms().isOccupied(view.subject()));
  }

  private void findReplays(QueueView view, Delivery delivery) {
    long earliestMillis = stores.stateMillis() - REPLAY_WINDOW_MILLIS;
    for (long sequence : view.attempts().of(call.attempt())) {
      var candidate = Candidate.of(stores, view, sequence);
      var lease = candidate == null ? null : candidate.lease();
      if (candidate == null || lease == null || delivery.size() == call.max()) continue;
      if (lease.attempt() == call.attempt()
          && lease.claimedMillis() >= earliestMillis
          && delivery.mayAdd(candidate)) {
        delivery.addReplay(candidate);
      }
    }
  }

  private void pick(QueueView view, Delivery delivery) {
    for (int round = 0; round < PICKS_PER_TURN; round++) {
      long max = Math.min(call.max(), roomInFlight(view));
      if (max <= 0) return;
      var picked = view.order().pick((int) max);
      if (view.rules().fifo()) view.recharge();
      for (int i = 0; i < picked.size(); i++) consider(view, picked.getLong(i), delivery);
      if (picked.isEmpty() || !delivery.isEmpty()) {
        searching = picked.isEmpty() && view.order().hasMoreToSearch();
        return;
      }
    }
    searching = true;
  }

  private void consider(QueueView view, long sequence, Delivery delivery) {
    var candidate = Candidate.of(stores, view, sequence);
    var deadLetter = view.rules().deadLetter();
    if (candidate == null) {
      delivery.setAside(sequence);
    } else if (deadLetter != null && isExhausted(candidate.history(), deadLetter)) {
      lastMoved = sequence;
      view.reserve(sequence);
      shard
          .mover()
          .begin(view, candidate, deadLetter.target(), false, _ -> shard.unreserve(view, sequence));
    } else if (delivery.mayAdd(candidate)) {
      delivery.add(candidate);
    } else {
      view.order().offered(sequence);
    }
  }

  private static boolean isExhausted(History history, Rules.DeadLetter deadLetter) {
    return history.receives() >= deadLetter.maxReceiveCount()
        && history.refusedBy() != deadLetter.target().subject();
  }

  private void waitOrEnd(QueueView view) {
    if (!isPastShare(view) && tryToWait(view)) return;
    exchange.confirmBoth(confirmed -> {
      if (tryToClaim(confirmed)) return;
      if (isPastShare(confirmed)) {
        exchange.refuse(Refusal.MEMORY_SHARE_SPENT);
        return;
      }
      if (tryToWait(confirmed)) return;
      boolean full = confirmed.inFlight().count() >= confirmed.rules().maxInFlight();
      if (full && !confirmed.rules().fifo() && call.waitMillis() == 0) {
        exchange.refuse(Refusal.TOO_MANY_IN_FLIGHT);
      } else {
        exchange.answer(new Reply.Messages(List.of()));
      }
    });
  }

  private boolean tryToWait(QueueView view) {
    long leftMillis = waitUntilMillis - stores.loop().nowMillis();
    if (leftMillis <= 0) {
      boolean moving = view.isReserved(lastMoved) || view.nextDeparture(lastMoved) == lastMoved;
      if (leftMillis < -OVERTIME_MILLIS || !(searching || moving)) return false;
      leftMillis = OVERTIME_STEP_MILLIS;
    }
    timer =
        leftMillis >= LONG_WAIT_MILLIS
            ? stores.loop().onBeatAfter(leftMillis, beatMillis(leftMillis), this::stopWaiting)
            : stores.loop().schedule(leftMillis, this::stopWaiting);
    shard.waitingRooms().enter(view, this);
    return true;
  }

  /** At most a twentieth of the wait, and well short of the router's resend. */
  private static long beatMillis(long waitMillis) {
    return waitMillis >= 10_000 ? 500 : 200;
  }

  private void stopWaiting() {
    shard.waitingRooms().leave(exchange.subject(), this);
    resume();
  }

  void stopTimer() {
    if (timer != null) timer.cancel();
    timer = null;
  }
}

package com.tidewell.tideq.queue.lease;

import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Pool;
import com.tidewell.tideq.queue.EngineLimits;
import com.tidewell.tideq.queue.call.ShardCore;
import com.tidewell.tideq.queue.support.TimerHeap;
import com.tidewell.tideq.queue.view.QueueView;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The long polls that are waiting, by queue. A queue is looked at again at the end of a turn in
 * which it changed, or when a lease or delay is due. Nothing runs for it in between.
 */
public final class WaitingRooms {
  private static final long SOON_MILLIS = 1;

  /** About how long a notified gateway takes to come for its message. Then the next is told. */
  private static final long NOTICE_MILLIS = 5;

  /**
   * A queue has one while a receive waits on it. They are in one list: those that claim, the
   * longest waiting first, and behind them the watches in the same order. Its timer is the queue's
   * alarm.
   */
  public static final class Room implements TimerHeap.Entry {
    private @Nullable QueueView view;
    private @Nullable Receive first;
    private @Nullable Receive lastClaimer;
    private @Nullable Receive last;
    private int count;
    private int timerIndex = TimerHeap.NOT_SET;
    private boolean isStirred;

    /** No wait here ends later. */
    private long emptyByMillis;

    @Override
    public int timerIndex() {
      return timerIndex;
    }

    @Override
    public void setTimerIndex(int index) {
      timerIndex = index;
    }

    @Override
    public void due() {
      Invariant.present(first, "a waiting receive").leases().waitingRooms.stir(view());
    }

    /** Reads ahead the receive that gets the next message. */
    public long prefetch() {
      return first == null ? 0 : first.prefetch();
    }

    private QueueView view() {
      return Invariant.present(view, "the queue of a waiting room");
    }

    private void add(Receive receive) {
      var previous = receive.isWatch() ? last : lastClaimer;
      var next = previous == null ? first : previous.next;
      link(previous, receive);
      link(receive, next);
      if (!receive.isWatch()) lastClaimer = receive;
      receive.room = this;
      if (++count > 1) recharge();
      else receive.leases().openReceives.giveBack(1);
    }

    @SuppressWarnings("ReferenceEquality") // A receive is equal only to itself.
    private void remove(Receive receive) {
      if (receive == lastClaimer) lastClaimer = receive.previous;
      link(receive.previous, receive.next);
      receive.previous = null;
      receive.next = null;
      receive.room = null;
      if (--count > 0) recharge();
      else receive.leases().openReceives.take(1);
    }

    private void link(@Nullable Receive previous, @Nullable Receive next) {
      if (previous == null) first = next;
      else previous.next = next;
      if (next == null) last = previous;
      else next.previous = previous;
    }

    /** The catalog has paid for the first, so that counts neither here nor against its shard. */
    private void recharge() {
      view().chargeWaiting((count - 1L) * EngineLimits.WAITING_RECEIVE_BYTES);
    }
  }

  final SieveWaits sieveWaits = new SieveWaits();

  private final Loop loop;
  private final ShardCore core;
  private final BodyBudget bodyBytes;
  private final TimerHeap timers;
  private final Pool<Room> spareRooms;
  private final ArrayDeque<QueueView> stirred = new ArrayDeque<>();
  private final Runnable serveStirred = this::serveStirred;

  WaitingRooms(ShardCore core, BodyBudget bodyBytes, Pool<Room> spareRooms) {
    this.spareRooms = spareRooms;
    this.core = core;
    loop = core.stores().loop();
    this.bodyBytes = bodyBytes;
    timers = new TimerHeap(loop);
  }

  boolean isOccupied(QueueView view) {
    return view.room != null;
  }

  /** The receive is told when that time of the loop's has come, unless it has left. */
  void enter(QueueView view, Receive receive, long dueMillis) {
    var room = view.room == null ? open(view) : view.room;
    room.add(receive);
    room.emptyByMillis = Math.max(room.emptyByMillis, dueMillis);
    timers.setNoLaterThan(receive, dueMillis);
    setAlarm(view, receive.isSearching() ? SOON_MILLIS : view.millisUntilTimed());
  }

  /** Does nothing if the receive is not waiting. */
  void leave(Receive receive) {
    var room = receive.room;
    if (room == null) return;
    timers.cancel(receive);
    room.remove(receive);
    if (room.count == 0) close(room);
  }

  /** Waits for the end of the turn, so that a batch of sends goes into one reply. */
  public void stir(QueueView view) {
    var room = view.room;
    if (room == null || room.isStirred) return;
    room.isStirred = true;
    if (stirred.isEmpty()) loop.atEndOfTurn(serveStirred);
    stirred.add(view);
  }

  /** Has each receive start over, which tells it of a new route or a new leader. */
  public void dismiss(QueueView view) {
    for (var receive = first(view); receive != null; receive = first(view)) {
      leave(receive);
      receive.resumeSoon();
    }
  }

  public void dismissAll() {
    for (var entry : timers.entries()) {
      if (entry instanceof Receive receive && receive.room != null) dismiss(receive.room.view());
    }
  }

  private void serveStirred() {
    for (var view = stirred.poll(); view != null; view = stirred.poll()) {
      if (view.room == null) continue;
      view.room.isStirred = false;
      if (core.hasExpired(view)) dismiss(view);
      else serve(view);
    }
  }

  private void serve(QueueView view) {
    for (var receive = first(view); receive != null; receive = first(view)) {
      if (receive.isWatch()) {
        notifyWatches(view);
        return;
      }
      if (bodyBytes.isSpent() || !receive.tryToClaim(view)) {
        boolean soon = bodyBytes.isSpent() || receive.isSearching();
        setAlarm(view, soon ? SOON_MILLIS : view.millisUntilTimed());
        return;
      }
    }
  }

  /** One for each message, or every gateway would race for it. */
  private void notifyWatches(QueueView view) {
    for (long left = Math.max(1, view.visibleCount() - view.reservedCount()); left > 0; left--) {
      var watch = first(view);
      if (watch == null) return;
      if (!watch.tryToClaim(view)) {
        setAlarm(view, view.millisUntilTimed());
        return;
      }
    }
    setAlarm(view, NOTICE_MILLIS);
  }

  /** None is needed after the last wait's end, since each receive that enters sets it anew. */
  private void setAlarm(QueueView view, long delayMillis) {
    var room = view.room;
    long nowMillis = loop.nowMillis();
    if (room == null || delayMillis > room.emptyByMillis - nowMillis) return;
    timers.setNoLaterThan(room, nowMillis + Math.max(SOON_MILLIS, delayMillis));
  }

  private static @Nullable Receive first(QueueView view) {
    return view.room == null ? null : view.room.first;
  }

  private Room open(QueueView view) {
    var room = spareRooms.take();
    room.view = view;
    room.isStirred = false;
    room.emptyByMillis = Long.MIN_VALUE;
    view.room = room;
    return room;
  }

  private void close(Room room) {
    timers.cancel(room);
    room.view().room = null;
    room.view = null;
    spareRooms.giveBack(room);
  }
}

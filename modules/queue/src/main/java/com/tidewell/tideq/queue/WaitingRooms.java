package com.tidewell.tideq.queue;

import com.google.common.math.LongMath;
import com.tidewell.tideq.base.Loop;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The long polls that are waiting, by queue. A queue is looked at again at the end of a turn in
 * which it changed, or when a lease or delay is due. Nothing runs for it in between.
 */
final class WaitingRooms {
  private static final long SOON_MILLIS = 1;

  /** About how long a notified gateway takes to come for its message. Then the next is told. */
  private static final long NOTICE_MILLIS = 5;

  static final class Room {
    final long subject;
    final QueueMemory.Charge charge;

    /** The longest waiting first. It and the watches are never both empty. */
    final LinkedHashSet<Receive> waiting = LinkedHashSet.newLinkedHashSet(2);

    final LinkedHashSet<Receive> watches = LinkedHashSet.newLinkedHashSet(0);

    Loop.@Nullable Timer alarm;
    long alarmMillis = Long.MAX_VALUE;
    boolean stirred;

    Room(long subject, QueueMemory.Charge charge) {
      this.subject = subject;
      this.charge = charge;
    }

    /** The first is not charged, so that every queue can have one. */
    void recharge() {
      int count = waiting.size() + watches.size();
      charge.set(Math.max(0, count - 1L) * EngineLimits.WAITING_RECEIVE_BYTES);
    }

    Set<Receive> lineOf(Receive receive) {
      return receive.isWatch() ? watches : waiting;
    }

    boolean isEmpty() {
      return waiting.isEmpty() && watches.isEmpty();
    }
  }

  private final Loop loop;
  private final Views views;
  private final Retention retention;
  private final BodyBudget bodyBytes;
  private final QueueMemory memory;
  private final Long2ObjectMap<Room> rooms = new Long2ObjectOpenHashMap<>();
  private final ArrayDeque<Room> stirred = new ArrayDeque<>();

  WaitingRooms(
      Loop loop, Views views, Retention retention, BodyBudget bodyBytes, QueueMemory memory) {
    this.memory = memory;
    this.loop = loop;
    this.views = views;
    this.retention = retention;
    this.bodyBytes = bodyBytes;
  }

  boolean isOccupied(long subject) {
    return rooms.containsKey(subject);
  }

  void enter(QueueView view, Receive receive) {
    var room =
        rooms.computeIfAbsent(
            view.subject(), subject -> new Room(subject, memory.newCharge(subject)));
    room.lineOf(receive).add(receive);
    room.recharge();
    setAlarm(room, receive.isSearching() ? SOON_MILLIS : view.millisUntilTimed());
  }

  void leave(long subject, Receive receive) {
    var room = rooms.get(subject);
    if (room == null || !room.lineOf(receive).remove(receive)) return;
    if (room.isEmpty()) close(room);
    else room.recharge();
  }

  /** Waits for the end of the turn, so that a batch of sends goes into one reply. */
  void stir(long subject) {
    var room = rooms.get(subject);
    if (room == null || room.stirred) return;
    room.stirred = true;
    if (stirred.isEmpty()) loop.atEndOfTurn(this::serveStirred);
    stirred.add(room);
  }

  /** Has each receive start over, which tells it of a new route or a new leader. */
  void dismiss(long subject) {
    var room = rooms.get(subject);
    if (room == null) return;
    var receives = new ArrayList<>(room.waiting);
    receives.addAll(room.watches);
    close(room);
    receives.forEach(Receive::stopTimer);
    loop.execute(() -> receives.forEach(Receive::resume));
  }

  void dismissAll() {
    for (long subject : rooms.keySet().toLongArray()) dismiss(subject);
  }

  private void serveStirred() {
    for (var room = stirred.poll(); room != null; room = stirred.poll()) {
      room.stirred = false;
      var view = views.get(room.subject);
      if (view == null || room.isEmpty()) continue;
      if (retention.isDue(view)) dismiss(room.subject);
      else serve(room, view);
    }
  }

  private void serve(Room room, QueueView view) {
    while (!room.waiting.isEmpty()) {
      var first = room.waiting.getFirst();
      if (bodyBytes.isSpent() || !first.tryToClaim(view)) {
        boolean soon = bodyBytes.isSpent() || first.isSearching();
        setAlarm(room, soon ? SOON_MILLIS : view.millisUntilTimed());
        return;
      }
      leave(room.subject, first);
    }
    if (!room.watches.isEmpty()) notifyWatches(room, view);
  }

  /** One for each message, or every gateway would race for it. */
  private void notifyWatches(Room room, QueueView view) {
    long messages = Math.max(1, view.visible().count(view.lastSequence()) - view.reservedCount());
    for (long told = 0; told < messages && !room.watches.isEmpty(); told++) {
      var first = room.watches.getFirst();
      if (!first.tryToClaim(view)) {
        setAlarm(room, view.millisUntilTimed());
        return;
      }
      leave(room.subject, first);
    }
    if (!room.isEmpty()) setAlarm(room, NOTICE_MILLIS);
  }

  private void setAlarm(Room room, long delayMillis) {
    long dueMillis = LongMath.saturatedAdd(loop.nowMillis(), Math.max(SOON_MILLIS, delayMillis));
    if (dueMillis >= room.alarmMillis) return;
    if (room.alarm != null) room.alarm.cancel();
    room.alarmMillis = dueMillis;
    room.alarm =
        loop.schedule(
            Math.max(SOON_MILLIS, delayMillis),
            () -> {
              room.alarmMillis = Long.MAX_VALUE;
              stir(room.subject);
            });
  }

  private void close(Room room) {
    rooms.remove(room.subject);
    room.waiting.clear();
    room.watches.clear();
    room.recharge();
    if (room.alarm != null) room.alarm.cancel();
  }
}

package com.tidewell.tideq.harness.check;

import com.tidewell.tideq.harness.history.Call;
import com.tidewell.tideq.harness.history.Event;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks that each node's answers agree with the changes that were acknowledged before. */
final class ChangeCheck {
  /** Bounds on when one fact held. */
  private static final class Fact {
    long madeBy = Call.NEVER;
    long mayBeMadeUntil = Long.MIN_VALUE;
    long mayBeEndedFrom = Call.NEVER;
    long endedBy = Call.NEVER;

    void add(Event.Change change) {
      Call call = change.call();
      long acknowledged = call.ok() ? call.endNanos() : Call.NEVER;
      if (change.holds()) {
        madeBy = Math.min(madeBy, acknowledged);
        mayBeMadeUntil = Math.max(mayBeMadeUntil, call.settledNanos());
      } else {
        mayBeEndedFrom = Math.min(mayBeEndedFrom, call.startNanos());
        endedBy = Math.min(endedBy, acknowledged);
      }
    }

    boolean contradicts(Event.Look look) {
      Call call = look.call();
      return look.holds()
          ? mayBeMadeUntil <= mayBeEndedFrom && endedBy < call.startNanos()
          : madeBy < call.startNanos() && call.endNanos() < mayBeEndedFrom;
    }
  }

  private ChangeCheck() {}

  static void check(QueueHistory queue) {
    checkLooks(queue);
    List<Event.Recreation> recreations = queue.all(Event.Recreation.class);
    queue.calls().forEach(call -> checkExistence(queue, call, recreations));
    for (Event.Recreation recreation : recreations) {
      for (Message message : queue.messages()) {
        if (message.mayHaveCopies() && keepsItsId(message, recreation.delete())) {
          queue.report(Promise.CHANGES_HOLD, message, "the new queue inherited a dedup ID");
        }
      }
    }
  }

  private static void checkLooks(QueueHistory queue) {
    Map<String, Fact> facts = new HashMap<>();
    for (Event.Change change : queue.all(Event.Change.class)) {
      facts.computeIfAbsent(change.fact(), _ -> new Fact()).add(change);
    }
    for (Event.Look look : queue.all(Event.Look.class)) {
      Fact fact = facts.get(look.fact());
      if (look.call().ok() && fact != null && fact.contradicts(look)) {
        queue.report(Promise.CHANGES_HOLD, () -> look + " came after " + changesOf(queue, look));
      }
    }
  }

  private static List<Event.Change> changesOf(QueueHistory queue, Event.Look look) {
    return queue.all(Event.Change.class).stream()
        .filter(c -> c.fact().equals(look.fact()))
        .toList();
  }

  private static void checkExistence(QueueHistory queue, Call call, List<Event.Recreation> all) {
    if (call.outcome().isAbsence() && all.stream().noneMatch(r -> mayMeetGap(call, r))) {
      queue.report(Promise.CHANGES_HOLD, () -> call + " did not find the queue");
    } else if (call.ok() && all.stream().anyMatch(r -> isWithinGap(call, r))) {
      queue.report(Promise.CHANGES_HOLD, () -> call + " was served by a deleted queue");
    }
  }

  private static boolean mayMeetGap(Call call, Event.Recreation recreation) {
    return recreation.delete().startNanos() <= call.endNanos()
        && call.startNanos() <= recreation.create().endNanos();
  }

  private static boolean isWithinGap(Call call, Event.Recreation recreation) {
    return recreation.delete().endNanos() < call.startNanos()
        && call.endNanos() < recreation.create().startNanos();
  }

  private static boolean keepsItsId(Message message, Call delete) {
    List<Event.Send> stored = message.sends().stream().filter(send -> send.call().ok()).toList();
    return stored.stream()
        .filter(old -> old.call().endNanos() < delete.startNanos())
        .anyMatch(old ->
            stored.stream()
                .anyMatch(later ->
                    later.call().startNanos() > delete.endNanos()
                        && later.messageId() == old.messageId()));
  }
}

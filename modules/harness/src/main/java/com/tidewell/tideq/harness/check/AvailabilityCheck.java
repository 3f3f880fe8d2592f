package com.tidewell.tideq.harness.check;

import com.tidewell.tideq.harness.history.Call;
import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.harness.history.Outcome;
import java.util.List;

/** Checks that a shard answers when it has a majority, and only then. */
final class AvailabilityCheck {
  private AvailabilityCheck() {}

  static void check(QueueHistory queue) {
    for (Event.NoMajority outage : queue.all(Event.NoMajority.class)) {
      for (Call call : begunIn(queue, outage.node(), outage.fromNanos(), outage.toNanos())) {
        if (call.settledNanos() < outage.toNanos()) {
          queue.report(Promise.NO_ANSWER_WITHOUT_MAJORITY, () -> call + " during " + outage);
        }
      }
    }
    queue.all(Event.Healthy.class).forEach(healthy -> check(queue, healthy));
  }

  private static void check(QueueHistory queue, Event.Healthy healthy) {
    long from = healthy.fromNanos();
    long to = healthy.toNanos();
    List<Call> calls = begunIn(queue, healthy.node(), from, to);
    for (Call call : calls) {
      if (call.outcome() == Outcome.UNKNOWN && call.endNanos() < to) {
        queue.report(Promise.KEEPS_SERVING, () -> call + " failed during " + healthy);
      }
    }
    // A call that hangs past the end may have met a later fault, but not if every call hangs.
    boolean askedInTime =
        calls.stream().anyMatch(call -> call.startNanos() < from + (to - from) / 2);
    if (askedInTime && calls.stream().allMatch(call -> call.endNanos() >= to)) {
      queue.report(Promise.KEEPS_SERVING, () -> "answered nothing during " + healthy);
    }
  }

  private static List<Call> begunIn(QueueHistory queue, int node, long fromNanos, long toNanos) {
    return queue
        .calls()
        .filter(call -> node == 0 || call.node() == node)
        .filter(call -> fromNanos < call.startNanos() && call.startNanos() < toNanos)
        .toList();
  }
}

package com.tidewell.tideq.harness.check;

import static com.tidewell.tideq.harness.history.Call.NEVER;

import com.tidewell.tideq.harness.history.Event;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.TreeMap;

/**
 * Checks that a dedup ID names one message for five minutes, and no longer. A send may get either
 * answer only if those five minutes can have ended while it was under way.
 */
final class ReuseCheck {
  private ReuseCheck() {}

  static void check(QueueHistory queue) {
    var byDedupId = new TreeMap<Long, List<Event.Reuse>>();
    for (Event.Reuse send : queue.all(Event.Reuse.class)) {
      byDedupId.computeIfAbsent(send.dedupId(), _ -> new ArrayList<>()).add(send);
    }
    byDedupId.values().forEach(sends -> check(queue, sends));
  }

  private static void check(QueueHistory queue, List<Event.Reuse> sends) {
    sends.sort(Comparator.comparingLong(send -> send.call().endNanos()));
    var firstAnswers = new HashMap<Long, Event.Reuse>();
    long freeFromNanos = Long.MIN_VALUE;
    for (Event.Reuse send : sends) {
      if (!send.call().ok()) {
        continue;
      }
      Event.Reuse first = firstAnswers.putIfAbsent(send.messageId(), send);
      if (first == null) {
        if (send.call().endNanos() < freeFromNanos) {
          queue.report(Promise.ONE_ID_PER_SEND, () -> "a resend got a new ID: " + send);
        }
        long storedNanos = storedFromNanos(sends, send.messageId(), freeFromNanos);
        freeFromNanos = Timeouts.earliestEnd(storedNanos, Timeouts.MEMORY_MILLIS);
      } else if (send.call().startNanos()
          > Timeouts.latestEnd(first.call().endNanos(), Timeouts.MEMORY_MILLIS)) {
        queue.report(Promise.NOTHING_LOST, () -> "the new " + send + " got the ID of " + first);
      }
    }
  }

  /** A send that got no answer may have been the one that stored the message. */
  private static long storedFromNanos(List<Event.Reuse> sends, long messageId, long freeFromNanos) {
    long earliest = NEVER;
    for (Event.Reuse send : sends) {
      var call = send.call();
      boolean mayHaveStored =
          call.ok()
              ? send.messageId() == messageId
              : !call.outcome().didNothing()
                  && call.endNanos() + Timeouts.HOLDING_NANOS >= freeFromNanos;
      if (mayHaveStored) {
        earliest = Math.min(earliest, call.startNanos());
      }
    }
    return Math.max(earliest, freeFromNanos);
  }
}

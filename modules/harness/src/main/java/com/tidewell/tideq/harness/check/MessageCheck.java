package com.tidewell.tideq.harness.check;

import com.tidewell.tideq.harness.history.Call;
import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.harness.history.Fingerprint;

/** Checks that a message is what was sent, and is there for exactly as long as it should be. */
final class MessageCheck {
  private MessageCheck() {}

  static void check(QueueHistory queue, Message message) {
    Lifetime lifetime = message.lifetime();
    if (message.firstSeenByNanos() < lifetime.mayExistFrom()) {
      var broken = message.wasRefused() ? Promise.REFUSAL_DID_NOTHING : Promise.NOTHING_INVENTED;
      queue.report(broken, message, "seen before it was sent here");
      return;
    }
    if (message.hasSeveralIds()) {
      queue.report(Promise.ONE_ID_PER_SEND, message, "has more than one ID");
    }
    Call lastSeen = message.lastSeen();
    if (lastSeen != null && lastSeen.startNanos() > lifetime.goneBy()) {
      queue.report(Promise.GONE_STAYS_GONE, message, "returned by " + lastSeen);
    }
    if (queue.drained() && lifetime.neverEnds()) {
      queue.report(Promise.NOTHING_LOST, message, "never deleted, yet the drain did not get it");
    }
    for (Claim claim : message.claims()) {
      checkBody(queue, message, claim.delivery().body());
      if (claim.call().endNanos() < delayedUntil(message)) {
        queue.report(Promise.DELAY_HONOURED, message, "delivered during its delay");
      }
    }
    for (Event.Removal removal : message.removals()) {
      if (removal.call().ok() && wasAWorkers(message, removal.call().endNanos())) {
        queue.report(Promise.NOT_FROM_UNDER_A_WORKER, message, "removed by " + removal.call());
      }
    }
    for (Event.Read read : message.reads()) {
      if (read.body() != Fingerprint.NONE) {
        checkBody(queue, message, read.body());
      } else if (lifetime.presentThroughout(read.call().startNanos(), read.call().endNanos())) {
        queue.report(Promise.NOTHING_LOST, message, "not found by read " + read.call());
      }
    }
  }

  /** Until then the message is certainly delayed, whichever attempt stored it. */
  static long delayedUntil(Message message) {
    long until = Call.NEVER;
    for (Event.Send send : message.sends()) {
      until = Math.min(until, Timeouts.earliestEnd(send.call().startNanos(), send.delayMillis()));
    }
    return until;
  }

  /** No delivery follows a removal, so the last one's timeout must have ended by then. */
  private static boolean wasAWorkers(Message message, long nanos) {
    return message.deletedByNanos() != Call.NEVER
        || (!message.claims().isEmpty()
            && nanos < message.claims().getLast().earliestExpiry(nanos));
  }

  private static void checkBody(QueueHistory queue, Message message, long body) {
    if (message.sends().stream().noneMatch(send -> send.body() == body)) {
      queue.report(Promise.BODY_UNCHANGED, message, "came back with another body");
    }
  }
}

package com.tidewell.tideq.harness.check;

import com.tidewell.tideq.harness.history.Call;
import com.tidewell.tideq.harness.history.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** One delivery of a message, and every use of its receipt. */
final class Claim {
  private final Event.Receive receive;
  private final Event.Delivery delivery;
  private final List<Call> deletes = new ArrayList<>(1);
  private final List<Event.ChangeVisibility> changes = new ArrayList<>(0);

  Claim(Event.Receive receive, Event.Delivery delivery) {
    this.receive = receive;
    this.delivery = delivery;
  }

  Call call() {
    return receive.call();
  }

  Event.Delivery delivery() {
    return delivery;
  }

  int receiveCount() {
    return delivery.receiveCount();
  }

  LongStream keysBeforeItInReply() {
    return receive.deliveries().stream()
        .mapToLong(Event.Delivery::key)
        .takeWhile(key -> key != delivery.key());
  }

  List<Call> deletes() {
    return deletes;
  }

  List<Event.ChangeVisibility> changes() {
    return changes;
  }

  void used(Event.ReceiptUse use) {
    switch (use) {
      case Event.Delete delete -> deletes.add(delete.call());
      case Event.ChangeVisibility change -> changes.add(change);
    }
  }

  /**
   * When a delete with this receipt can first have taken effect. A delete that won is left in doubt
   * only if a purge has made the queue forget it.
   */
  long mayBeDeletedFrom(long mayBePurgedFrom) {
    long from = Call.NEVER;
    for (Call delete : deletes) {
      boolean forgettable = mayBePurgedFrom <= delete.endNanos();
      if (!delete.outcome().didNothing() && (!delete.outcome().isRefusal() || forgettable)) {
        from = Math.min(from, delete.startNanos());
      }
    }
    return from;
  }

  /** When a delete with this receipt was first acknowledged. */
  long deletedBy() {
    long by = Call.NEVER;
    for (Call delete : deletes) {
      by = delete.ok() ? Math.min(by, delete.endNanos()) : by;
    }
    return by;
  }

  /** Whether a use of this receipt that began after that time was acknowledged. */
  boolean isAcceptedAfter(long nanos) {
    return Stream.concat(deletes.stream(), changes.stream().map(Event.ChangeVisibility::call))
        .anyMatch(use -> use.ok() && use.startNanos() > nanos);
  }

  /** Whether a repeat was refused that would have succeeded, had an unanswered delete won. */
  boolean deleteProvedVain() {
    long first = mayBeDeletedFrom(Call.NEVER);
    long lastTry = Long.MIN_VALUE;
    for (Call delete : deletes) {
      lastTry = delete.outcome().isRefusal() ? lastTry : Math.max(lastTry, delete.startNanos());
    }
    for (Call delete : deletes) {
      if (delete.outcome().isRefusal()
          && delete.startNanos() > lastTry
          && delete.endNanos() - first < Timeouts.MEMORY_NANOS) {
        return deletedBy() == Call.NEVER;
      }
    }
    return false;
  }

  /**
   * The earliest end of the timeout, for another delivery made before the given time. Such a
   * delivery voids the receipt, so it came after every change that was accepted. Any change may
   * have been the last, unless an accepted one began after it had settled.
   */
  long earliestExpiry(long beforeNanos) {
    long lastAccepted = Long.MIN_VALUE;
    for (Event.ChangeVisibility change : changes) {
      if (change.call().ok()) {
        lastAccepted = Math.max(lastAccepted, change.call().startNanos());
      }
    }
    long expiry = lastAccepted == Long.MIN_VALUE ? firstExpiry() : Call.NEVER;
    for (Event.ChangeVisibility change : changes) {
      Call call = change.call();
      if (!call.outcome().didNothing()
          && call.settledNanos() >= lastAccepted
          && (call.ok() || call.startNanos() <= beforeNanos)) {
        expiry = Math.min(expiry, expiryAfter(change));
      }
    }
    return expiry;
  }

  /** Until then the message is certainly hidden, without a break, whichever changes took effect. */
  long hiddenUntil() {
    long until = firstExpiry();
    for (Event.ChangeVisibility change : changes) {
      if (!change.call().outcome().didNothing()) {
        until = Math.min(until, expiryAfter(change));
      }
    }
    return until;
  }

  /** Whether a change that was refused would have ended the timeout by then, had it been made. */
  boolean hasRefusedChangeEndingBy(long nanos) {
    return changes.stream()
        .anyMatch(change -> change.call().outcome().didNothing() && expiryAfter(change) <= nanos);
  }

  private long firstExpiry() {
    return Timeouts.earliestEnd(call().startNanos(), receive.visibilityMillis());
  }

  private static long expiryAfter(Event.ChangeVisibility change) {
    return Timeouts.earliestEnd(change.call().startNanos(), change.visibilityMillis());
  }

  @Override
  public String toString() {
    var text = new StringBuilder();
    text.append(
        "delivery %d %s for %d ms".formatted(receiveCount(), call(), receive.visibilityMillis()));
    changes.forEach(
        c -> text.append(", change to %d ms %s".formatted(c.visibilityMillis(), c.call())));
    deletes.forEach(delete -> text.append(", delete ").append(delete));
    return text.toString();
  }
}

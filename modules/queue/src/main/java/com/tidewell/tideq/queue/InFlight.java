package com.tidewell.tideq.queue;

import com.tidewell.tideq.queue.MessageState.Leased;
import org.jspecify.annotations.Nullable;

/** A queue's messages that are under a running lease, or on their way to another queue. */
final class InFlight {
  private static final int SPARE_DEADLINES = 64;

  private final Stores stores;
  private final long subject;
  private final SequenceSet members = new SequenceSet();

  /** A delete or a renewal leaves its old deadline here, so the record has the last word. */
  private @Nullable DeadlineHeap deadlines;

  InFlight(Stores stores, long subject) {
    this.stores = stores;
    this.subject = subject;
  }

  long count() {
    return members.size();
  }

  long first() {
    return members.first();
  }

  boolean contains(long sequence) {
    return members.contains(sequence);
  }

  /** No lease lapses before this. */
  long nextLapseMillis() {
    return deadlines == null ? Long.MAX_VALUE : deadlines.firstDeadlineMillis();
  }

  void addMoving(long sequence) {
    members.add(sequence);
  }

  void addLeased(long sequence, long untilMillis) {
    if (deadlines == null) {
      deadlines = new DeadlineHeap();
    } else if (deadlines.size() > 2 * members.size() + SPARE_DEADLINES) {
      deadlines =
          deadlines.filtered((deadlineMillis, other) -> {
            var lease = other == sequence ? null : runningLease(other);
            return lease != null && lease.untilMillis() == deadlineMillis;
          });
    }
    members.add(sequence);
    deadlines.add(untilMillis, sequence);
  }

  void remove(long sequence) {
    members.remove(sequence);
    if (members.isEmpty()) deadlines = null;
  }

  void removeThrough(long last) {
    members.removeThrough(last);
    if (members.isEmpty()) deadlines = null;
  }

  /** Removes each message whose lease is over, and reports it. */
  void lapse(long nowMillis, TaggedConsumer lapsed) {
    while (deadlines != null && deadlines.firstDeadlineMillis() <= nowMillis) {
      long sequence = deadlines.removeFirst();
      var lease = runningLease(sequence);
      if (lease == null || lease.untilMillis() > nowMillis) continue;
      remove(sequence);
      lapsed.accept(sequence, lease.history().tag());
    }
  }

  private @Nullable Leased runningLease(long sequence) {
    return members.contains(sequence) ? stores.lease(subject, sequence) : null;
  }

  /** Takes a message and its {@link Tag}. */
  @FunctionalInterface
  interface TaggedConsumer {
    void accept(long sequence, long tag);
  }
}

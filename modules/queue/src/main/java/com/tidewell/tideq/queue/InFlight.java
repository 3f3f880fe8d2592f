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

  /** The deadline while there is just one member, which is most queues' lot and needs no heap. */
  private long loneDeadlineMillis = Long.MAX_VALUE;

  InFlight(Stores stores, long subject) {
    this.stores = stores;
    this.subject = subject;
  }

  long count() {
    return members.size();
  }

  long countThrough(long last) {
    return members.countThrough(last);
  }

  long first() {
    return members.first();
  }

  boolean contains(long sequence) {
    return members.contains(sequence);
  }

  /** No lease lapses before this. */
  long nextLapseMillis() {
    return deadlines == null ? loneDeadlineMillis : deadlines.firstDeadlineMillis();
  }

  void addMoving(long sequence) {
    if (!members.isEmpty()) heap();
    members.add(sequence);
  }

  void addLeased(long sequence, long untilMillis) {
    if (members.isEmpty()) {
      loneDeadlineMillis = untilMillis;
    } else {
      if (heap().size() > 2 * members.size() + SPARE_DEADLINES) dropOldDeadlines(sequence);
      heap().add(untilMillis, sequence);
    }
    members.add(sequence);
  }

  void remove(long sequence) {
    members.remove(sequence);
    forgetDeadlinesIfEmpty();
  }

  void removeThrough(long last) {
    members.removeThrough(last);
    forgetDeadlinesIfEmpty();
  }

  /** Removes each message whose lease is over, and reports it. */
  void lapse(long nowMillis, TaggedConsumer lapsed) {
    while (nextLapseMillis() <= nowMillis) {
      long sequence = heap().removeFirst();
      var lease = runningLease(sequence);
      if (lease == null || lease.untilMillis() > nowMillis) continue;
      remove(sequence);
      lapsed.accept(sequence, lease.history().tag());
    }
  }

  private DeadlineHeap heap() {
    if (deadlines == null) {
      deadlines = new DeadlineHeap();
      if (loneDeadlineMillis != Long.MAX_VALUE) deadlines.add(loneDeadlineMillis, members.first());
    }
    return deadlines;
  }

  private void dropOldDeadlines(long renewed) {
    deadlines =
        heap()
            .filtered((deadlineMillis, sequence) -> {
              var lease = sequence == renewed ? null : runningLease(sequence);
              return lease != null && lease.untilMillis() == deadlineMillis;
            });
  }

  private void forgetDeadlinesIfEmpty() {
    if (!members.isEmpty()) return;
    deadlines = null;
    loneDeadlineMillis = Long.MAX_VALUE;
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

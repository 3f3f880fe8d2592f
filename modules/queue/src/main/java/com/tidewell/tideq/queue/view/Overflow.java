package com.tidewell.tideq.queue.view;

import com.tidewell.tideq.queue.support.SequenceSet;
import com.tidewell.tideq.queue.support.TimedSet;
import org.jspecify.annotations.Nullable;

/**
 * The part of a queue's view that can grow: its messages from before the {@link MessageWindow}, and
 * those that are delayed or on the move. All of it is charged to the tenant.
 */
public final class Overflow {
  /** This object and its empty sets. */
  private static final int OBJECT_BYTES = 384;

  final SequenceSet visible = new SequenceSet();
  final TimedSet inFlight;

  /** Their bodies may not be released yet. */
  public final SequenceSet finished = new SequenceSet();

  /** Of the leases from before the window, lapsed ones included. */
  public final ReceiveAttempts attempts = new ReceiveAttempts();

  /** It may have members in the window, which are in none of the window's words. */
  @Nullable Delayed delayed;

  /** Not null while the stream has one above the floor. */
  @Nullable Sleepers sleepers;

  /** Null if no move is under way. */
  @Nullable Departures departures;

  /** Null if every move that has been made is settled. */
  @Nullable Outbox outbox;

  Overflow(TimedSet inFlight) {
    this.inFlight = inFlight;
  }

  boolean isEmpty() {
    return oldest() == SequenceSet.NONE
        && finished.isEmpty()
        && departures == null
        && outbox == null;
  }

  /** The oldest live message. */
  long oldest() {
    return sleepers == null ? nextAwake(0) : Math.min(nextAwake(0), sleepers.first());
  }

  long nextAwake(long from) {
    long next = Math.min(visible.next(from), inFlight.next(from));
    return delayed == null ? next : Math.min(next, delayed.next(from));
  }

  long heapBytes() {
    return OBJECT_BYTES
        + visible.heapBytes()
        + inFlight.heapBytes()
        + finished.heapBytes()
        + attempts.heapBytes()
        + (delayed == null ? 0 : delayed.heapBytes())
        + (departures == null ? 0 : departures.heapBytes())
        + (outbox == null ? 0 : outbox.heapBytes());
  }

  void removeThrough(long last) {
    visible.removeThrough(last);
    inFlight.removeThrough(last);
    attempts.removeThrough(last);
    if (delayed != null) delayed.removeThrough(last);
  }
}

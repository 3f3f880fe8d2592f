package com.tidewell.tideq.queue;

import com.tidewell.tideq.queue.MessageState.History;
import com.tidewell.tideq.queue.MessageState.Leased;
import com.tidewell.tideq.state.Revisioned;
import org.jspecify.annotations.Nullable;

/**
 * A message that is about to be claimed or moved, as it was when it was chosen.
 *
 * @param seen the record that the write will name; null if the message was never received
 */
record Candidate(Stores.Entry entry, @Nullable Revisioned seen, @Nullable Leased lease) {
  /** Null if this replica's stream does not hold the message. */
  static @Nullable Candidate of(Stores stores, QueueView view, long sequence) {
    var entry = stores.entry(view.subject(), sequence);
    if (entry == null) return null;
    boolean untouched = sequence > view.visible().tailAfter();
    var seen = untouched ? null : stores.record(view.subject(), sequence);
    if (seen == null) return new Candidate(entry, null, null);
    return MessageState.of(seen) instanceof Leased lease ? new Candidate(entry, seen, lease) : null;
  }

  long sequence() {
    return entry.sequence();
  }

  long tag() {
    return entry.tag();
  }

  History history() {
    return lease == null ? History.none(entry.tag()) : lease.history();
  }
}

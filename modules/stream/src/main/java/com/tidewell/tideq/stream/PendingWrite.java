package com.tidewell.tideq.stream;

import com.tidewell.tideq.raft.Waiter;

/** Waits for the outcomes of commands that this replica has proposed. */
interface PendingWrite extends Waiter, Stream.AppendListener {
  default void decided(StreamOutcome outcome) {
    if (outcome instanceof StreamOutcome.Done done) stored(done.sequence(), done.duplicate());
    else notStored(outcome);
  }
}

package com.tidewell.tideq.state;

import com.tidewell.tideq.raft.Proposal;

/** What became of a write to the state store. */
public sealed interface WriteOutcome {
  /** The write has taken effect, at a revision above that of every earlier write to this store. */
  record Written(long revision) implements WriteOutcome {}

  /** The write was committed, and has changed nothing. */
  enum Refused implements WriteOutcome {
    /** The record, or the floor, is not as the write expected. */
    CHANGED,
    /** The key is retired, or under the floor. */
    CLOSED
  }

  record Failed(Proposal.Failure failure) implements WriteOutcome {}
}

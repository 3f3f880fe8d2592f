package com.tidewell.tideq.stream;

import com.tidewell.tideq.raft.Proposal;

/** What became of a write to the stream. */
public sealed interface StreamOutcome {
  /**
   * The write has taken effect.
   *
   * @param sequence 0 where there is none to give: a release, or a duplicate of {@code appendOnce}
   * @param duplicate whether an earlier attempt had done it
   */
  record Done(long sequence, boolean duplicate) implements StreamOutcome {}

  /** The write has changed nothing. */
  enum Refused implements StreamOutcome {
    SEALED,
    STALE_VERSION,
    DISK_FULL,
    /** A replica has no memory for more dedup keys, until some expire. */
    WINDOW_FULL,
    /** A mark that cannot be told from a retry of a recent one. */
    LOCKED_OUT,
    /** An append that may be new, or another attempt at a call that has been stored. */
    OVERTAKEN
  }

  record Failed(Proposal.Failure failure) implements StreamOutcome {}
}

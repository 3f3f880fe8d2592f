package com.tidewell.tideq.raft;

/** What became of a proposed command. */
public sealed interface Proposal<R> {
  /** Committed, and applied on this replica. */
  record Applied<R>(R result) implements Proposal<R> {}

  record Failed<R>(Failure failure) implements Proposal<R> {}

  enum Failure {
    /** No leader took it. It will never be applied. */
    NOT_LEADER,
    /** Too much is uncommitted. It will never be applied. */
    BUSY,
    /** Its entry was stamped after its deadline, so no replica applies it. */
    EXPIRED,
    /** It may be applied, now or later, or never. */
    UNKNOWN
  }
}

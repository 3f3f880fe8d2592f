package com.tidewell.tideq.storage;

/** What a start makes of a failed read of the pages, or of the log after the checkpoint. */
public enum FailedReads {
  /** It throws, and has changed nothing. The error may pass, and be on every replica at once. */
  STOP_THE_START,

  /** It gives those data up for good. Only once peers have said that they can rebuild the node. */
  ARE_DAMAGE
}

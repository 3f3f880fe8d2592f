package com.tidewell.tideq.raft.recovery;

/**
 * The word of an operator that the disk did not go back while its count of {@link Doubts#copies}
 * rose from the one number to the other.
 */
record Proof(int fromCopies, int toCopies) {
  static final Proof NONE = new Proof(0, 0);

  boolean covers(Doubts cleared, Doubts present) {
    return cleared.copies() >= fromCopies && present.copies() == toCopies;
  }
}

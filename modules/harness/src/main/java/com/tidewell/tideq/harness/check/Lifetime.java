package com.tidewell.tideq.harness.check;

import com.tidewell.tideq.harness.history.Call;

/**
 * Bounds on when a message was in its queue. Any of them may be {@code Call.NEVER}.
 *
 * <pre>
 *   absent   |  perhaps  |   present   |  perhaps  |   gone
 *       mayExistFrom  existsBy   mayBeGoneFrom   goneBy
 * </pre>
 *
 * @param mayBePurgedFrom as {@code mayBeGoneFrom}, counting purges only
 * @param purgedBy as {@code goneBy}, counting purges only
 */
record Lifetime(
    long mayExistFrom,
    long existsBy,
    long mayBeGoneFrom,
    long goneBy,
    long mayBePurgedFrom,
    long purgedBy) {

  /** Whether the message certainly existed, and nothing can have taken it. */
  boolean neverEnds() {
    return existsBy != Call.NEVER && mayBeGoneFrom == Call.NEVER;
  }

  boolean presentThroughout(long startNanos, long endNanos) {
    return existsBy < startNanos && endNanos < mayBeGoneFrom;
  }

  @Override
  public String toString() {
    return "exists by %s, may be gone from %s, is gone by %s (purged by %s)"
        .formatted(
            Verdict.seconds(existsBy),
            Verdict.seconds(mayBeGoneFrom),
            Verdict.seconds(goneBy),
            Verdict.seconds(purgedBy));
  }
}

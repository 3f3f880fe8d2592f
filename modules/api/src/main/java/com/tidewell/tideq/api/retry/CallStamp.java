package com.tidewell.tideq.api.retry;

import com.tidewell.tideq.base.AttemptTag;

/**
 * What tells the attempts at one change of the catalog from other changes.
 *
 * @param hash the same for every attempt
 * @param attempt an {@link AttemptTag}
 * @param signedSeconds by the client's clock, which is the one that its retry goes by too
 * @param dueMillis by the cluster clock. The attempt is given up then, and writes nothing later.
 */
public record CallStamp(long hash, long attempt, long signedSeconds, long dueMillis) {
  /** For one that is only arriving, or whose arrival does not matter. */
  public CallStamp(long hash, long attempt, long signedSeconds) {
    this(hash, attempt, signedSeconds, Long.MAX_VALUE);
  }

  public CallStamp dueAt(long millis) {
    return new CallStamp(hash, attempt, signedSeconds, millis);
  }

  public CallStamp withAttempt(long tag) {
    return new CallStamp(hash, tag, signedSeconds, dueMillis);
  }
}

package com.tidewell.tideq.harness.history;

/** What a client knows about a call once it has stopped waiting. */
public enum Outcome {
  /** It took effect, at some moment between its start and its end. */
  OK,
  /** The service judged it and said no. It did nothing. */
  REFUSED,
  /** A timeout, a broken connection or "try again". It may take effect at any later time. */
  UNKNOWN,
  /** The queue was said not to exist. It did nothing. */
  ABSENT,
  /** The receipt was no longer valid when the call ended, but an earlier try may have used it. */
  REFUSED_IN_DOUBT,
  /** The queue has been deleted, but an earlier try may have reached it. */
  ABSENT_IN_DOUBT,
  /** The service answered that a newer change stands, and that this one may have acted before. */
  OVERTAKEN_IN_DOUBT;

  public boolean didNothing() {
    return this == REFUSED || this == ABSENT;
  }

  /** Whether the receipt was found to be void, whatever an earlier try did with it. */
  public boolean isRefusal() {
    return this == REFUSED || this == REFUSED_IN_DOUBT;
  }

  public boolean isAbsence() {
    return this == ABSENT || this == ABSENT_IN_DOUBT;
  }
}

package com.tidewell.tideq.harness.history;

/** What a client knows about a call once it has stopped waiting. */
public enum Outcome {
  /** It took effect, at some moment between its start and its end. */
  OK,
  /**
   * The service judged it and said no. For a receipt this means that it was no longer valid when
   * the call ended. A node retries a call whose answer it lost, so an earlier try may have taken
   * effect.
   */
  REFUSED,
  /** A timeout, a broken connection or "try again". It may take effect at any later time. */
  UNKNOWN,
  /** The queue was said not to exist. An earlier try may have reached it before its deletion. */
  ABSENT
}

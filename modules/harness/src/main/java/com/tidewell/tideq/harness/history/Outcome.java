package com.tidewell.tideq.harness.history;

/** What a client knows about a call once it has stopped waiting. */
public enum Outcome {
  /** It took effect, at some moment between its start and its end. */
  OK,
  /** The service judged it and said no, as it does to a stale receipt. It had no effect. */
  REFUSED,
  /** A timeout, a broken connection or "try again". It may take effect at any later time. */
  UNKNOWN
}

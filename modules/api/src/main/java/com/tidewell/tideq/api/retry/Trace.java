package com.tidewell.tideq.api.retry;

/** What a look-up for another attempt at a call has found. */
public enum Trace {
  FOUND,
  ABSENT,
  /** It is neither, and a client must be told so. */
  UNKNOWN
}

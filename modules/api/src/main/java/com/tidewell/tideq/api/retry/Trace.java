package com.tidewell.tideq.api.retry;

/** What a look-up for another attempt at a call has found. */
public enum Trace {
  FOUND,
  ABSENT,
  /** It is neither, and a client must be told so. */
  UNKNOWN;

  /** Of a look-up that fails when it cannot tell. */
  public static Trace foundIf(boolean found) {
    return found ? FOUND : ABSENT;
  }

  /** What two look-ups have found between them. */
  public Trace or(Trace other) {
    return this == FOUND || other == ABSENT ? this : other;
  }
}

package com.tidewell.tideq.api;

/**
 * Refuses a change only because things are as it asks, as when a grant is withdrawn twice. A call
 * that may have made them so itself succeeds instead.
 */
public final class AlreadySoException extends RuntimeException {
  private final RuntimeException refusal;

  public AlreadySoException(RuntimeException refusal) {
    super(refusal.getMessage(), refusal, false, false);
    this.refusal = refusal;
  }

  /** What any other call is told. */
  public RuntimeException refusal() {
    return refusal;
  }
}

package com.tidewell.tideq.api;

/** Fails a future with a {@link Refusal}. It is an expected outcome, so it has no stack trace. */
public final class RefusedException extends RuntimeException {
  private final Refusal refusal;

  public RefusedException(Refusal refusal) {
    super(refusal.name(), null, false, false);
    this.refusal = refusal;
  }

  public Refusal refusal() {
    return refusal;
  }
}

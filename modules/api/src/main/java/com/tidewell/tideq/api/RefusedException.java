package com.tidewell.tideq.api;

/** Fails a future with a {@link Refusal}. It is an expected outcome, so it has no stack trace. */
public final class RefusedException extends RuntimeException {
  private final Refusal refusal;
  private final boolean inDoubt;

  public RefusedException(Refusal refusal) {
    this(refusal, false);
  }

  public RefusedException(Refusal refusal, boolean inDoubt) {
    super(refusal.name(), null, false, false);
    this.inDoubt = inDoubt;
    this.refusal = refusal;
  }

  public Refusal refusal() {
    return refusal;
  }

  /** Whether only the last attempt was refused, and an earlier one may have taken effect. */
  public boolean isInDoubt() {
    return inDoubt;
  }
}

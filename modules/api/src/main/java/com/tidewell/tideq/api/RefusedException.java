package com.tidewell.tideq.api;

import org.jspecify.annotations.Nullable;

/** Fails a future with a {@link Refusal}. It is an expected outcome, so it has no stack trace. */
public final class RefusedException extends RuntimeException {
  private final Refusal refusal;
  private final boolean inDoubt;

  public RefusedException(Refusal refusal) {
    this(refusal, false);
  }

  public RefusedException(Refusal refusal, boolean inDoubt) {
    this(refusal, inDoubt, null);
  }

  private RefusedException(Refusal refusal, boolean inDoubt, @Nullable RuntimeException cause) {
    super(refusal.name(), cause, false, false);
    this.inDoubt = inDoubt;
    this.refusal = refusal;
  }

  /**
   * UNAVAILABLE, in place of a refusal that would deny what another attempt at its call has done.
   * That refusal is its cause.
   */
  public static RefusedException withholding(RuntimeException refusal) {
    return new RefusedException(Refusal.UNAVAILABLE, false, refusal);
  }

  public Refusal refusal() {
    return refusal;
  }

  /** Whether only the last attempt was refused, and an earlier one may have taken effect. */
  public boolean isInDoubt() {
    return inDoubt;
  }
}

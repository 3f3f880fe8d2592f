package com.tidewell.tideq.gateway.policy;

/** A policy is malformed, or says something that would not be enforced. */
public final class InvalidPolicyException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String reason;

  InvalidPolicyException(String reason) {
    super(reason, null, false, false);
    this.reason = reason;
  }

  /** A sentence for the policy's author. */
  public String reason() {
    return reason;
  }
}

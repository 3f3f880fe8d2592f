package com.tidewell.tideq.api;

/**
 * An operator's request that makes no sense, or is unsafe. The message says why, and what to do.
 */
public final class RejectedException extends RuntimeException {
  private final String reason;

  public RejectedException(String reason) {
    super(reason, null, false, false);
    this.reason = reason;
  }

  public String reason() {
    return reason;
  }
}

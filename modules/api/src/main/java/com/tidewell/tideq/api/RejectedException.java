package com.tidewell.tideq.api;

/**
 * An operator's request that makes no sense, or is unsafe. The message says why, and what to do.
 */
public final class RejectedException extends RuntimeException {
  public RejectedException(String message) {
    super(message, null, false, false);
  }
}

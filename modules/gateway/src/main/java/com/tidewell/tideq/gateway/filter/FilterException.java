package com.tidewell.tideq.gateway.filter;

/** A filter is not valid, or a message is too costly to filter. It has no stack trace. */
public final class FilterException extends RuntimeException {
  private final String reason;

  FilterException(String reason) {
    super(reason, null, false, false);
    this.reason = reason;
  }

  public String reason() {
    return reason;
  }
}

package com.tidewell.tideq.gateway.wire;

/**
 * Ends a call, or one entry of a batch, with an error. It is expected, so it has no stack trace.
 */
public final class SqsException extends RuntimeException {
  private static final int MAX_MESSAGE_CHARACTERS = 400;

  private final SqsError error;
  private final String message;
  private boolean conclusive;

  /** A message may quote the request, so it is cut short and made safe for XML. */
  SqsException(SqsError error, String message) {
    super(null, null, false, false);
    this.error = error;
    var safe = new StringBuilder();
    message
        .codePoints()
        .limit(MAX_MESSAGE_CHARACTERS)
        .forEach(c -> safe.appendCodePoint(Characters.isAllowed(c) ? c : '?'));
    this.message = safe.toString();
  }

  /** Says that it holds for every attempt at the call, and not for the last alone. */
  public SqsException conclusively() {
    conclusive = true;
    return this;
  }

  public boolean isConclusive() {
    return conclusive;
  }

  public SqsError error() {
    return error;
  }

  @Override
  public String getMessage() {
    return message;
  }
}

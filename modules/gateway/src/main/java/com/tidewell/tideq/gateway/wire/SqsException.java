package com.tidewell.tideq.gateway.wire;

/**
 * Ends a call, or one entry of a batch, with an error. It is expected, so it has no stack trace.
 */
public final class SqsException extends RuntimeException {
  private static final int MAX_MESSAGE_CHARACTERS = 400;

  private final SqsError error;
  private final String message;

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

  public SqsError error() {
    return error;
  }

  @Override
  public String getMessage() {
    return message;
  }
}

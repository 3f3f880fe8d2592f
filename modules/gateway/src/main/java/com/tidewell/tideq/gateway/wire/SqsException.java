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

  /**
   * What the client is told if an earlier attempt at its call may have taken effect. A refusal
   * would say that none has.
   */
  public SqsException afterUnansweredAttempt() {
    // These two say themselves that such a call has had its effect.
    boolean owned = error == SqsError.PURGE_IN_PROGRESS || error == SqsError.QUEUE_DELETED_RECENTLY;
    return conclusive || owned || !error.isSendersFault() ? this : inDoubt();
  }

  /** A 503 that names this error. */
  public SqsException inDoubt() {
    // SDKs slow down by the code.
    var told = error == SqsError.THROTTLED ? SqsError.THROTTLED_RETRY : SqsError.UNAVAILABLE;
    return told.because(
        "An earlier attempt may have taken effect. The last was refused with %s: %s"
            .formatted(error.code(), message));
  }

  public SqsError error() {
    return error;
  }

  @Override
  public String getMessage() {
    return message;
  }
}

package com.tidewell.tideq.gateway.actions;

import java.util.concurrent.CompletableFuture;

/**
 * The argument of an audit event. Through it, a log that writes its lines later says what became of
 * this one. With any other log, the line is written by the time that the logger returns.
 */
public final class AuditLine {
  private final String text;
  private final boolean opensCall;
  private CompletableFuture<Boolean> written = CompletableFuture.completedFuture(true);

  public AuditLine(String text, boolean opensCall) {
    this.text = text;
    this.opensCall = opensCall;
  }

  /** Whether its call has had no effect yet, and can still be refused. */
  public boolean opensCall() {
    return opensCall;
  }

  /** For the log, before the logger returns. The outcome is false if the line is not written. */
  public void follow(CompletableFuture<Boolean> outcome) {
    written = outcome;
  }

  public CompletableFuture<Boolean> written() {
    return written;
  }

  @Override
  public String toString() {
    return text;
  }
}

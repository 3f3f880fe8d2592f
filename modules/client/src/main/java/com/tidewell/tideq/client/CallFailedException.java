package com.tidewell.tideq.client;

/** A blocking call did not succeed. The message is fit to show to a person. */
public final class CallFailedException extends RuntimeException {
  private final String target;
  private final Outcome outcome;

  public CallFailedException(String target, Outcome outcome) {
    super(target.substring(target.indexOf('.') + 1) + " " + describe(outcome));
    this.target = target;
    this.outcome = outcome;
  }

  public boolean isAdminCall() {
    return target.startsWith(Actions.admin(""));
  }

  public Outcome outcome() {
    return outcome;
  }

  /** The server's error code, or an empty string if it gave none. */
  public String errorCode() {
    return outcome instanceof Outcome.Answered answer ? answer.errorCode() : "";
  }

  private static String describe(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Answered answer -> "failed with " + answer;
      case Outcome.NeverSent(String reason) ->
          "reached no node (" + reason + "). Is the cluster running?";
      case Outcome.Unknown(String reason) ->
          "got no answer (" + reason + ") and may have taken effect";
    };
  }
}

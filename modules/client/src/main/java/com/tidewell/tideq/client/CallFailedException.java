package com.tidewell.tideq.client;

/** A blocking call did not succeed. The message is fit to show to a person. */
public final class CallFailedException extends RuntimeException {
  private final String target;
  private final Outcome outcome;
  private final boolean wasInDoubt;

  public CallFailedException(String target, Outcome outcome) {
    this(target, outcome, false);
  }

  /** {@code wasInDoubt} says that an attempt before the last may have taken effect. */
  CallFailedException(String target, Outcome outcome, boolean wasInDoubt) {
    super(target.substring(target.indexOf('.') + 1) + " " + describe(outcome, wasInDoubt));
    this.target = target;
    this.outcome = outcome;
    this.wasInDoubt = wasInDoubt;
  }

  /** Whether any of its attempts may have. */
  public boolean mayHaveTakenEffect() {
    return wasInDoubt || outcome.mayHaveTakenEffect();
  }

  public boolean isAdminCall() {
    return target.startsWith(Actions.admin(""));
  }

  /** That of the last attempt. */
  public Outcome outcome() {
    return outcome;
  }

  /** The server's error code, or an empty string if it gave none. */
  public String errorCode() {
    return outcome instanceof Outcome.Answered answer ? answer.errorCode() : "";
  }

  private static String describe(Outcome outcome, boolean wasInDoubt) {
    return switch (outcome) {
      case Outcome.Answered answer -> "failed with " + answer;
      case Outcome.NeverSent(String reason) when wasInDoubt ->
          "may have taken effect: it was sent, and then no node could be asked (" + reason + ")";
      case Outcome.NeverSent(String reason) ->
          "reached no node (" + reason + "). Is the cluster running?";
      case Outcome.Unknown(String reason) ->
          "got no answer (" + reason + ") and may have taken effect";
    };
  }
}

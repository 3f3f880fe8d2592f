package com.tidewell.tideq.harness.history;

/**
 * Where and when a call was made, and how it ended. The entries of a batch each have their own.
 *
 * <p>A receive or purge that is retried under one invocation ID is one call, from the start of its
 * first attempt to the end of its last. Each attempt at a send, delete or change is its own call.
 */
public record Call(int queue, int node, long startNanos, long endNanos, Outcome outcome) {
  /** A time later than every other. */
  public static final long NEVER = Long.MAX_VALUE;

  public boolean ok() {
    return outcome == Outcome.OK;
  }

  /** The latest moment at which the call can take effect. */
  public long settledNanos() {
    return switch (outcome) {
      case UNKNOWN, ABSENT_IN_DOUBT, OVERTAKEN_IN_DOUBT -> NEVER;
      case OK, REFUSED, ABSENT, REFUSED_IN_DOUBT -> endNanos;
    };
  }

  /** This call and the earlier attempts since the one given, as one. */
  public Call since(Call first) {
    return new Call(queue, node, first.startNanos, endNanos, outcome);
  }

  public Call with(Outcome other) {
    return new Call(queue, node, startNanos, endNanos, other);
  }

  @Override
  public String toString() {
    return "[%.4f-%.4f s, node %d, %s]".formatted(startNanos / 1e9, endNanos / 1e9, node, outcome);
  }
}

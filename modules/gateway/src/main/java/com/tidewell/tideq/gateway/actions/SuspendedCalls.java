package com.tidewell.tideq.gateway.actions;

import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.Tenants;
import com.tidewell.tideq.api.retry.CallStamp;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;

/**
 * Chooses between 403 and 503 for a call with an ID whose tenant was suspended lately. A proxy may
 * be repeating one that took effect before, and a 403 would deny that.
 *
 * <p>Such a call has no effect. A send or receive gets no route, a change of the catalog ends as it
 * makes its stamp, and no other action begins.
 */
final class SuspendedCalls {
  private SuspendedCalls() {}

  static SqsException refusal() {
    return SqsError.ACCESS_DENIED.because("The tenant is suspended.");
  }

  /** Throws for a suspended caller, unless its action can look for a trace of the call. */
  static void checkMayBegin(Exchange exchange) {
    if (exchange.caller().isActive() || looksForTrace(exchange)) return;
    throw mayHaveWritten(exchange) ? refusal().afterUnansweredAttempt() : refusal();
  }

  /** Ends a suspended caller's change of the catalog. */
  static RefusedException refuseChange(Exchange exchange, CallStamp stamp) {
    if (tenants(exchange).mayHaveSucceeded(stamp)) exchange.attempts().markInDoubt();
    return new RefusedException(Refusal.TENANT_SUSPENDED);
  }

  /** For a call that is refused under that tenant's grant. A send goes on to look for its trace. */
  static void noteLapsedGrant(Exchange exchange, long owner) {
    if (exchange.kind() != Kind.SEND
        && mayHaveWritten(exchange)
        && tenants(exchange).wasSuspendedLately(owner)) exchange.attempts().markInDoubt();
  }

  /** A call that a suspension has stopped before it looked for a trace is in doubt. */
  static void noteFailure(Exchange exchange, Throwable failure) {
    boolean isDenied = Refusals.isError(failure, SqsError.ACCESS_DENIED);
    boolean wasStopped =
        exchange.caller().isActive()
            ? Refusals.is(failure, Refusal.TENANT_SUSPENDED)
                || (isDenied && tenants(exchange).wasSuspendedLately(exchange.account()))
            : isDenied && exchange.operation().memory() == Operation.Memory.NOTE;
    // A receive looks for its trace only after this node's own refusal.
    boolean mayHaveClaimed =
        exchange.kind() == Kind.RECEIVE && !isDenied && exchange.invocation().unique();
    if (wasStopped && (mayHaveClaimed || mayHaveWritten(exchange)))
      exchange.attempts().markInDoubt();
  }

  private static boolean looksForTrace(Exchange exchange) {
    return switch (exchange.operation().memory()) {
      case DEDUP_KEY, CLAIM -> true;
      case NOTE -> exchange.invocation().hasId();
      case NONE, STATE, RECORD, MARK, TASK, NOTES -> false;
    };
  }

  /** A worker must learn that it is shut out, so only its trace puts a receive in doubt. */
  private static boolean mayHaveWritten(Exchange exchange) {
    return exchange.kind() != Kind.RECEIVE && !exchange.onlyLooks() && exchange.mayHaveId();
  }

  private static Tenants tenants(Exchange exchange) {
    return exchange.context().backend().tenants();
  }
}

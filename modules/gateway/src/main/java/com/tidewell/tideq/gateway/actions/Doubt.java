package com.tidewell.tideq.gateway.actions;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.Tenants;
import com.tidewell.tideq.api.retry.Trace;
import com.tidewell.tideq.gateway.actions.Operation.Memory;
import com.tidewell.tideq.gateway.auth.Credentials;
import com.tidewell.tideq.gateway.auth.Service;
import com.tidewell.tideq.gateway.auth.Session;
import com.tidewell.tideq.gateway.auth.Signature;
import com.tidewell.tideq.gateway.http.HttpCall;
import com.tidewell.tideq.gateway.http.RequestHead;
import com.tidewell.tideq.gateway.retry.Invocation;
import com.tidewell.tideq.gateway.retry.RequestIds;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;
import org.jspecify.annotations.Nullable;

/**
 * The one place that decides whether a refusal may be told as it is. A 4xx says that a call has
 * done nothing, so it is withheld if another attempt at the call has taken effect, or may have.
 *
 * <p>Each {@linkplain Operation.Memory memory} answers with a {@link Trace}, and so do the methods
 * here for a call that was stopped before it could ask one. {@link #reply} makes the answer.
 */
public final class Doubt {
  private Doubt() {}

  /** What the client is told, given what is known of the other attempts at its call. */
  public static SqsException reply(Trace others, SqsException refusal) {
    if (others == Trace.ABSENT || deniesNothing(refusal)) return refusal;
    var error = refusal.error();
    // SDKs slow down by the code.
    var told = error == SqsError.THROTTLED ? SqsError.THROTTLED_RETRY : SqsError.UNAVAILABLE;
    return told.because(
        "An earlier attempt may have taken effect. The last was refused with %s: %s"
            .formatted(error.code(), refusal.getMessage()));
  }

  /** The two errors say themselves that such a call has had its effect. */
  private static boolean deniesNothing(SqsException refusal) {
    return refusal.isConclusive()
        || !refusal.error().isSendersFault()
        || refusal.error() == SqsError.PURGE_IN_PROGRESS
        || refusal.error() == SqsError.QUEUE_DELETED_RECENTLY;
  }

  /** By its head alone. What is wrong with a request itself was wrong with its earlier attempts. */
  public static Trace ofTurnedAway(RequestHead head, Throwable failure) {
    return switch (Refusals.errorOf(failure)) {
      case THROTTLED -> unknownIf(Invocation.hasId(head) && !Service.STS.isNamedIn(head));
      case UNKNOWN_KEY, EXPIRED_TOKEN, ACCESS_DENIED, REQUEST_TIMEOUT ->
          unknownIf(Invocation.isRetry(head));
      default -> Trace.ABSENT;
    };
  }

  /**
   * A request that is throttled, or is from a time when its key still worked, may repeat one that
   * took effect.
   */
  public static Trace ofUnadmitted(
      HttpCall call, Signature signature, Tenants tenants, Throwable failure) {
    boolean mayHaveWorked =
        Refusals.isError(failure, SqsError.THROTTLED)
            ? !Service.STS.isNamedIn(call.headers())
            : Refusals.isUnknownKey(failure)
                && !Credentials.namesAdmin(signature.keyId())
                && mayPrecedeKeysEnd(signature, tenants, failure)
                && !Actions.onlyReads(RequestParts.guessTarget(call, signature.service()));
    return unknownIf(mayHaveWorked && RequestIds.mayHaveOne(call))
        .or(ofTurnedAway(call.headers(), failure));
  }

  /** Celery's worker ends at a 403, so a receive with no ID is told what one with an ID is. */
  public static Trace ofThrottledPoll(Exchange unstarted, Throwable failure) {
    return unknownIf(
        Refusals.isError(failure, SqsError.THROTTLED) && unstarted.foreseeKind() == Kind.RECEIVE);
  }

  /** The call has {@code begun} if the failure came from what its action found in the cluster. */
  public static Trace ofAdmitted(Exchange exchange, Throwable failure, boolean begun) {
    var ofKey =
        unknownIf(
            Refusals.isUnknownKey(failure) && !exchange.caller().isAdmin() && exchange.mayHaveId());
    if (!begun)
      return ofKey.or(exchange.attempts().trace()).or(ofTurnedAway(exchange.headers(), failure));
    var ofQuota =
        unknownIf(Refusals.isError(failure, SqsError.THROTTLED) && mayHaveWritten(exchange));
    return ofKey
        .or(ofQuota)
        .or(ofAttempts(exchange))
        .or(ofNote(exchange))
        .or(ofSuspension(exchange, failure))
        .or(ofDenial(exchange, failure));
  }

  /** Of this node's own attempts, what its memory has answered, and what the client says. */
  public static Trace ofAttempts(Exchange exchange) {
    return exchange.onlyLooks()
        ? Trace.ABSENT
        : exchange.attempts().trace().or(unknownIf(exchange.invocation().isRetry()));
  }

  /** For a call whose tenant was suspended lately, and which cannot ask its memory. */
  static Trace ofShutOut(Exchange exchange) {
    return unknownIf(mayHaveWritten(exchange));
  }

  /** For a call that is refused under that tenant's grant. A send goes on to ask its memory. */
  static Trace ofLapsedGrant(Exchange exchange, long owner) {
    return unknownIf(
        exchange.operation().memory() != Memory.DEDUP_KEY
            && mayHaveWritten(exchange)
            && exchange.backend().tenants().wasSuspendedLately(owner));
  }

  /** The queue that has refused a call with an ID, if it may have taken another copy of it. */
  public static @Nullable Queue changedUnder(Exchange exchange) {
    var queue = exchange.attempts().refusedOn();
    return queue != null
            && exchange.invocation().hasId()
            && queue.hasChangedLately(exchange.wallMillis())
        ? queue
        : null;
  }

  /** These memories cannot be asked without using them. */
  private static Trace ofDenial(Exchange exchange, Throwable failure) {
    return switch (exchange.operation().memory()) {
      case TASK, STATE ->
          unknownIf(
              Refusals.isError(failure, SqsError.ACCESS_DENIED) && changedUnder(exchange) != null);
      case NONE, DEDUP_KEY, CLAIM, RECORD, MARK, NOTE, NOTES -> Trace.ABSENT;
    };
  }

  /** For a change that was refused before the catalog could look for its note. */
  private static Trace ofNote(Exchange exchange) {
    var stamp = exchange.expectedChange();
    return stamp == null ? Trace.ABSENT : exchange.backend().tenants().traceOf(stamp);
  }

  /** For a call that a suspension has stopped before it asked its memory. */
  private static Trace ofSuspension(Exchange exchange, Throwable failure) {
    var memory = exchange.operation().memory();
    boolean isDenied = Refusals.isError(failure, SqsError.ACCESS_DENIED);
    boolean wasStopped =
        exchange.caller().isActive()
            ? Refusals.is(failure, Refusal.TENANT_SUSPENDED)
                || (isDenied && exchange.backend().tenants().wasSuspendedLately(exchange.account()))
            : isDenied && memory == Memory.NOTE;
    // A receive asks its memory only after this node's own refusal.
    boolean mayHaveClaimed = memory == Memory.CLAIM && !isDenied && exchange.invocation().unique();
    return unknownIf(wasStopped && (mayHaveClaimed || mayHaveWritten(exchange)));
  }

  /** A worker must learn that it is shut out, so only its trace puts a receive in doubt. */
  private static boolean mayHaveWritten(Exchange exchange) {
    return exchange.operation().memory() != Memory.CLAIM
        && !exchange.onlyLooks()
        && exchange.mayHaveId();
  }

  /** A key whose end this node has not seen is most likely mistyped, so its clock is believed. */
  private static boolean mayPrecedeKeysEnd(
      Signature signature, Tenants tenants, Throwable failure) {
    var session = Session.named(signature.keyId());
    if (session != null && signature.signedSeconds() >= session.endSeconds()) return false;
    if (Refusals.isError(failure, SqsError.EXPIRED_TOKEN)) return true;
    String keyId = Session.storedKeyOf(signature.keyId());
    var access = tenants.known(keyId);
    if (access != null)
      return access.key().endSeconds() != TenantKey.NEVER
          && signature.earliestSeconds() <= access.key().endSeconds();
    return signature.earliestSeconds() <= tenants.revokedSeconds(keyId)
        || signature.signedSeconds() <= tenants.unseenRevocationSeconds();
  }

  private static Trace unknownIf(boolean mayHaveActed) {
    return mayHaveActed ? Trace.UNKNOWN : Trace.ABSENT;
  }
}

package com.tidewell.tideq.gateway.tenancy;

import com.tidewell.tideq.api.Calls;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;
import org.jspecify.annotations.Nullable;

/**
 * Holds one loop's calls to their tenants' quotas. Their turns at a saturated shard are the
 * router's business, but floods of {@link UnroutedCalls} are slowed here.
 *
 * <p>No refusal for asking too much is sent at once. A connection carries one call at a time, so
 * holding the answer is what keeps a client that retries without a pause from filling the loop with
 * refusals.
 */
public final class QuotaGate {
  private static final long LEAST_HOLD_MILLIS = 200;
  private static final long MAX_HOLD_MILLIS = 2_000;

  /** It has waited a second already, and a client that gave up would come back with a handshake. */
  private static final long MAX_OVERLOAD_HOLD_MILLIS = 500;

  /** A second's receives can bring ten times as many messages, each with a delete of its own. */
  private static final long RECEIPTS_CREDIT_MILLIS = 10_000;

  private final SqsException overRate =
      SqsError.THROTTLED.because("The tenant is over its quota of requests a second.");
  private final SqsException overBytes =
      SqsError.THROTTLED.because("The tenant is over its quota of bytes a second.");
  private final SqsException overConnections =
      SqsError.THROTTLED.because(
          "The tenant is over its quota of connections with a call under way.");
  private final SqsException overAudit =
      SqsError.THROTTLED.because("The tenant is over its budget of bytes in the audit log.");

  final LongPolls longPolls;
  final Loop loop;

  private final Callers callers;
  private final Calls calls;
  private final UnroutedCalls strangers = new UnroutedCalls();

  public QuotaGate(Loop loop, Callers callers, Calls calls) {
    this.loop = loop;
    this.callers = callers;
    this.calls = calls;
    longPolls = new LongPolls(loop, callers);
  }

  /** Takes a call whose signature is good, and whose key works. */
  public void arrive(Caller caller, Permit permit) {
    var applicant = permit.applicant;
    permit.reset(caller);
    if (caller.isAdmin()) {
      applicant.admit(permit);
      return;
    }
    var meter = caller.meter;
    applicant.countConnection(
        meter,
        meter.connections() < caller.fewConnections
            ? caller.maxConnections
            : meter.connectionsLevel.limit(caller.maxConnections));
    long excessCalls = permit.countCall();
    var excess = excessCalls > 0 ? overConnections : excessOfRate(caller);
    if (excess != null && !mayFinishJobs(permit, excessCalls)) {
      throttle(permit, excess);
      return;
    }
    caller.usage.spend(1, caller.requestsPerSecond, loop);
    permit.spendBytes(permit.bodyBytes);
    applicant.admit(permit);
  }

  private @Nullable SqsException excessOfRate(Caller caller) {
    if (!caller.usage.admits(caller.requestsPerSecond, loop)) return overRate;
    return caller.bytesPerSecond == 0 || caller.usage.bytes.admits(caller.bytesPerSecond, loop)
        ? null
        : overBytes;
  }

  /**
   * A worker that cannot renew or delete has its job run twice. So those calls go before all
   * others, on credit that the others then wait to repay. They have as many connections again as
   * polls can take. A debt of bytes does not stop them, since receives can run up any.
   */
  private boolean mayFinishJobs(Permit permit, long excessCalls) {
    return excessCalls <= permit.mostCalls()
        && permit.caller.usage.owesLessThan(RECEIPTS_CREDIT_MILLIS, loop)
        && permit.applicant.usesReceipts();
  }

  /**
   * Runs the refusal of a call that is nobody's. It takes no tenant's turn, whatever key it names.
   */
  public void turnAway(Runnable refusal) {
    if (isOneTooMany(strangers) || calls.isSaturated()) loop.schedule(MAX_HOLD_MILLIS, refusal);
    else refusal.run();
  }

  /** Throws if the key has stopped working. */
  public void checkStanding(Caller caller) {
    var objection = objection(caller, caller.account());
    if (objection != null) throw objection;
  }

  void chargeAudit(Caller caller, long bytes) {
    if (caller.isAdmin()) return;
    boolean manages = caller.scope().rights().contains(Scope.Right.MANAGE);
    var budget = manages ? caller.meter.managersAudit : caller.meter.othersAudit;
    if (!budget.trySpend(bytes, loop.nowMillis())) throw overAudit;
  }

  @Nullable SqsException objection(Caller caller, long owner) {
    return callers.objection(caller, owner, loop.wallMillis());
  }

  boolean isFull(Caller caller, long account) {
    return callers.isFull(caller, account);
  }

  boolean isOneTooMany(UnroutedCalls sender) {
    return sender.isOneTooMany(loop.isFull() || calls.isSaturated(), loop.nowMillis());
  }

  void holdAnswer(TenantUsage usage, Runnable answer) {
    hold(usage, MAX_HOLD_MILLIS, answer);
  }

  void holdOverloaded(TenantUsage usage, Runnable answer) {
    hold(usage, MAX_OVERLOAD_HOLD_MILLIS, answer);
  }

  /** Each answer that is held makes the next wait a millisecond more, which bounds their rate. */
  private void hold(TenantUsage usage, long mostMillis, Runnable answer) {
    loop.schedule(
        Math.min(LEAST_HOLD_MILLIS + usage.heldAnswers++, mostMillis),
        () -> {
          usage.heldAnswers--;
          answer.run();
        });
  }

  private void throttle(Permit permit, SqsException reason) {
    permit.end();
    permit.answerLater(permit.applicant.prepareRefusal(reason));
  }
}

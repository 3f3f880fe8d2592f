package com.tidewell.tideq.gateway.tenancy;

import com.tidewell.tideq.base.Invariant;
import org.jspecify.annotations.Nullable;

/** One call's way through the {@link QuotaGate}. It is reused with its applicant. */
public final class Permit {
  final Applicant applicant;

  @SuppressWarnings("NullAway.Init") // Set as each call arrives.
  Caller caller;

  /** What ends its wait, while it is among the {@link LongPolls}; and its place there. */
  @Nullable Runnable endWait;

  int pollIndex;

  /** Its call drops the body long before its end. */
  int bodyBytes;

  /** Whose queue it uses, once that is known to be another tenant. */
  private long owner;

  private final QuotaGate gate;
  private boolean isCounted;

  /** Whether it counts on the node, and not only on its loop. */
  private boolean isMetered;

  public Permit(QuotaGate gate, Applicant applicant) {
    this.gate = gate;
    this.applicant = applicant;
  }

  void reset(Caller arriving) {
    Invariant.check(!isCounted && endWait == null, "a permit was reused before its end");
    caller = arriving;
    owner = arriving.account();
    arriving.usage.calls++;
    bodyBytes = applicant.bodyBytes();
    arriving.usage.requestBytes += bodyBytes;
  }

  public Caller caller() {
    return caller;
  }

  /** Counts the call as the tenant's until it ends. Returns by how many that passes its quota. */
  long countCall() {
    isCounted = true;
    isMetered = ++caller.usage.openCalls > caller.fewConnections;
    return isMetered ? caller.meter.beginCall() - mostCalls() : 0;
  }

  long mostCalls() {
    return caller.meter.callsLevel.limit(caller.maxConnections);
  }

  /** Counts the body of its request or answer in the tenant's bytes a second. */
  public void spendBytes(int bytes) {
    if (caller.bytesPerSecond != 0)
      caller.usage.bytes.spend(bytes, caller.bytesPerSecond, gate.loop);
  }

  /** Answers a call that has ended after a while: see {@link QuotaGate}. */
  public void answerLater(Runnable answer) {
    gate.holdAnswer(caller.usage, answer);
  }

  /** The same for a call that the cluster had no capacity for. */
  public void answerOverloaded(Runnable answer) {
    gate.holdOverloaded(caller.usage, answer);
  }

  /** Counts a call that has reached no shard, and returns whether it is part of a flood. */
  public boolean isOneTooManyUnrouted() {
    return !caller.isAdmin() && gate.isOneTooMany(caller.usage.unrouted);
  }

  public CostlyWork costlyWork() {
    return caller.usage.costlyWork(gate.loop);
  }

  /** Throws if the tenant may add nothing to the audit log just now. */
  public void chargeAudit(long bytes) {
    gate.chargeAudit(caller, bytes);
  }

  /** Throws unless the tenant that has granted the call is active. */
  public void useGrantOf(long account) {
    owner = account;
    checkStanding();
  }

  /** Throws if the key or the grant has stopped working, as it may have during a long poll. */
  public void checkStanding() {
    var objection = gate.objection(caller, owner);
    if (objection != null) throw objection;
  }

  public boolean isInGoodStanding() {
    return gate.objection(caller, owner) == null;
  }

  /** Sets what ends a long poll's wait, should its key stop working before the call ends. */
  public void onLosingStanding(Runnable task) {
    gate.longPolls.add(this, task);
  }

  /** Whether the account has reached its quota of stored bytes. */
  public boolean isFull(long account) {
    return gate.isFull(caller, account);
  }

  /** Safe to repeat. */
  public void end() {
    if (isCounted) caller.usage.openCalls--;
    if (isMetered) caller.meter.endCall();
    isCounted = false;
    isMetered = false;
    if (endWait != null) gate.longPolls.remove(this);
  }
}

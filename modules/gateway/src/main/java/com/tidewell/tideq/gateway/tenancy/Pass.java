package com.tidewell.tideq.gateway.tenancy;

import com.tidewell.tideq.base.Invariant;
import org.jspecify.annotations.Nullable;

/** One call's way through the {@link Gate}. It is reused with its applicant. */
public final class Pass {
  final Applicant applicant;

  @SuppressWarnings("NullAway.Init") // Set as each call arrives.
  Caller caller;

  /** What ends its wait, while it is among the {@link LongPolls}; and its place there. */
  @Nullable Runnable endWait;

  int pollIndex;

  private final Gate gate;
  private boolean isCounted;

  /** Whether it counts on the node, and not only on its loop. */
  private boolean isMetered;

  public Pass(Gate gate, Applicant applicant) {
    this.gate = gate;
    this.applicant = applicant;
  }

  void reset(Caller arriving) {
    Invariant.check(!isCounted && endWait == null, "a pass was reused before its end");
    caller = arriving;
    arriving.share.calls++;
    arriving.share.requestBytes += applicant.bodyBytes();
  }

  public Caller caller() {
    return caller;
  }

  /** Counts the call as the tenant's until it ends. Returns whether that is within its quota. */
  boolean countCall() {
    isCounted = true;
    isMetered = ++caller.share.openCalls > Share.slackOf(caller.maxConnections);
    return !isMetered || caller.meter.beginCall() <= caller.maxConnections;
  }

  /** Ends the call, and runs its refusal after a while: see {@link Gate}. */
  public void refuseLater(Runnable refusal) {
    end();
    applicant.discardBody();
    gate.holdRefusal(caller.share, refusal);
  }

  /** Throws if the key has stopped working, as it may have during a long poll. */
  public void checkStanding() {
    gate.checkStanding(caller);
  }

  public boolean isInGoodStanding() {
    return gate.isInGoodStanding(caller);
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
    if (isCounted) caller.share.openCalls--;
    if (isMetered) caller.meter.endCall();
    isCounted = false;
    isMetered = false;
    if (endWait != null) gate.longPolls.remove(this);
  }
}

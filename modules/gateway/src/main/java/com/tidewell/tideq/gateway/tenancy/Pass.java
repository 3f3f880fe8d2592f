package com.tidewell.tideq.gateway.tenancy;

import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.gateway.wire.SqsException;
import org.jspecify.annotations.Nullable;

/** One call's way through the {@link Gate}. It is reused with its applicant. */
public final class Pass {
  /** A body of this size costs about as much again as a call without one. */
  private static final int BYTES_PER_WEIGHT = 16 << 10;

  private static final int OVERHEAD_BYTES = 1 << 10;

  final Applicant applicant;

  @SuppressWarnings("NullAway.Init") // Set as each call arrives.
  Caller caller;

  int weight;

  /** The memory that it takes while it waits. */
  int waitingBytes;

  /** When it arrived, then when it passed the shield, and then when it began. */
  long sinceMillis;

  boolean isSend;

  /** The limiter's generation in which it began. */
  long generation;

  /** What ends its wait, while it is among the {@link LongPolls}; and its place there. */
  @Nullable Runnable endWait;

  int pollIndex;

  /** Tells the calls that have used this pass apart. */
  private int serial;

  private final Gate gate;
  private boolean metered;
  private boolean parked;
  private boolean busy;
  private boolean timed;

  public Pass(Gate gate, Applicant applicant) {
    this.gate = gate;
    this.applicant = applicant;
  }

  void reset(Caller arriving, long nowMillis) {
    Invariant.check(!busy && !metered && endWait == null, "a pass was reused before its end");
    caller = arriving;
    arriving.share.calls++;
    arriving.share.requestBytes += applicant.bodyBytes();
    serial++;
    parked = false;
    timed = false;
    weight = 1 + applicant.bodyBytes() / BYTES_PER_WEIGHT;
    waitingBytes = OVERHEAD_BYTES + applicant.bodyBytes();
    sinceMillis = nowMillis;
  }

  public Caller caller() {
    return caller;
  }

  /** Counts the call as the tenant's until it ends, and says how many that makes on this node. */
  int countCall() {
    metered = true;
    return caller.meter.beginCall();
  }

  void refuse(SqsException reason) {
    end(false);
    applicant.refuse(reason);
  }

  /** Charges the tenant. */
  void begin(long nowMillis) {
    sinceMillis = nowMillis;
    busy = true;
    gate.began(this);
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

  /** The call is going to a shard, so the time that it takes says how loaded the cluster is. */
  public void reachesShard() {
    timed = true;
  }

  /** The call may wait for a message. That is no load, and the time that it takes says nothing. */
  public void parks() {
    if (parked) return;
    parked = true;
    if (!gate.releasesLater(this)) release(false);
  }

  /** Safe to repeat. */
  public void end(boolean succeeded) {
    release(timed && succeeded && !parked);
    if (metered) caller.meter.endCall();
    metered = false;
    if (endWait != null) gate.longPolls.remove(this);
  }

  /** A task that releases this call, and not one that has the pass by then. */
  Runnable releaser() {
    int current = serial;
    return () -> {
      if (serial == current) release(false);
    };
  }

  private void release(boolean sample) {
    if (!busy) return;
    busy = false;
    gate.released(this, sample);
  }
}

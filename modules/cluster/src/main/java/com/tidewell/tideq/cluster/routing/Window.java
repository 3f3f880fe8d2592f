package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.base.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * One route's use of its {@link Credit}, for sends or for all other calls, and the calls that wait
 * for more. An attempt uses credit until it is answered or taken for lost. A long poll uses none.
 */
final class Window {
  private final boolean isForSends;
  private final Credit credit;
  private final FlowControl flow;
  final RetransmitPolicy losses = new RetransmitPolicy();
  private final FairQueue<PendingCall> waiting = new FairQueue<>();
  private long usedBytes;

  /** The length of that queue, so that a call which need not wait does not touch it. */
  private int waitingCalls;

  Window(boolean isForSends, Credit credit, FlowControl flow) {
    this.isForSends = isForSends;
    this.credit = credit;
    this.flow = flow;
  }

  /** One call may always be under way. Its answer brings new credit, so a window never sticks. */
  boolean hasRoomFor(PendingCall call) {
    return usedBytes == 0 || usedBytes + call.creditBytes <= credit.limit(isForSends);
  }

  /** See {@link Credit#isCounted}. */
  boolean isBusy() {
    return waitingCalls > 0 || credit.isBusyAt(isForSends, usedBytes);
  }

  void use(PendingCall call) {
    usedBytes += call.creditBytes;
  }

  void giveBack(PendingCall call) {
    usedBytes -= call.creditBytes;
    Invariant.check(usedBytes >= 0, "call %d gave back credit that it did not have", call.id);
  }

  /** Takes what the route's calls themselves say. */
  void audit(long bytesUnderWay, int callsInLine) {
    Invariant.check(
        usedBytes == bytesUnderWay,
        "%d bytes of credit are used, by calls of %d",
        usedBytes,
        bytesUnderWay);
    Invariant.check(
        waitingCalls == callsInLine && waiting.size() == callsInLine,
        "%d calls wait for credit, in lines of %d",
        callsInLine,
        waitingCalls);
  }

  int waitingCalls() {
    return waitingCalls;
  }

  boolean holds(PendingCall call) {
    return waiting.holds(call.place);
  }

  void join(PendingCall call) {
    waiting.add(call.place, call.account, call.weight(), call.hasPayload(), call.parks());
    count(1);
  }

  @Nullable PendingCall next() {
    return waitingCalls == 0 ? null : waiting.peek().call;
  }

  /** For the call that {@link #next} has given. */
  void takeTurn() {
    waiting.take();
    count(-1);
  }

  void leave(PendingCall call) {
    waiting.remove(call.place);
    count(-1);
  }

  private void count(int change) {
    waitingCalls += change;
    flow.waitingForCredit.addAndGet(change);
  }
}

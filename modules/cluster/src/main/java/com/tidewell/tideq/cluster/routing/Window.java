package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.base.Invariant;

/**
 * One route's use of its {@link Credit}, for sends or for all other calls, and the calls that wait
 * for more. An attempt uses credit until it is answered or taken for lost. A long poll uses none.
 */
final class Window {
  private static final int RESERVED_DIVISOR = 4;
  private static final long FRESH_MILLIS = 50;

  private final boolean isForSends;
  private final Credit credit;
  final RetransmitPolicy losses = new RetransmitPolicy();
  final Line<PendingCall> line;
  private long usedBytes;

  Window(boolean isForSends, Credit credit, FlowControl flow) {
    this.isForSends = isForSends;
    this.credit = credit;
    line = flow.newLine(LineName.CREDIT);
  }

  /**
   * One call may always be under way. Its answer brings new credit, so a window never sticks. Calls
   * that have had to wait leave a part to those that have just come.
   */
  boolean hasRoomFor(PendingCall call, long now) {
    int limit = credit.limit(isForSends);
    if (line.holds(call.place) || now - call.startMillis > FRESH_MILLIS)
      limit -= limit / RESERVED_DIVISOR;
    return usedBytes == 0 || usedBytes + call.creditBytes <= limit;
  }

  /** See {@link Credit#isCounted}. */
  boolean isBusy() {
    return !line.isEmpty() || credit.isBusyAt(isForSends, usedBytes);
  }

  void use(PendingCall call) {
    usedBytes += call.creditBytes;
  }

  void giveBack(PendingCall call) {
    usedBytes -= call.creditBytes;
    Invariant.check(usedBytes >= 0, "call %d gave back credit that it did not have", call.id);
  }

  /** Takes what the route's calls themselves say. */
  void audit(long bytesUnderWay) {
    Invariant.check(
        usedBytes == bytesUnderWay,
        "%d bytes of credit are used, by calls of %d",
        usedBytes,
        bytesUnderWay);
  }
}

package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The calls that came with credit, but for which their shard has no room just now. They wait here,
 * so that nothing is sent twice because its receiver was busy. It belongs to the shard's loop.
 */
final class CallBacklog {
  /** Then a call is started all the same, and the engine may refuse it. */
  static final long MAX_WAIT_MILLIS = 2_000;

  /** Room also comes back without a call's end, as when the disk catches up. */
  private static final long POLL_MILLIS = 2;

  /** For a call that the engine has turned down although it seemed to have room. */
  private static final long SET_ASIDE_MILLIS = 10;

  private record SetAside(OpenCall call, long untilMillis) {}

  private final Loop loop;
  private final FlowControl flow;
  private final ArrayDeque<OpenCall> sends = new ArrayDeque<>(0);
  private final ArrayDeque<OpenCall> others = new ArrayDeque<>(0);
  private final ArrayDeque<SetAside> setAside = new ArrayDeque<>(0);
  private final Runnable afterRoomCameBack = this::afterRoomCameBack;
  private final Runnable poll = this::poll;
  private long sendBytes;
  private long otherBytes;
  private boolean isAdvanceDue;
  private boolean isPolling;

  CallBacklog(Loop loop, FlowControl flow) {
    this.loop = loop;
    this.flow = flow;
  }

  long sendBytes() {
    return sendBytes;
  }

  long otherBytes() {
    return otherBytes;
  }

  /** Returns false if the node's memory for backlogs is spent. */
  boolean add(OpenCall call, boolean wasTurnedDown) {
    if (!flow.hasRoomForBacklog()) return false;
    charge(call, 1);
    // These wait for something of their own, and must not hold up the calls behind them.
    if (wasTurnedDown || call.expectsLargeReply)
      setAside.add(new SetAside(call, loop.nowMillis() + SET_ASIDE_MILLIS));
    else (call.hasPayload ? sends : others).add(call);
    pollSoon();
    return true;
  }

  void remove(OpenCall call) {
    boolean found =
        others.remove(call)
            || setAside.removeIf(each -> each.call.equals(call))
            || sends.remove(call);
    Invariant.check(found, "a call has left a backlog that it was not in");
    charge(call, -1);
  }

  List<OpenCall> removeAll() {
    var all = new ArrayList<>(sends);
    all.addAll(others);
    setAside.forEach(each -> all.add(each.call));
    sends.clear();
    others.clear();
    setAside.clear();
    all.forEach(call -> charge(call, -1));
    return all;
  }

  /** A call has ended. The next is started once the engine has returned. */
  void roomCameBack() {
    if (sendBytes + otherBytes == 0 || isAdvanceDue) return;
    isAdvanceDue = true;
    loop.atEndOfTurn(afterRoomCameBack);
  }

  private void afterRoomCameBack() {
    isAdvanceDue = false;
    advance(loop.nowMillis());
  }

  private void advance(long now) {
    while (!others.isEmpty() && mayResume(others.peek(), now)) resume(others.remove(), now);
    while (!sends.isEmpty() && mayResume(sends.peek(), now)) resume(sends.remove(), now);
  }

  private void pollSoon() {
    if (isPolling) return;
    isPolling = true;
    loop.schedule(POLL_MILLIS, poll);
  }

  private void poll() {
    long now = loop.nowMillis();
    isPolling = false;
    while (!setAside.isEmpty() && setAside.peek().untilMillis <= now) {
      var call = setAside.remove().call;
      if (mayResume(call, now)) resume(call, now);
      else setAside.add(new SetAside(call, now + SET_ASIDE_MILLIS));
    }
    advance(now);
    boolean isEmpty = sends.isEmpty() && others.isEmpty() && setAside.isEmpty();
    Invariant.check(isEmpty == (sendBytes + otherBytes == 0), "a backlog's bytes do not add up");
    if (!isEmpty) pollSoon();
  }

  private static boolean mayResume(OpenCall call, long now) {
    return call.hasRoom() || isLate(call, now);
  }

  private static boolean isLate(OpenCall call, long now) {
    return now - call.sinceMillis >= MAX_WAIT_MILLIS;
  }

  private void resume(OpenCall call, long now) {
    charge(call, -1);
    call.resume(isLate(call, now));
  }

  private void charge(OpenCall call, int sign) {
    long bytes = (long) sign * call.backlogBytes();
    if (call.hasPayload) sendBytes += bytes;
    else otherBytes += bytes;
    flow.backlogBytes.addAndGet(bytes);
  }
}

package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Loop;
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

  private final Loop loop;
  private final FlowControl flow;
  private final Line<OpenCall> sends;
  private final Line<OpenCall> others;

  /** These wait for something of their own, and must not hold up the calls behind them. */
  private final Line<OpenCall> setAside;

  private final Runnable afterRoomCameBack = this::afterRoomCameBack;
  private final Runnable poll = this::poll;

  private long sendBytes;
  private long otherBytes;
  private boolean isAdvanceDue;
  private boolean isPolling;
  private long reviewedMillis = LeaderCache.NEVER;

  CallBacklog(Loop loop, FlowControl flow) {
    this.loop = loop;
    this.flow = flow;
    sends = flow.newLine(LineName.ROOM);
    others = flow.newLine(LineName.ROOM);
    setAside = flow.newLine(LineName.ROOM);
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
    var line =
        wasTurnedDown || call.expectsLargeReply ? setAside : call.hasPayload ? sends : others;
    line.add(
        call.place, call.account, call.weight, call.hasPayload, call.isPoll(), loop.nowMillis());
    pollSoon();
    return true;
  }

  void remove(OpenCall call) {
    Invariant.present(call.place.line(), "a call's backlog").remove(call.place, loop.nowMillis());
    charge(call, -1);
  }

  List<OpenCall> removeAll() {
    var all = lines().stream().flatMap(line -> line.oldest(_ -> true).stream()).toList();
    all.forEach(this::remove);
    return all;
  }

  /** A call has ended. The next is started once the engine has returned. */
  void roomCameBack() {
    if (sendBytes + otherBytes == 0 || isAdvanceDue) return;
    isAdvanceDue = true;
    loop.atEndOfTurn(afterRoomCameBack);
  }

  private List<Line<OpenCall>> lines() {
    return List.of(sends, others, setAside);
  }

  private void afterRoomCameBack() {
    isAdvanceDue = false;
    advance(others, loop.nowMillis());
    advance(sends, loop.nowMillis());
  }

  private void advance(Line<OpenCall> line, long now) {
    for (OpenCall call; (call = line.peek()) != null && call.hasRoom(); ) {
      line.take(now);
      charge(call, -1);
      call.resume(isLate(call, now));
    }
  }

  private void pollSoon() {
    if (isPolling) return;
    isPolling = true;
    loop.schedule(POLL_MILLIS, poll);
  }

  private void poll() {
    long now = loop.nowMillis();
    isPolling = false;
    if (now - reviewedMillis >= SET_ASIDE_MILLIS) review(now);
    advance(others, now);
    advance(sends, now);
    boolean isEmpty = sends.isEmpty() && others.isEmpty() && setAside.isEmpty();
    Invariant.check(isEmpty == (sendBytes + otherBytes == 0), "a backlog's bytes do not add up");
    if (!isEmpty) pollSoon();
  }

  /** Starts, out of turn, those that are late and those set aside that now have room. */
  private void review(long now) {
    reviewedMillis = now;
    for (var line : lines()) {
      boolean isAside = line.equals(setAside);
      for (var call : line.oldest(place -> isAside || isLate(place.call, now))) {
        boolean isLate = isLate(call, now);
        if (!line.holds(call.place) || !(isLate || call.hasRoom())) continue;
        if (isLate) line.countRefusal(now);
        remove(call);
        call.resume(isLate);
      }
    }
  }

  private static boolean isLate(OpenCall call, long now) {
    return now - call.sinceMillis >= MAX_WAIT_MILLIS;
  }

  private void charge(OpenCall call, int sign) {
    long bytes = (long) sign * call.backlogBytes();
    if (call.hasPayload) sendBytes += bytes;
    else otherBytes += bytes;
    flow.backlogBytes.addAndGet(bytes);
  }
}

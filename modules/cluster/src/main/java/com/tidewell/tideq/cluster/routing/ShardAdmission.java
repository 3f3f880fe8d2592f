package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.base.Loop;
import java.util.List;

/**
 * The {@link Admission} of all shards that one loop leads, which alone sees what all routers ask of
 * it. Its line stays short, since those shards' credit falls as it grows.
 */
final class ShardAdmission {
  private static final long REVIEW_MILLIS = 50;

  private final Loop loop;
  private final FlowControl flow;
  private final Admission<OpenCall> admission;
  private long sendBytes;
  private long otherBytes;
  private long reviewedMillis = LeaderCache.NEVER;

  ShardAdmission(Loop loop, FlowControl flow) {
    this.loop = loop;
    this.flow = flow;
    admission = new Admission<>(loop, loop::nowMillis, flow, this::begin);
  }

  long sendBytes() {
    return sendBytes;
  }

  long otherBytes() {
    return otherBytes;
  }

  boolean isEmpty() {
    return admission.line.isEmpty();
  }

  /** If not, it must be kept and {@linkplain #add added}. Without memory for that, it may. */
  boolean mayBegin(OpenCall call) {
    return admission.admits(call.account, call.weight) || !flow.hasRoomForBacklog();
  }

  void add(OpenCall call) {
    long now = loop.nowMillis();
    call.sinceMillis = now;
    charge(call, 1);
    admission.line.add(call.place, call.account, call.weight, call.hasPayload, call.isPoll(), now);
    if (now - reviewedMillis < REVIEW_MILLIS) return;
    reviewedMillis = now;
    loop.atEndOfTurn(this::beginLateCalls);
  }

  boolean holds(OpenCall call) {
    return admission.line.holds(call.place);
  }

  void remove(OpenCall call) {
    admission.line.remove(call.place, loop.nowMillis());
    charge(call, -1);
  }

  /** Those of one shard. */
  List<OpenCall> removeAll(OpenCalls owner) {
    var calls = admission.line.oldest(_ -> true).stream().filter(c -> c.isOf(owner)).toList();
    calls.forEach(this::remove);
    return calls;
  }

  void answered(OpenCall call) {
    boolean wasIdle = call.isPoll() && loop.nowMillis() >= call.waitUntilMillis;
    admission.answered(call.account, call.weight, wasIdle);
  }

  /** Or their routers would take them for lost. */
  private void beginLateCalls() {
    long oldestMillis = loop.nowMillis() - CallBacklog.MAX_WAIT_MILLIS;
    for (var call : admission.line.oldest(place -> place.sinceMillis <= oldestMillis)) {
      if (!holds(call)) continue;
      remove(call);
      call.hasItsTurn();
    }
  }

  private void begin(OpenCall call) {
    charge(call, -1);
    call.hasItsTurn();
  }

  /** A long poll takes no credit, and its bytes are kept whether it waits here or not. */
  private void charge(OpenCall call, int sign) {
    if (call.isPoll()) return;
    long bytes = (long) sign * call.backlogBytes();
    if (call.hasPayload) sendBytes += bytes;
    else otherBytes += bytes;
    flow.backlogBytes.addAndGet(bytes);
  }
}

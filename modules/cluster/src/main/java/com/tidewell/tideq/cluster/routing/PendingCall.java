package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.api.CallContext;
import com.tidewell.tideq.api.CallHead;
import com.tidewell.tideq.api.CallKind;
import com.tidewell.tideq.api.Calls;
import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.base.CallLimits;
import com.tidewell.tideq.base.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * A slot in which a router holds a call until it is answered, cancelled or out of time. Times are
 * by the cluster clock.
 */
final class PendingCall implements Calls.Ticket {
  /** For the slot, and what its caller keeps for it. */
  private static final int OVERHEAD_BYTES = 512;

  /** Enough for a receive or a delete, which then need nothing of the pool. */
  private static final int KEPT_BYTES = 256;

  final Route route;
  final int slot;

  /** The key's use, and then the call. */
  private final Encoder encoded;

  private int keyBytes;

  /** Null once it has been told the outcome, or has cancelled. */
  @Nullable CallContext context;

  /** Whether its route holds it. */
  boolean isHeld;

  long id;
  long subject;
  long version;
  CallKind kind = CallKind.CHECK;
  boolean mayWrite;

  /** Whether the directory must have a newer route before STALE_ROUTE is passed on. */
  boolean isRouted;

  long startMillis;

  /** It cannot have reached this node earlier. */
  long arrivedMillis;

  int bytes;

  /** What its caller holds meanwhile. */
  long pinnedBytes;

  private int fullWaitMillis;
  long giveUpMillis;
  int attempts;

  /** The node that has the latest attempt, or 0 if none is under way. */
  int sentTo;

  /** The route's {@code epoch} when the latest attempt was sent. */
  int epoch;

  /** When the latest attempt was sent. */
  long sentMillis;

  /** When to send it again. */
  long dueMillis;

  /** The peer for whose link it waits in {@link Lines}, or 0. */
  int inLineFor;

  PendingCall(Route route, int slot, ArrayPool arrays) {
    this.route = route;
    this.slot = slot;
    encoded = new Encoder(arrays);
  }

  void begin(CallContext caller, CallHead head, long nowMillis, long patienceMillis) {
    context = caller;
    kind = head.kind();
    mayWrite = head.mayWrite();
    fullWaitMillis = head.waitMillis();
    startMillis = nowMillis;
    arrivedMillis = caller.arrivedMillis();
    pinnedBytes = caller.pinnedBytes();
    giveUpMillis =
        Math.min(nowMillis + patienceMillis, arrivedMillis + CallLimits.LIFE_MILLIS)
            + fullWaitMillis;
    attempts = 0;
    sentTo = 0;
  }

  /** Says what {@link #keep} will take. */
  void expect(Encoder keyAndCall) {
    bytes = OVERHEAD_BYTES + (hasPayload() ? ArrayPool.capacityFor(keyAndCall.size()) : 0);
  }

  void keep(Encoder keyAndCall, int callAt) {
    keyBytes = callAt;
    encoded.clear();
    encoded.raw(keyAndCall.array(), 0, keyAndCall.size());
  }

  void dropBytes() {
    if (encoded.array().length > KEPT_BYTES) encoded.release();
  }

  @Override
  public void cancel() {
    context = null;
    route.withdraw(this);
  }

  /** Whether a long silence is to be expected. */
  boolean parks() {
    return fullWaitMillis > 0;
  }

  /**
   * Whether an attempt that lands after another's answer would do harm: it could undo the worker's
   * next change, or claim messages that nobody gets.
   */
  boolean needsLatestAnswer() {
    return kind == CallKind.CHANGE_VISIBILITY || kind == CallKind.RECEIVE;
  }

  /** Whether there was another attempt, of whose effect a reply may say nothing. */
  boolean isRepeated() {
    return attempts > 1;
  }

  boolean hasPayload() {
    return kind == CallKind.SEND || kind == CallKind.ADMIT;
  }

  /** Since when a shard that has the latest attempt has had no reason to keep its answer. */
  long answerableMillis() {
    return sentMillis + waitLeftMillis(sentMillis);
  }

  int waitLeftMillis(long nowMillis) {
    return (int) Math.max(0, startMillis + fullWaitMillis - nowMillis);
  }

  /** A receive waits only for what is left, and asks for whatever an earlier attempt claimed. */
  void nextAttempt(Ask ask, LeaderCache lead, long nowMillis) {
    int waitMillis = waitLeftMillis(nowMillis);
    if (kind == CallKind.RECEIVE) CallHead.again(encoded, keyBytes, waitMillis, attempts > 0);
    attempts++;
    sentMillis = nowMillis;
    int waitedMillis = fullWaitMillis - waitMillis;
    long ageMillis = Math.max(0, lead.heardMillis - arrivedMillis - waitedMillis);
    Deadlines.set(ask, lead, ageMillis, kind, waitMillis);
    ask.attempt.id = id;
    ask.attempt.slot = slot;
    ask.attempt.number = attempts;
    ask.attempt.via = lead.via;
    ask.term = lead.term;
    ask.subject = subject;
    ask.version = version;
    ask.key.borrow(encoded.array(), 0, keyBytes);
    ask.call.borrow(encoded.array(), keyBytes, encoded.size() - keyBytes);
  }
}

package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.api.CallHead;
import com.tidewell.tideq.api.CallKind;
import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.cluster.catalog.KeyUse;
import com.tidewell.tideq.queue.Engine;
import com.tidewell.tideq.queue.Responder;
import org.jspecify.annotations.Nullable;

/** A slot in which a shard holds a call until it is answered, under the latest of its attempts. */
final class OpenCall extends Attempt implements Responder {
  /** Enough for a receive or a delete, which then need nothing of the pool. */
  private static final int KEPT_BYTES = 128;

  private @Nullable OpenCalls owner;

  /** The use of a long poll's key, and then the call, in case it has to wait. */
  private final Encoder kept;

  private int keyBytes;
  private int callBytes;
  private boolean isPoll;

  boolean isExclusive;
  boolean isReceive;
  boolean hasPayload;
  boolean expectsLargeReply;

  /** Whether it has waited as long as it may. */
  boolean isLastTry;

  /** Whether it came as a client's retry, and not as a router's repeat. */
  boolean isRetry;

  /** See {@link com.tidewell.tideq.api.Call.Receive#stamp}. */
  long clientsStamp;

  /** See {@link com.tidewell.tideq.api.Call.Receive#attempt}. */
  long clientsAttempt;

  /** See {@link CallHead#arrivedMillis}. */
  long arrivedMillis;

  /** The same for a receive and for its client's retries. */
  long attemptKey;

  long account;
  int weight;
  long subject;
  long version;
  long streamDeadlineMillis;
  long stateDeadlineMillis;

  /** When it first had to wait, for its turn or for room. */
  long sinceMillis;

  /** When a long poll's wait is over. */
  long waitUntilMillis;

  Engine.@Nullable Pending pending;
  final Chain.Place<OpenCall> place = new Chain.Place<>(this);

  OpenCall(ArrayPool arrays) {
    kept = new Encoder(arrays);
  }

  void begin(OpenCalls calls, Ask ask, CallHead head) {
    owner = calls;
    copyFrom(ask.attempt);
    isPoll = head.waitMillis() > 0;
    isExclusive = OpenCalls.isExclusive(head);
    isReceive = head.kind() == CallKind.RECEIVE;
    hasPayload = head.kind().hasPayload();
    expectsLargeReply = head.expectsLargeReply();
    clientsAttempt = head.attempt();
    clientsStamp = head.stamp();
    arrivedMillis = head.arrivedMillis();
    isLastTry = false;
    account = ask.account;
    weight = Line.weightOf(Credit.CALL_BYTES + ask.call.remaining());
    subject = ask.subject;
    version = ask.version;
    streamDeadlineMillis = ask.streamDeadlineMillis;
    stateDeadlineMillis = ask.stateDeadlineMillis;
    sinceMillis = LeaderCache.NEVER;
  }

  void keep(Ask ask) {
    keyBytes = isPoll ? ask.key.remaining() : 0;
    callBytes = ask.call.remaining();
    kept.clear();
    kept.raw(ask.key.array(), ask.key.position(), keyBytes);
    kept.raw(ask.call.array(), ask.call.position(), callBytes);
  }

  boolean isKept() {
    return callBytes > 0;
  }

  /** The kept call. A long poll waits only for what is left. */
  Decoder again(long nowMillis, Decoder into) {
    int leftMillis = (int) Math.max(0, waitUntilMillis - nowMillis);
    if (isPoll) CallHead.again(kept.array(), keyBytes, leftMillis, /* mayHaveClaimed= */ false);
    return into.borrow(kept.array(), keyBytes, callBytes);
  }

  void end() {
    Invariant.check(owner != null, "call %d has ended twice", id);
    owner = null;
    pending = null;
    if (keyBytes + callBytes > KEPT_BYTES) kept.release();
    keyBytes = 0;
    callBytes = 0;
  }

  boolean isPoll() {
    return isPoll;
  }

  KeyUse key() {
    return KeyUse.decode(new Decoder().borrow(kept.array(), 0, keyBytes));
  }

  int backlogBytes() {
    return Credit.CALL_BYTES + callBytes;
  }

  boolean hasRoom() {
    return owner().hasRoom(this, callBytes);
  }

  boolean isOf(OpenCalls calls) {
    return calls.equals(owner);
  }

  void hasItsTurn() {
    owner().startOrAwait(this, callBytes);
  }

  void resume(boolean isLast) {
    owner().resume(this, isLast);
  }

  @Override
  public void reply(Encodable reply) {
    owner().replied(this, reply);
  }

  @Override
  public long prefetch() {
    return id + attemptKey + sinceMillis + callBytes;
  }

  private OpenCalls owner() {
    return Invariant.present(owner, "the shard of an open call");
  }
}
